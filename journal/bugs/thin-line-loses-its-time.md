# A voter on a thin line lost her extra time with her connection

**Found by** a model that ran the case of [the first fix](honest-voters-cut.md) on real processes: 12 questions on 32 kbit/s. She was unserved in one run of twelve.

**How it showed.** She was cut from run after run, told to stay away for ever longer, and listed in the seal. It showed in both runs in which `vote` was stopped and started again after a lost run.

**Cause.** Her answer has 36 kB and takes over 9 s, and the extra time ended at 8 s. She was usually served all the same, because a join that waits behind an answer seems to have a long round trip, which is allowed for too.
But that goes with the connection. From the third unfinished run on, the delay ends every connection, so she never had more than 8 s again. One connection lost before that was enough.

**Fix.** A voter who has been cut, and has left three runs unfinished, gets the time that her last run's bytes take at 32 kbit/s, and a quarter more. That needs no measurement. The most in all is 16 s, which any voter could already get by stating 8 s of work.
With `vote` started again twice she was served in both of two runs, after 52 s.

**Cost.** If such a voter goes silent, her batch waits that long: about 2 s with one question, and 13 s with twelve. She also sits out with the slow.

**Wrong guess.** We meant to keep what the late join had shown. But a voter gives up a connection on which the leader has said nothing for about 10 s, so that join may never come.

**What was left until [lodging](../pool.md)** (*thin-line-near-last-call*). The three lost runs take over half a minute, and the last run's entry waits only 8 s for her. In the simulation she was unserved at each of five arrivals from 1 to 27 s before last call.
We let that entry wait up to 16 s. She was then served at two of the five, and a silent dropout could hold the close twice as long, so we left it out. To give the time before any cut would make every batch wait so long for each dropout.

**Tests.** `TestAVoterOnAThinLineIsNotCutFromRunAfterRun`, and `TestAVoterOnAThinLineWhoComesJustBeforeLastCallIsServedUnderLodging`.

# A short cut of the voters lost some of them

**Found by** the close's oracle, on new seeds that a model ran which had not written the code.

**How it showed.** Two of 2,723 random closes of a town left punctual voters unserved, one under a clean seal. So did eight of the first 4,000 new ones of a village. An earlier sweep of villages had given no result. No seed hangs: on under eight cores, built test binaries that share a grandparent folder wait for each other (`internal/lab/cores`).

**Cause.** In each, the office had a sign of the outage and threw it away.

| Seeds | The sign | Why it was lost | Now |
| --- | --- | --- | --- |
| Town 1200365 | Six left a request to lodge unanswered, and then hung up | They had been told to join again, and only a run's members were missed after that | They are missing |
| Town 1200487 | Some who had hung up were back only after 7 s or more | The others still got the wait for one failed door | They get the way back from trouble of that length |
| 2000544, 2000874, 2001100 | Voters told of a long wait, well after a failover | The failover was taken to explain any lull, and a new leader took its election for a voter's word | It explains only a lull that ends with it. After lost time, one straggler before the closing time raises a doubt |
| 2000721, 2003216 | Doors said that packets had stopped | This leader had not met those voters, or had sent them away | They are missing, while time is owed |
| 2001704 | Eight hung up long after their answers | No such hang-up counted while time was owed | It counts if the voter joined after the trouble |
| 2003313 | Six hung up, and nobody came after them | Seven had come between an earlier loss and theirs | Only those who come later count against a loss |

Three more closed late. In 2002457 a new leader took voters who had their receipts for ones who must return, and waited until the hard stop. In 2001178 a paused door passed on stale joins, whose ends passed for a proxy's failure. In 2000189 those who came back counted half, since they had spoken after an earlier loss.

**Tests.** `TestAShortCutOfTheVotersLosesNone` is no longer marked, and `TestClosesThatOnceWentWrong` has the villages. Each seed failed before. `TestANewLeadersFirstLullTakesNoHearingBack` fails if a new leader's first lull reaches back past an earlier hearing. `line/testdata/returns.txt` fails if a lull does not count for one who began just before it.

**What failed.** A straggler at first counted after the closing time too. Liars then added a way back to a failover (seed 2003651).

**Cost.** Three lodgers who go silent together and hang up, with nobody after them, now hold an office for 100 s, as three other hang-ups do. After trouble over last call, one liar before the closing time adds one way back. One who comes back late has the office wait as long again for other dropouts.

# Long keys outlast a slow voter's dial

**Found by** a model that tried to break [the limit on a port's packets](voters-long-packets-lost.md), on real processes with delayed packets. **Fixed.**

**How it showed.** A town had 28 questions, and replica 0 was off. Two voters on a round trip of 1.5 s began 8 s before last call. They got in 16 s after it, were refused as unheard, and were in no count. With 39 kB of keys, those who began 0.4 s before last call were lost with no fault at all.

**Cause.** A briefing holds all the office's keys. Beyond TCP's first window it takes another round trip, and then another. Neither a dial's time nor the close's wait for a voter who is still connecting allowed for that. The shorter packets lowered the threshold from 14.7 to 12.2 kB. A delay in user space has no slow start, so no test saw it.

**Fix.** The manifest fixes the keys' size, and `protocol.KeyTrips` turns it into round trips. They are added to a dial that has been answered, to the time in which a server expects the join, and to `SlowJoin` at the door and in the line. Offices with up to about 10 kB of keys keep their times.

The server also sends its HTTP answer ahead of long keys. The two shared a TLS record of 16 kB, so the voter could not read the answer in time. We did not make every dial longer, since unanswered ones would then hold up the next round, and the way back with it.

**Cost.** At such an office, a connection that never joins can hold the last run's entry up to 4.5 s longer.

**Tests.** `simulation.TestASlowVoterWhoMustFetchLongKeysIsServed` and `server.TestAVoterWhoWantsLongKeysIsAnsweredFirstAndAwaitedLonger`. One of them fails without each of the five parts. `protocol.TestKeyTripsAreThoseOfSlowStart` checks the count. On real processes the voters are now served with keys of 13, 22, 39, 48 and 134 kB.

**Not covered.** `Detour`, the allowance for slow lines after an outage, does not count these round trips. We did not try an outage with long keys.

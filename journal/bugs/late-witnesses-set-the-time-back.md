# Late answers of the witnesses set an office's time back for good

**Found by** a model that tried to break [the fix for a fast time source](fast-time-source.md), on real processes. That fix brought it.

**How it shows.** Each of three offices has a dead replica, and a follower whose clock is 30 s slow. Packets to one are 4 s late for 7 s. Then 25 voters who begin 2.5 s after the closing time are counted.
With those faults the seal also waits for the slow clock, as it did before that fix.

**Cause.** A late answer makes a witness's clock look slow, and the witnesses now bound the time from above. Only a majority of an office's clocks can lift it again, and there each majority has the slow one.

**Fix.** A message to a witness ends with the caller's steady clock, and the answer echoes it, as a peer's message does. A witness is short of a time only if it would be so had its answer taken all of the round trip.
That also holds for a follower's alarm about an early close. What a witness has reached is read as before. The case above then counts no latecomer, on real processes.

Without the echo nothing bounds the delay: a call can be lost or repeated, and one answer serves several, so neither the first call that is owed nor the last is sure to be the one.

**Cost.** 8 bytes in each message. Their version stays 3, which no release has used.
Late witnesses now hold a [fast time source](fast-time-source.md) back less, by about the time that a call takes to reach them. This is how far a leader got ahead in the simulator, with a replica dead and a source that ran three times too fast:

| delay each way | before | now |
| --- | --- | --- |
| under 1 ms | 1.3 s | 1.3 s |
| 0.1 s | 1.3 s | 1.8 s |
| 0.5 s | 2.9 s | 3.8 s |
| 2 s | 8.9 s | 11.3 s |

**What remains.** With a dead replica and a slow clock in every office, the seal still waits for the slow clock.
Once nobody remembers the time, that looks just like a fast clock in every office, where the later clock would close the vote early. `replica.TestTimeGoesByTheEarlierClockWhereNoOfficeCanTellWhichIsRight` plays both runs.

**Test.** `replica.TestLateWitnessesDoNotSetTheClockBackForGood`.

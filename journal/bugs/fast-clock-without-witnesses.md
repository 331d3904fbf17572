# A fast time source closed the vote while the witnesses were silent

**Found by** a model, as what [an earlier fix](fast-time-source.md) had left. In the simulator, 60 voters who came 30 s before the close were told that it had closed, and the seal listed none.

**Cause.** With a replica down and two clocks that differ, the time went on as last agreed, by the leader's steady clock alone. Only the witnesses could hold it back.

**Options.**

| Without witnesses, go by | Result |
| --- | --- |
| The slower time of day | All 60 are saved. But a clock that was merely set back takes over after 2 s of silence, and `TestLateWitnessesDoNotSetTheClockBackForGood` fails |
| The slower *time source* (chosen) | All 60 are saved, and every older test passes unchanged |

**Fix.** Each message has its sender's time of day and its steady clock, so a clock that is set can be told from a source that drifts. A replica notes how far each peer's clock is behind whenever the time is borne out: by a majority's clocks, by a fresh answer of a witness, or by its leader.
From then on the time passes no further than a majority's sources have carried it. The doors and followers take that time too.

**Wrong guess.** At first every reading of the witnesses bore the time out. But a reading is carried along by the fast source for the 2 s that it is used, and the office kept that gain for good.

**Cost.** If the slower source is the wrong one, the time falls behind until a witness office answers. Nothing counts meanwhile, unless an official has vouched, but a door can date a latecomer too early.

**Tests.** `TestAFastTimeSourceCostsNoVoteWhileTheWitnessesAreSilent`, and `replica.TestFastTimeSourceDoesNotCarryTheClockAlongWithoutWitnesses`, which allowed 30 s and now allows 2 s.

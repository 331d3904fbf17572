# Slow voters were shut out, or passed for an outage, under a short last call

**Found by** a model that had not written the code, on separate processes. The default of ten minutes hides all three.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a last call of 1 s, voters with a round trip of 1.4 s were refused under a clean seal | The wait for those who are still dialling was cut down to `last_call` | The doors are always asked 3 s after last call | `TestAShortLastCallShutsOutNoSlowLine` |
| With 8 s, such voters were refused if their first door stood still or was cut off | Only a silent leader was taken to have cost a voter a whole dial | Any replica that has not reported its door empty is | `TestOneFailingFollowerCostsNoSlowVoterHerVote` |
| One such voter, who was served at once, held a quiet office open and had it marked | The round trip that asks for the keys counted as time for which she was kept out | It is allowed for | `TestASlowVoterWhoAsksForTheKeysShowsNoOutage` |

**What failed.** Simulated voters have the keys already, so a sweep of door faults lost none of them. The last two tests have a voter state that extra time instead.

**Cost.** No office closes within 3 s after last call, or within 12 s if a replica is silent. A dead replica cannot be told from one that is cut off. Three tests demanded a close 8 s after last call with a dead replica, and now demand it within 1 s of those 12 s: `TestAFollowerWithASlowClockHoldsUpNoClose`, `TestEachQuestionHasItsOwnClose` and `TestANewLeaderMissesNobodyWhomTheLastHasServed`.

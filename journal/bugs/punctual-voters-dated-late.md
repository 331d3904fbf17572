# Punctual voters were dated late, or given a false reason

**Found by** models that checked each refusal on real processes against when its voter began.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With a slow uplink, a voter who began just before last call was told *closed* | The door took half the round trip to have been spent on the way to the voter | It gives the voter all of it. So one who began up to half a round trip late is counted as in time. On a starved machine that let in honest latecomers whose devices stalled for seconds, so the benefit is less than `last_call` |
| A voter with a later question as well was in no count | The door asked again only if a join seemed late for all its questions | It asks if it seems late for any |
| At an office without keys, voters were told *closed*, unsigned | The client made that up from a briefing | It sends a join with no ballots, and gets the signed reason |
| A voter who missed a full gathering, or got through only after the close, was told *stranded* | Each closed lane had one reason | They are told *closed*, and *unheard*. Only the leader that closed knows who missed a gathering. We first told *closed* to all who were away, and so to dropouts whose tickets were good |
| *No relay* became *hard stop* after a failover | Only the leader knew it | The close has it. A turn also proposes only one long list, since 32 of them had deposed the leader |
| An added door signed *not on the roll*, which no client accepts | It shares the replicas' code | It hangs up |

Another model checked the rehearsal's checker against that of 0.7.0, and found one rule looser: a latecomer may be told *stranded* for that half round trip, whose edge `check_test.go` now holds.

**Tests.** `simulation/reopen_test.go` and `told_test.go`, `door/date_test.go`, `TestAVoterGivesUpOnAnOfficeThatClosedWithoutKeys`, `TestAnAddedDoorHangsUpOnAStrangerAndSignsNothing`.

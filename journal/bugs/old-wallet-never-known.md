# A wallet of 0.7.0 was told "not known yet" after the seal

**Found by** a model that upgraded an office with added doors in mid-vote, as separate processes.

**How it showed.** A voter waited in line with 0.7.0, and stopped. After the seal, with every server up, 9 of 10 visits with the new `vote` said that the ballot may count.

**Cause.** 0.7.0 kept tokens without their run. The result took those as ones that may count, and the visit did not. So it ended after two doors, and added doors second no refusal.

**Fix.** One rule decides both. Such a visit goes round the replicas until its refusal is seconded. The first form of this would have waited for ever on a question that is not open yet, whose refusal nobody seconds.

**Tests.** `voter.TestAVisitAsksUntilItKnowsWhetherABallotCounts` and `voter.TestAnOldTokenForALaterQuestionHoldsNoVisit`.

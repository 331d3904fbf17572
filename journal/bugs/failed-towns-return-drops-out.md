# An outcome was stated that a failed town's return overturned

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Without a time for the paper polls, a failed town's return rejected the proposal. Its guest then corrected 3 ballots to 4, so that return awaited a recount. The results said "Passed (provisional)", and that no paper could change it.

**Cause.** A failed town's paper was awaited only with a time for the paper polls. But no certificate can go without a town that has made a return.

**Fix.** A failed town whose returns are in the book is awaited while none of them counts, in both verifiers. No certificate changes, since none can be made in that state.

**Cost.** No seal says who of that town is on paper, so its whole roll is awaited. An outcome can be held back that its ballots will not turn.

**Tests.** `record.TestAFailedTownsReturnThatAwaitsARecountIsAwaited`, a new requirement in `TestRandomCountsAgreeWithAPlainModel`, and `audit.TestTheAuditOfPaperJudgesMixedBallots`, whose archives the second verifier recounts. The first and the last fail without the fix. `canvass.TestAFailedTownsReturnThatAwaitsARecountCouldChangeTheOutcome` has lost its mark.

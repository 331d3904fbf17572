# Readers missed a withdrawal

**Found by** a model that had not written the code, on real processes of 0.9.0.

**How it showed.** For a withdrawn vote, eCH-0252 gave every circle as fully counted, `verify` said "counted" and exited with 0, and `check` said "Ready to open". A district's result did not name a withdrawn town. The audit failed an honest town that had no voter in one of its questions.

**Cause.** The first four never looked at the seal's or the status's `withdrawn`. In a seal that is an electorate, and the audit demanded that it be above 0.

**Fix.** A withdrawn circle has no figures. `verify` and the page have the standing `VoteWithdrawn`. `check` reports the box. A total and its rows say for how many the vote was withdrawn. The audit expects the electorate, as the second verifier does.

**Cost.** None that is known.

**Test.** `ech.TestACircleWhoseVoteWasWithdrawnHasNoFigures`, `voter.TestABallotOfAWithdrawnVoteIsNotCalledCounted`, `preflight.TestEachFaultIsReportedUnderItsTopic` and `audit.TestAWithdrawnTownWithoutVotersInAQuestionPassesTheAudit`.

# A correction let a mover count on paper and online

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A resident's paper ballot was accepted at one town, and she moved to another. In the correction her new town gave her a full letter, and both ballots were certified.

**Cause.** At the old town the move outweighed the paper ballot. The new town never looked where she had come from.

**Fix.** The import follows a resident back through lost letters and moves. One who has a paper ballot stays on paper where it lies, and gets no letter elsewhere. If a town on the way is silent, the import refuses her until officials vouch for her. A resident who was left out, and then admitted again, now also stays in a second correction.

**Cost.** The import needs the replicas of the towns from which residents came with a used question.

**What remains.** A paper ballot for one question still takes the letter for all.

**Test.** `correction.TestAMoversPaperBallotFollowsHerIntoACorrection`.

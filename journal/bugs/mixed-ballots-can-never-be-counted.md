# Two small towns' mixed ballots could never be counted

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Two towns reached the floor together and mixed their ballots. One was contested on opening, which left too few. They decided the vote, yet the district refused their joint count, and `certify` asked for one town's alone.

**Cause.** A count of several towns below the floor was taken only as the recount of a published one.

**Fix.** It can also follow the host's return as unopened, while each guest names that host. As before, all other returns must be in, and those very ballots must be able to turn the outcome. None of them may be in another count that stands uncorrected, since the difference would show some apart. The refusal and `certify` say how to get there.

**The same mistake elsewhere.** The second verifier refused a joint count that had been taken back as unopened and then fell below the floor, although the offices and the audit took it.

**Cost.** The host files twice. Ballots that were in a published count, and were then mixed into too few with another set of towns, still have no joint count of just those.

**Tests.** `record.TestMixedBallotsThatFallShortAreCountedTogetherIfTheyDecide`, and `audit.TestTheAuditOfPaperJudgesMixedBallots`, whose archives the second verifier recounts. Each fails without the fix. `canvass.TestMixedBallotsThatDecideTheVoteCanBeCounted` has lost its mark.

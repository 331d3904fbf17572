# Two faults of joint paper counts

**Found by** a model that had not written the code, on separate processes. Both came too late for this entry to have a fix, which must change rules that both recounts share.

| Name | Cause | Marked test |
| --- | --- | --- |
| *mixed-ballots-miss-the-floor* | A count below the floor must be of one town's own ballots, or recount a published one | `TestMixedBallotsThatDecideTheVoteCanBeCounted` |
| *failed-towns-return-drops-out* | `Canvass.Turnout` awaits a failed town's paper only with paper polls, even if its return is in the book | `TestAFailedTownsReturnThatAwaitsARecountCouldChangeTheOutcome` |

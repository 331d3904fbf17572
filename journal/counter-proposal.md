# An initiative with a counter-proposal

## The problem

In a trial both texts passed. The tie-break gave the initiative 841 to 496, and areas that weighed 2 of 5. The three records read "Passed", "Passed" and "Not passed".
Under Article 139b of the Swiss constitution the initiative had won, by 102.9 to 97.1. Nothing said which text takes effect, and the third record suggested the wrong one.

## The choices

| Question | Options | Chosen |
| --- | --- | --- |
| One ballot or three | One question with 27 options keeps a voter's answers together. But so fine a count shows rare patterns in a village, and paper is counted question by question | Three referenda. Nothing in the protocol, the seals or the returns changes |
| How a group names them | Three indexes, or three in a row | In a row. Every list of questions then shows them together, with no code for it |
| Where the sum of percentages applies | Only in the group's outcome, or in the tie-break's own decision too | In both, so that no record of one question reads backwards |

The article adds percentages only if the people and the cantons disagree. When they agree, the sum gives their choice too, so there is one rule and no case to tell apart. It is computed in exact fractions. A tied area counts for neither text, and an exact tie is reported as one, since the article does not settle it.

A group has no outcome only if the paper that is still out could change which text is adopted. An open tie-break does not matter once either text has failed. `record.TestAGroupAwaitsPaperJustIfSomeWayOfVotingChangesIt` holds that against every way of voting.
The usual test of "could have changed", with everybody on the losing side, does not do for a tie-break: from a tie, both sides can win.

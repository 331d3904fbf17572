# Results and the monitor say only what they know

## The problem

Tests of 0.8.0 on real processes found a dozen statements that were false, though every count was right. They had three causes.

## An outcome before the paper is counted

With a quorum of 13,211, 1,337 ballots online and 12,684 on paper, the headline was "Not passed: too few people voted", with `binding: true`. A caveat followed, which nobody would print.

| Option | Judgement |
| --- | --- |
| A stronger caveat | The headline and the JSON would still be wrong |
| No outcome whenever anybody left out could change it | A failed office's voters never vote, so such a referendum would never have an outcome |
| No outcome if the paper ballots alone could change it | Chosen. They are the one group that will be counted |

`record.Decision.Stated` is the one place that decides this, for the results, their exports and the audit. The second verifier repeats it. `passed` is `null` and not `false`, since a program that reads only that field would print a rejection.

## Closing times above an extended town

An office above named a time only if its latest order covered all of it. So a town's extension was unknown there, and even hid an earlier one of the whole federation.

| Option | Cost for the top page of 1,800 towns |
| --- | --- |
| Ask every town | 1,800 offices a second, and a silent town is still unknown |
| Have each parent's status list the latest time under each child | One office. Its log had those notices already |

The second also lets a parent speak for a silent child. Where neither answers, the page says "at least until".

## One word for two things

The monitor's `settled` meant both "has sealed" and "no total waits for it". A town that sealed and then fell silent is the first and not the second, so there are now two functions. Likewise a page stopped updating at "has a count", where it should stop at "nothing on it can change".

The page's script failed in older browsers for lack of `Map.groupBy`. Replacing that call mends one case. Catching every error of an update, and then saying that the page may be old, ends the kind.

## A withdrawn vote

The order that withdraws a vote at first showed only in the towns' logs, so a withdrawn vote that was left running sealed, and its results said "Passed". Seals now carry it upward. A flag would have let the officials of one village take the outcome from the whole federation, so the line holds an electorate, and a withdrawal in part removes the outcome only if those left out could have changed it.

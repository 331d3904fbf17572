# The results said what was not so of paper ballots

**Found by** models that had not written the code, most in a browser on 0.9.0.

**Cause.** The words were made for seals, and the returns' figures were put beside them later.

| How it showed | Fix |
| --- | --- |
| "Blank: 0" above a table with 3, since an option of that name holds them | The page, the record, the audit and the CSV report them as officials gave them. JSON keeps the signed parts, which add up |
| A failed town's page said that none of its ballots count | It says that its paper does |
| A village that waited for its neighbour was "superseded, or at odds" | It names whom it waits for |
| "With 7 on paper" beside none, and a majority from the online ballots alone | Notes say where the ballots are. No majority is stated that they could turn |
| Every town's page counted a recount after the certificate, and none showed it | It is listed at and above its town, and counted only there |
| "We certify" under "No outcome" | There are no lines to sign, and the command exits with 3 |
| An early share had no label, and the loser of a tie-break had "Passed" | Both say what they are |
| Beneath a failure, the totals had excluded online ballots unless there was a return | They have only paper, and add up |
| A silent district used up the time for a canton's own book | Each has its own wait, so such a page can take 4 s longer |
| Static files kept an old outcome for five minutes, and a replaced vote's record for good | Each pass looks at the districts' pages, and a page without a seal has none beside it |
| A lost town's own question kept its canton's delivery at 503 | A failure in any of its questions excuses the town |
| In German at 360 px, columns were hidden and labels lost their last letter | Headings wrap, and labels are smaller |

**Cost.** None that is known.

**Tests.** `internal/web/paper_words_test.go`, `results/paper_test.go`, and the three `unknown_test.go` under `internal/web`.

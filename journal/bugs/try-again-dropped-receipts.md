# "Try again" dropped the receipts on the screen

**Found by** `page.TestBrowser`, which failed in about half of the whole CI runs. A model traced it, by logging every write to the ledger.

**How it showed.** The subtest "Stop in a second tab" found a card "Vote 1 is waiting for its code", and the subtests after it failed too. One of those ended before it had counted a vote that was rightly saved, so the total seemed one too large. No stopped vote counted.

**Cause.** The card was another voter's, from the subtest "a closed database". When the disk is full as the receipts come, the page shows them and offers "Try again". That signed in anew from the wallet, which has no receipts: the saved vote was listed as waiting, the screen said "not saved yet", and the download was gone until both the disk and the office worked. The subtest took the old heading for the answer to its press, and closed the tab in the middle of that.

**Fix.** Whatever leads from that screen back to the wallet first writes the screen's receipts into it, which needs no office. If that fails, the screen stays. Each subtest now ends with a check that the shared browser lists no unfinished vote, and clears its notes, so that none can fail another.

**Wrong guess.** From reading, we first blamed a second tab that listed an ended vote again. The page shows no card for the voter at the screen, which should have told us that it was another's.

**Test.** `page.TestBrowser/a_closed_database`.

**Other chances in that test,** which loops beside load then showed. A key could be pressed before the page was painted. A second tab waited 56 s of its 60 for a gathering that only the first had been told of. And neighbours who were stopped in the middle of a run made the office ask for more voters than there were neighbours, so that no later subtest got a batch (`livetest.TestNeighboursMakeABatchAfterARunHasLostItsVoters`).

# A vote that 0.11.0 began went on at too few keepers, with no order

**Found by** a model that had not written the code, on real processes.

**How it showed.** Under 0.11.0, four of a town's six keepers fell silent in turn. After the upgrade the town gave five receipts with the other two, which were its own operator's. That operator restored its machines, and the ballots were gone. One of two keepers had the same fault.

**Cause.** `Rule.hasCopies` took any short list for one that orders had made. A list did not say.

**Fix.** Under manifest 5 and 6, a list of that length now has a bit if orders made it. Without the bit, a note and a reading also need as many offices as if nobody were left out (`Rule.RestsOnSilence`).

| Way | Verdict |
| --- | --- |
| No bit, and a short list counts only while the leader holds the orders | Lost on paper. Each failover would need new orders |
| Three copies, of which any may be at a keeper that is left out | Lost on paper. A start from a backup with the short list would have to hear all six |
| A bit, and until then the quorums of the empty list | Chosen |

**Tests.** `TestListThatSilenceMadeTooShortLosesNoEntry`, `TestOrdersConfirmAShortListOnce` and `TestShortListThatOrdersHaveMadeNeedsNoMoreUnderAnOlderManifest` of `replica`.

**Cost.** Such a town waits after the upgrade, until those keepers are back or each has an order. That is so even if an order under 0.11.0 had made the list. One bit of a stored list has a new meaning. Under a manifest before version 5 nothing changes, since those towns may have no officials.

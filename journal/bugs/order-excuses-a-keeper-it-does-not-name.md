# An order for one keeper also excused another

**Found by** a model that had not written the code, by reading.

**How it showed.** An office and its keeper T were restored to a time when B was left out. C was dark, and the officials gave it up. B had every entry and was merely late, but the office went on without it.

**Cause.** A start trusts an old list because two listed keepers would know of a later one. The order took one of those two away, and the list was still trusted.

**Fix.** If orders leave one listed keeper, and that may have been restored, the left-out ones must answer or be named too.

**Test.** `TestOrdersGiveUpOnlyWhomTheyName` lost entries in 4 of its 60 seeds without the fix. On real processes, ten ballots with receipts were lost before it, and none with it, in one run each.

**Cost.** After a power cut with one keeper left, each silent keeper takes an order, also one that the log has long left out.

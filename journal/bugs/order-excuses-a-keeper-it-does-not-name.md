# An order for one keeper also excused another

**Found by** a model that had not written the code, by reading.

**How it showed.** An office and its keeper T were restored to a time when B was left out. C was dark, and the officials gave it up. B had every entry and was merely late, but the office went on without it.

**Cause.** A start trusts an old list because two listed keepers would know of a later one. The order took one of those two away, and the list was still trusted.

**Fix.** If an order skips a listed keeper, the left-out ones must answer or be named too.

**What failed.** The first fix asked that only if one listed keeper remained, and had restarted. With four keepers, those that remain may just have lagged. A draft of `TestNoOrderLosesWhatAnUnnamedKeeperHolds` showed that in 2 of 6,000 seeds, and `TestOrderForOneOfFourKeepersExcusesNoOther` shows it always.

**Test.** `TestOrdersGiveUpOnlyWhomTheyName` lost entries in 4 of its 60 seeds without the fix. On real processes, ten ballots with receipts were lost before it, and none with it, in one run each.

**Cost.** A start that needs an order needs one for each silent keeper, also for one that the log has long left out.

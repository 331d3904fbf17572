# The steps for a correction handed out a second paper ballot

**Found by** a model that tried to break [the rule that a roll serves one manifest](corrections-past-the-record.md), on real processes. The steps had `list paper` given to `cancel --list` in the new vote. That told the clerk to hand a paper ballot to residents who had one.

**Cause.** The manual treated the first ballot as good, and the command treated the new vote as new.

**Fix.** The manual now agrees with the command: [the first vote's paper ballots are void](correction-list-goes-stale.md), and the new ones bear the new fingerprint. The cost is a new print run, and that paper voters vote again, as online voters must.

We dropped a flag with which `cancel` hands out nothing. The old ballot may show the very error that is corrected, and the list does not say who has received one.

**Test.** None can show what is counted by hand. That is part of *correction-forgets-orders*.

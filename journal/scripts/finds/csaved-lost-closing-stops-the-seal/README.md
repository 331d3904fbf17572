# A town that has lost its recorded closing never seals, even by an accepted loss

**Rank 1, open.** **Promise:** docs/guarantees.md said that a town whose officials have accepted a loss seals all that it can still mix.

**Steps.** Keeper C is off. The town closes, and its holders B and LV record its closing, while the embargo waits for C. The town is rebuilt from C alone, by `leave-out --accept-loss`. B and LV come back. The town closes again, with the 20 ballots that it can still mix, says `ok`, and never seals. Later voters are refused, so it gave no new receipt. In the control the loss comes before the close.

**Cause.** A holder records one closing for each town and question, since a second sum could be subtracted from the first. The log that the town now has gives another.

**Ways out.** Holders could exchange a closing for which none of them has given a share, but that needs a new round among them. Or the town could take the lost entries back from the keepers that have returned.

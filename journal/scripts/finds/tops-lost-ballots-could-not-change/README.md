# After an accepted loss the CSV and eCH have no trace, and `could_change` is false

**Rank 2.** It takes the faults for which `--accept-loss` exists.

**Promise.** "If officials accept a loss, a new vote's seals and results name the town" (changelog, guides/backup.md); R2, R10.

**Steps.** Receipts give 12 yes and 15 no. A is rebuilt, goes on by `--accept-loss`, and loses five noes. 12 to 10 is certified as carried. The text, the record and NIST name the town. The CSV has `carried` and `could_change=false`, and no column or cell for the loss. The eCH delivery has none either. The JSON and the audit also give `could_change: false`, and both recounts give a number of towns but no name. In the control the keepers come back, and the total is 12 to 15.

**Cause.** `columns` in `results/export.go` got `interrupted` and `voided`, but nothing for `LossAt`. `Canvass.Turnout` weighs the non-voters of a town that was cut short, but not those of one that has lost ballots. Only `beyond_doubt` does.

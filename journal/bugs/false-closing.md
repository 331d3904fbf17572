# A lying town could have any sum decrypted

**Found by** a model that reviewed the protocol. It was the known issue `false-closing`.

**How it showed.** In the simulator a town's majority signed one voter's ballot as the sum of its log, and the holders gave their share of it. With weights, one such sum shows dozens of ballots. `recover` did the same.

**Cause.** A holder checked that it opened only one sum, and never what that sum was of.

**Fix.** The replica that gives the share first fetches the roll and the closed log, and runs the audit's own checks on them (`audit.Closed`, from `Holder.shareOnceAudited`). `recover` does the same over the public API (`Case.Audit`). The log must also have half a floor of ballots. [The design's page](../audited-closing.md) has the options, the cost, and what a lying town can still do.

**Cost.** About 1 kB and 40 to 150 µs for each ballot, between the all-clear and the seal. A town with fewer true ballots than half a floor is not counted.

**Tests.** `TestHoldersOpenNoFalseClosing`, `TestHoldersOpenNoSumOfALogThatFailsTheAudit`, `recovery.TestOfficialsDecryptNoFalseClosing`, and the planted bug "a holder that heeds no audit". `holders_audit_test.go` has the thin line, the failovers and the liars on both sides.

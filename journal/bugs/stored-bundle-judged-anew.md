# A run of 0.7.0 got another bundle after the upgrade

**Found by** a model that tested [the mend of a recast ballot](failed-ballot-recast.md) against separate processes.

**How it showed.** Under 0.7.0 a cheat cast the tag of a saved ballot with another envelope. After the upgrade, replicas that had lost their `effects` judged that run again, and signed another bundle for it than their office had signed before.

**Cause.** Two mends changed which repeated ballots a bundle covers: by tag in place of envelope, and [all in place of eight](nine-moved-ballots.md). Neither gave the log entry a new kind, so the new rule also met old entries. An upgrade that keeps the effects hides that.

**Fix.** A run's entry has the new kind 17. One of kind 16 is judged as 0.7.0 did, until the log has a run of the new kind.

**What is left.** A lying leader that never writes the new kind keeps the bound of eight: [*leader-keeps-old-bundles*](../limits.md).

**Tests.** `ballotbox.TestAStoredRunKeepsItsBundle`, whose expectation also holds on the source of 0.7.0, and `ballotbox.TestALeaderCannotGoBackToTheStoredRule`.

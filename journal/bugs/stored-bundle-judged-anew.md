# A run of 0.7.0 got another bundle after the upgrade

**Found by** a model that tested [the mend of a recast ballot](failed-ballot-recast.md) against separate processes.

**How it showed.** Under 0.7.0 a cheat cast the tag of a saved ballot with another envelope. After the upgrade, replicas that had lost their `effects` judged that run again, and signed another bundle for it than their office had signed before.

**Cause.** Two mends changed which repeated ballots a bundle covers: by tag in place of envelope, and [all in place of eight](nine-moved-ballots.md). Neither gave the log entry a new kind, so the new rule also met old entries. An upgrade that keeps the effects hides that.

**Fix.** A run's entry has the new kind 17. One of kind 16 is judged as 0.7.0 did, until the log has a run of the new kind.

**What that left.** A lying leader that never wrote the new kind kept the bound of eight, since no log says when an entry was written. Followers could refuse the old form in their leader's own term, but a liar can label an entry with an earlier one. The manifest's version settles it: under version 5 an entry of kind 16 changes nothing, and a vote under an older one takes no voter.

**Tests.** `ballotbox.TestAStoredRunKeepsItsBundle`, whose expectation also holds on the source of 0.7.0, `ballotbox.TestALeaderCannotGoBackToTheStoredRule` and `ballotbox.TestALeaderCannotKeepToTheStoredRule`.

# A restored office went on without saved ballots

**Found by** a model that ran real processes under restores and cuts. It showed three ways, and a second model showed the first at a parent, which signed two totals.

**How it showed.** Two replicas were put back from a backup while the third ran, behind, and the witnesses were out of reach for some seconds. Up to 106 ballots with receipts vanished, their voters voted again, and the audit passed.
A whole office did the same if the only witnesses that had heard of its last batch were away.

**Cause.** Recovery took one running peer as proof of no restore, and gave up on witnesses after a timeout. What all replicas had synced counted before any witness knew. The late check that should have caught both knew of one entry too few, and a new leader overwrote what it needed.

**Fix.** The rule of [witness-rule.md](../witness-rule.md), which also has the cost.

**Tests.** `replica.TestRestoredMajorityDoesNotTrustARunningPeer`, `replica.TestRestoreThatOnlySlowWitnessesKnowOf`, `replica.TestBusyOfficeIsRestored`, and the storms with restores.

# A town with a running majority and all its keepers gives no receipts, and its leader says "ok"

**Promise.** guarantees.md: "It serves while a majority of its replicas and enough keepers run", with no open issue for this. `cross_check.go`: "its office never waits for this". The journal's cost is only that *the replica* signs no receipts.

**Steps.** A follower loses its line to other offices, and restarts. The town goes on. Then the other follower dies. The leader reaches all keepers, and entries count with the two. But ten voters of ten end as "not known" after 20 s, although their ballots are logged, and the town has no seal 10 s after the hard stop. The leader's /healthz says `ok`, so it keeps taking voters. The monitor does say that voting has stopped. The waiting replica names only its keepers, and says that the wait ends "once the office has left them out", which no office does with keepers that its leader hears. Without the restart (the control) all ten have receipts in a second, and the town seals.

**Cause.** 805b889a: the follower cannot cross-check, so it is never ready, and signs neither receipts nor the seal. The replaced `TestOfficeWithOneKeeperRestartsWhileAReplicaHasNoUplink` sees only commits, and not receipts.

**Ways out.** Signing what it has applied under a certificate needs no cross-check. Or let a peer pass on the keepers' answers, if they are signed and fresh. At least make it a known issue.

**0.11.0** gives all ten receipts. (It has no seal either in this run, for a cause that main has since fixed.)

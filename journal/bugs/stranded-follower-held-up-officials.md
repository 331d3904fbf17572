# Officials who reached two replicas got no answer while one had no route to the leader

**Found by** the [storms of broken routes](../broken-routes.md), in 23 of the first 200.

**How it showed.** Officials reached two replicas of three, and those reached each other. The third led, and had no route to one of the two. An order, a return or a certificate got into the log, but only one replica could confirm it, so the command never ended well. A town's return could likewise stay away from its district.

**Cause.** A leader needs only one follower, so it had no reason to go. A follower learns entries only from its leader.

**Fix.** A replica that clients ask, and that has no route to its leader, says so. The lead then moves to a follower that is with it in a majority whose members all hear each other. See `replica/stranded.go`.

**Cost.** One handover, about 3 s after the first request, which voids the runs that are under way.

**Tests.** `replica.TestTheLeadMovesOnceForAReplicaThatClientsNeed`, `replica.TestAReplicaThatNobodyReachesMovesNoLead` and `TestLastingBrokenRoutes`.

# A town that lacks one replica takes no order for its dead keepers

Rank 2, and it takes several faults. It was a lead in `open/core/README.md`, seen once. It is not new in 2b6b4e6e.

**Promise.** K37: if three of six keepers fail at once, an order for any one of them lets the leader go on. K32 too. Their condition F allows a dead replica, and `docs/storage.md` names only one thing that the order waits for, three whole keeper offices. Those are there.

**Steps.** Seven offices. One follower of A is killed. Three of A's keeper offices are then killed. Orders for all three each exit with 1, and say to run them again. A saves nothing. The status does ask for the replica, but `leave-out` does not.

**Cause.** `Rule.Skipped` and the waiver bear only on light certificates, which need every replica (`keeping/quorum.go`). With a replica missing, the list needs a deep note at four of six. That may be needed for safety. If so, the documents and `leave-out` should say that an order needs all of the office's replicas.

**Control.** `CONTROL=1` leaves the follower alive. The first order then works.

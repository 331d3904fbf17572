# Orders, returns and withdrawals got through only by the leader's address

**Found by** a model that had not written the code, on real processes.

**How it showed.** Officials could reach two replicas of a town, but not its leader. No cancellation, extension or return took effect, while voters were served and every replica said `ok`. A town without a route to its district's leader could deliver neither its return nor its withdrawal.

**Cause.** Each of these senders repeats to every replica, so followers only checked what came, and left it to the leader.

**Fix.** One rule in `office/errands.go` covers orders, filings, replacements of officials, deliveries of returns and withdrawals. A follower that still gets the same thing a second later passes it to the leader, which checks it as if it had come directly. A town's replicas now sign their report of a withdrawal, so that a follower's word counts for nothing.

**The option that lost.** A follower could keep a copy and offer it to each new leader, as it does with keys. But an order would then take effect after its sender had given up.

**Cost.** Such a route adds a second. Nothing more is sent while the log takes under a second. An order to leave out a keeper [got a rule of its own later](leave-out-needed-the-leader.md), since it must name the leader's present occasion. A replaced official's board that a neighbouring office sends still needs the leader.

**Tests.** `TestOfficialsNeedNoRouteToTheLeader` and `TestATownNeedsNoRouteToTheLeadersAboveIt`.

# An order to leave out a keeper needed a route to the leader

**Found by** the author of [the fix for other orders](only-the-leader-took-errands.md).

**How it showed.** Officials who reached only the followers could not end their office's wait for a dead keeper.

**Cause.** The order names each replica's present occasion, so that nobody can use it again later. Officials could not learn the leader's, and only the leader says that the order is carried out.

**Fix.** The order has a zero for a replica that did not answer, as before. Each replica that finds its own occasion in the order now passes it on to such a one. That takes it once a majority has done so, since one of those is honest. It sends back its verdict, and followers give the officials their leader's. See `office/leave_out.go`.

**Not taken.** One follower's word would be simpler, but a liar could then replay an order of the day before. The followers could also publish the leader's occasion, which changes the status and the command.

**Cost.** The answer comes a second later. A replica that was down when the order was signed now takes it too, if a majority still has its occasions.

**Tests.** `TestAnOrderToLeaveOutAKeeperNeedsNoRouteToTheLeader` and `TestFollowersGiveTheLeadersRefusalToLeaveOutAKeeper`.

# A failover forgot voters who had left the line

**Found by** a model that tested voters' programs on real processes.

**How it showed.** Twelve voters joined and left, and 3 s later the leader was restarted. The seal had `not-served` 0, and called a result of 14 to 10 safe.

**Cause.** To save entries, a claim stayed in the leader's memory until its voter had been gone for 10 to 20 s. That of a voter who stayed was not logged before last call.

**Fix.** A claim is logged at once if its voter leaves the line. Entries are at least 0.2 s apart. Our first fix left other claims for up to 10 s, so those who gave up while the office was down were still forgotten. Now every claim is logged within 0.8 s, and none has a time of its own.

That broke `TestALeaderThatReachesNoRelayHandsOver`: a new leader took any claim in the log for a voter who had been sent home, and kept a reserve for her. It now does so only while such a voter is owed a token and has not joined again.

**Cost.** While voters arrive, one more entry every 0.8 s, with 136 bytes for each who is not yet served.

**What is left.** A leader that dies takes the claims of its last second with it. They are lost only if their voters never ask again, as are those of voters who give up while the office is down.
To log each join before it is answered would only move that moment, since a voter can leave before the answer too.

**Test.** `TestAFailoverForgetsNobodyWhoLeftTheLine` and `TestAFailoverForgetsNobodyWhoHadJustJoined`. `TestAFailoverForgetsNobodyWhoJoinedInItsLastSecond` is expected to fail.

It came back with the close of 0.9.0, and was [fixed anew](../lost-time.md#those-who-leave-before-a-failover).

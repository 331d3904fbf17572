# A failover forgot voters who had left the line

**Found by** a model that tested voters' programs on real processes.

**How it showed.** Twelve voters joined and left, and 3 s later the leader was restarted. The seal had `not-served` 0, and called a result of 14 to 10 safe.

**Cause.** To save entries, a claim stayed in the leader's memory until its voter had been gone for 10 to 20 s. That of a voter who stayed was not logged before last call.

**Fix.** Each claim has a time by which it is logged: at once if its voter leaves the line, 2 s after it drops out of a run, and otherwise 10 s after its join. Entries are at least 0.2 s apart.

**What is left.** A leader that dies takes the claims of its last moments with it. They are lost only if their voters never ask again, as are those of voters who give up while the office is down.
To log each join before it is answered would only move that moment, since a voter can leave before the answer too.

**Test.** `TestAFailoverForgetsNobodyWhoLeftTheLine`.

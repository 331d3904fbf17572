# A failover forgot voters who had just given up

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Ten joined and hung up, and the leader was killed. The seal listed none.

**Cause.** Leavers were logged once a second. Nobody was while all who were present had only been asked to lodge.

**Fix.** A voter who hangs up unserved is logged in the same turn, and the looks go on while anybody is present. One who is still connected when the leader dies, and never returns, can still be forgotten (*failover-forgets-last-joins*). Logging each join would cost an entry for each voter and save no vote, and a join that is on its way would still be lost.

**Tests.** `TestAFailoverForgetsNobodyWhoHasJustHungUp` and `line/testdata/waiters.txt`. Both fail without the fix.

**Cost.** An entry for each turn in which a voter drops out, and at most two for a credential.

# During a rolling upgrade from 0.11.0, `leave-out` stalls the town or has an honest leader called a liar (rank 2)

**Promise.** U14, K32. Shown on 2b6b4e6e, whose link version is still 3.

**Steps.** Four offices. One follower of A is upgraded. Two of A's three keepers die, and officials leave them out. The upgraded replica says "a replica of this office has lied ... switch it off and replace it" of its honest leader, and applies nothing more, while `/healthz` answers 200. If both followers are upgraded, the order is never confirmed and the town saves nothing.

**Cause.** The waiver's message and signed body changed (keeping/waiver.go, replica/waiver.go) under the same link version.

**It outlasts a new link version:** the old waiver stays in the log. After `leave-out` under 0.11.0 and a stop-all upgrade, a replica made with `init --replace` waits "for an answer from replicas [0 2]" for good, and after `rebuild` one of three does (seen once; probably the known failure of internal/lab/compat).

**Control.** With all of A's replicas upgraded first, it passes.

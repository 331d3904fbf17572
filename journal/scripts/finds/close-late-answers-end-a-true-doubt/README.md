# A network that is too slow to vote on still answers the ring, and the town closes with no mark

**Rank 1. New in 666da62f.** It breaks C46, C45, C17 and so C38.

**Steps** (3 min). Last call is 102 s before the close. A town serves 40 voters in 4 s, and four more are in line. Then the way between all voters and the town gets a queue of 4 s in each direction, as on a saturated line, until 10 s after the closing time. No packet is lost and no server fails. Ten more voters begin before last call, and stay. No dial can finish.

**Expected:** the town waits, or marks its seal. **Got:** it logs `a rush ended with stopped packets`, and 10 s later `their network works` (32 of 32). It closes on time, refuses all fourteen, and has no mark. The ten are on no list.

**Cause.** Packets count as stopped after 3 s (`timing.Unacked`), but an answer counts for a minute (`timing.Ringing`; `outcome` in transport/farewells_linux.go asks only whether the FIN was acknowledged). So the very delay that raised the doubt also refutes it. An answer could count only if it comes within `SlowLine` or so of its FIN, or of its last repeat (TCP_INFO has the round trip).

**`MODE=proxy`** gives the same seal. HAProxy, with the timeouts of deploy/haproxy.cfg, runs on another machine. That machine loses both sides for 8 s, as when a switch restarts, and only the inner side comes back. Its kernel answers all 32. docs/protocol.md says that answers count for nothing against a failed proxy, but that holds only for hang-ups. A replica that has learnt of a proxy (it does so for the gate), or whose farewells all have one address, could keep none.

`CONTROL=1` cuts the network outright. The town then waits, and counts all.

**Runs** (a620dc02). The queue showed it in 3 of 3 runs and the proxy in 2 of 2, and both controls passed. 0.11.0 waits and counts all fourteen in both cases, and so does 63bc5baf behind the queue.

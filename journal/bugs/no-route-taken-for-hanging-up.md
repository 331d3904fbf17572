# A line without a route passed for offices that had hung up

**Found by** a model that tried to break [the fix for a line that flaps](flapping-line.md), on real processes.

**How it showed.** The uplink of a town and its parent fails, and the router answers "network unreachable". The town's leader is restarted. The town closed during the outage, and 40 punctual voters were in no count.

**Cause.** The new leader's dials failed at once, and `office/outside.go` took two failures for a hanging up, whatever their reason. We had assumed that a cut line only falls silent.

**Fix.** The server tells the office when the network gave the reason, and such a failure is no refusal.

**What is left.** A firewall that answers for a cut line with "connection refused" cannot be told from an office that is switched off. That is part of *outage-without-a-trace*.

**Test.** `simulation.TestAnUplinkWithoutARouteIsNoHangingUp`. The server's part was shown only on real processes.

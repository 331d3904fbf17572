# A line without a route passed for offices that had hung up

**Found by** a model that tried to break [the fix for a line that flaps](flapping-line.md), on real processes.

**How it showed.** The uplink of a town and its parent fails, and the router answers "network unreachable". The town's leader is restarted. The town closed during the outage, and 40 punctual voters were in no count.

**Cause.** The new leader's dials failed at once, and `office/outside.go` took two failures for a hanging up, whatever their reason. We had assumed that a cut line only falls silent.

**Fix.** Only a connection that the other machine has refused, reset or closed is a hanging up.
We first listed the network's three errors instead. A second model then had the building's name server answer SERVFAIL, and the same 40 voters were lost.

**What is left.** A firewall that answers for a cut line with "connection refused" cannot be told from an office that is switched off. That is part of *outage-without-a-trace*.

**Tests.** `simulation.TestAnUplinkWithoutARouteIsNoHangingUp`, `transport.TestOnlyThePeersOwnMachineHangsUp`.

# Without CAP_NET_ADMIN, an overloaded office served little

**Found by** the measurements in [gate.md](../gate.md), which a model made. It was left as a limit.

**Cause.** Some kernels allow a socket filter only with that capability. Without it each refusal took a connection, and refusals filled the link.

**Fix.** Any process may set a least time to live on its port, which own dials exceed. That drops all other dials or none, so the gate's shutter (`gate/shutter.go`) is open for a share of every 20 ms.
A connection inherits the setting, so it is cleared after the accept.

A model measured it with three replicas in network namespaces, each link limited to 4,000 packets a second, and 7,000 voters offered at 450 a second. The figures are ballots in the first 15 s, estimated from the size of the log:

| | Ballots, in each run |
| --- | --- |
| With the filter | 3,200; 3,300 |
| Without it, before | 1,100; 1,400 |
| Without it, now | 1,900; 2,200; 2,700; 2,900 |

In all of these, over 99% were served within 45 s. The total collapse of gate.md did not show on this set-up.

**What remains.** Behind a TCP proxy own dials lose their mark, and the proxy has spent the packets already. A replica that sees a peer arrive so closes connections after accepting them, as before.
And with 400 a second offered for 40 s, twice what the links carry, the rate fell to nearly nothing after 25 s, with the filter or without, and in 0.7.0 too. The refused voters' dials alone then fill so small a link. Nothing at the replica can stop those.

**Cost.** The kernel keeps each connection's first packet, about 100 bytes.

**Test.** `TestWithoutAFilterTheKernelStillDropsTheDialsOfStrangers`.

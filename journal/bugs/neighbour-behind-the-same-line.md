# An office in the same building hid an outage of the uplink

**Found by** a model that cut the line of a town and its parent together, on real processes.

**How it showed.** The town closed at the closing time. Forty punctual voters lost their vote and were in no count, and the outcome was wrong.

**Cause.** A message from any other office was taken to show that the uplink worked, and only whoever spoke last was asked again. It is the mistake of [partial-blackout.md](partial-blackout.md), made of offices.

**Fix.** The leader calls each office in which it has contacts. It is a silence if most of those that were answering stop together, and only they can end it or excuse it (`office/outside.go`).

Our first form counted every office that stopped. Relays that are killed for good would then have held a town until its hard stop, and spoilt its seal. An office that hangs up is now left out, since a cut line only falls silent.

**Cost.** Two pings a second to each of those offices, from a minute before last call. If most of them go dark for good just then, and do not hang up, the town waits until its hard stop and calls its non-voters uncounted.

**What is left.** The outage goes unseen if half of those offices share the line, or if it began before the leader's calls did and no earlier leader had noted it. That is part of *outage-without-a-trace*.

**Test.** `TestANeighbourBehindTheSameLineHidesNoOutage`, and the scenario `faults/all-relays-dead` for those that hang up.

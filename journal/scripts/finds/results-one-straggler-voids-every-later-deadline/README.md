# One slow voter voids every later firm deadline of her town, under a clean seal (rank 2, d73064d2)

**Promise.** guarantees.md: "If the plan names a `deadline`, none counts who began after that, unless her office has had trouble". The signs in protocol.md#the-close do not include this one.

**Steps.** One voter's own network is down from 6 s before to 5 s after rail's deadline, in a town with steady voters. Road's deadline is 100 s later. A resident who first comes 21 s after that is counted. The seal has no interruption and no mark. CONTROL=1 leaves the slow voter out, and the latecomer is refused.

**Cause.** `mayHaveKeptOut` has `l.stragglers.count > 0`, which never goes back to zero in a leader's term, and is not tied to a lane's last call. In a city one such voter is near certain, so its own deadline falls too.

**Fix.** Count her only while `l.straggling(now)`, or for a last call within `keptOut`; and show it on the seal if she lets latecomers in. 0.11.0 has no firm deadline.

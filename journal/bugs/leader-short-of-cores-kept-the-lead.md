# A leader that was short of cores kept the lead

**Found by** [a run on 37 machines](../power-cut-again.md#what-the-third-run-showed).

**How it showed.** A host took 45% of the machine that led the largest city. The city served a third of its voters as they came, and the whole vote's p99 was 198 s, while its followers' machines were half idle.

**Cause.** A leader handed over for a slow disk, a lost uplink and a full link, but not for want of cores.

**Fix.** An overloaded leader and its peers compare their cores, and the lead goes to one that has clearly more (`replica/cores.go`). [The decision](../leader-short-of-cores.md) has the options and the runs.

**Cost.** One byte in each message between the replicas of an office. While an office is overloaded, each of its replicas reads the kernel's accounts once a second. A handover voids the runs under way.

**Tests.** `replica.TestLeaderShortOfCoresHandsOverToAPeerThatHasMore`, which fails without the fix, and two beside it for when the lead must stay.

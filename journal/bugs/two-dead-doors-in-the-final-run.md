# A member of the final run was not awaited past a second dead replica

**Found by** a model that ran storms at an office of five replicas, on real processes.

**How it showed.** Replica 1 was off, and replica 0 lost its power in the final run. Two members on a round trip of 0.5 s were back under a second after the run's entry, and were stranded.

**Cause.** `awaitDropped` in `line/final.go` allowed a silent member the time to notice, and one dial.

**Fix.** It also allows for the other doors that may be dead. That was our first fix, and it still failed: a voter whose connection was slow to open waits longer before it gives that up. Voter and office now take that time from one function.

**Cost.** If a member of the last run falls silent, its entry waits 0.75 s longer for each further door that may be dead, and up to 2.25 s longer for a member on a slow line.

**Test.** `simulation.TestAMemberWhoseDoorDiesIsAwaitedPastAnotherDeadOne`.

# A voter who stumbled in the run of a whole roll was stranded

**Found by** a model that ran ten copies of `TestRecovery` at once on five cores. One failed.

**How it showed.** All 24 on the roll were in one run, long before last call. It went on without one of them, who was back at once and waited alone until the close.

**Cause.** A run may leave no reserve if nobody else can come. That makes it the last, but only runs past last call had the last run's second chance.

**Fix.** A run that starts when the whole roll has come counts as past last call in that question. It is patient, its entry waits for a dropped member, and it is run again if that member is back.

**Cost.** Such a run that loses a member gives its receipts about 3 s later.

**Wrong guesses.** The test's windows were too short: they were made longer, and it failed all the same. Holding a reserve back would also mend this, but makes a village wait for hours.

**What was left until [lodging](../pool.md).** A member who is away for longer than a final batch waits is stranded (*last-few-stranded*). In the simulation a device that was silent for 2 s is served, and one that was silent for 3 s is not.

**Tests.** `simulation.TestAMemberWhoStumblesInTheRunOfAWholeRollIsServed`, and `TestAMemberWhoIsGoneHoldsAWholeRollForSeconds` for the cost. Ten copies of `TestRecovery` at once on five cores then all passed, which proves little: only one had failed.

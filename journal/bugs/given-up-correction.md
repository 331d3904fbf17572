# A correction that was given up moved the deadline for the next

**Found by** a check of the [rule for corrections](correction-undoes-orders.md) on real processes, which a model ran.

**How it showed.** A correction put the opening off. One town ran `init` for it, and all then went on with the first manifest. After that had opened, a clerk cancelled a letter for a paper ballot. The town's `init` took a second correction, and the resident voted online too.

**Cause.** A roll's record kept the opening of its latest manifest. It cannot know which one runs, and an office takes any cancellation from its own opening on.

**Fix.** The record keeps the earliest opening of all that the roll has served, with the one that [a correction names](late-correction.md). So a vote that was put off can be corrected again only until it was first to open, or else with new rolls.

**Test.** `setup.TestNoCorrectionPutsOffTheDeadlineForTheNext`.

**A wrong guess.** The fix for a late correction took a record that knows any manifest to be safe, since the older replicas must be stopped. But `cancel` itself tells clerks what to do when a correction is given up.

**Since then** this fix and its tests have given way to [one rule](corrections-past-the-record.md): a roll serves one manifest.

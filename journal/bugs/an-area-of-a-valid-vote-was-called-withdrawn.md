# An area of a valid vote was called withdrawn

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The vote passed although a village had withdrawn it. The village's canton was tied, so its headline said that the vote was withdrawn, and its delivery had no town fully counted.

**Cause.** The district's test for a void vote was applied to every seal.

**Fix.** Beneath the district, the ground is `withdrawn` only if every office there has withdrawn.

**Cost.** None.

**Tests.** `record.TestAWithdrawnTownsEmptyReturnLeavesEachOfItsVotersOutOnce`, which fails without the fix.

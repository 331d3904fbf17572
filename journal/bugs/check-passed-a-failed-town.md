# The second device called a ballot saved that is in no total

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town was down at the close, was recorded as failed, and came back. `check-choice` said "saved" and exited with 0, while `verify` exited with 2.

**Cause.** The check went only by the town's briefing, which has no word of a failure.

**Fix.** After the closing time, by the device's clock or any replica's, `voter.Check` reads the town's chain of seals. If that settles nothing it reads those of the offices above, and their slots. It does so before it uses a check code, so no request depends on what it finds. The page's check shares this code.

**Cost.** A check after the close makes one more request for each question, and several while seals are missing. At first each silent replica cost it 10 s. With two silent offices above the town, a model that had not written the fix measured 60 s, where 0.11.0 took 0.1 s. A short deadline for the whole search would end that wait, but one silent replica would then hide a failure. So a search that has taken a second now calls all the replicas that it may need side by side, and waits 11 s in all (`voter.TestASearchForAFailureWaitsForAllSilentReplicasAtOnce`).

**What is left.** If no office that knows of the failure answers, the check still says only that the ballot is saved. The page's words for this case have no test in a browser.

**Test.** `voter.TestACheckFindsThatTheTotalLeavesItsOfficeOut`.

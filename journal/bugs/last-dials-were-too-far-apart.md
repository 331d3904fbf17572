# A voter could miss an office that came back 5 s before its hard stop

**Found by** a model that had not written the code, which saw that a test had been eased. The bug was never released.

**Cause.** In the last 8.4 s before a hard stop, a waiting voter dialled every 3 s. If one door stayed dead she needed two dials, and 5 s do not always hold two.

**Fix.** She dials every 2 s in those seconds.

**Cost.** By arithmetic, a voter who is still waiting then makes about two more dials. We did not measure it under overload.

**Test.** `voter.TestNobodySleepsThroughTheHardStopOfAnOfficeThatHasRoom`, which failed with its first demand restored and passes with the fix.

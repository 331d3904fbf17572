# A province that was cut off held its towns' returns

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A return never reached the district, although its town could.

**Cause.** Any answer of the province counted as progress.

**Fix.** Only word that the district has more does. A slow district gets some returns twice.

**Cost.** Some returns travel twice.

**Test.** `simulation.TestReturnsPassByAnOfficeThatAnswersAndPassesNothingOn`.

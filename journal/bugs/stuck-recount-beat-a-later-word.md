# A stuck recount beat the officials' later word

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Officials took a mistaken recount back at the district, while their office was down. Nothing was filed, and the mistake counted once the office returned.

**Cause.** A row that equalled the last known return passed for a repeated command.

**Fix.** A recount is filed anew unless every book on the town's way was read.

**Cost.** A town can use up one more of its 100 returns.

**Test.** `canvass.TestARecountThatWasStuckDoesNotBeatTheWordThatTookItBack`.

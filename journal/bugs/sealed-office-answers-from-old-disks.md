# A restored town said that a paper voter had not voted

**Found by** a model that had not written the code, on real processes.

**How it showed.** A sealed town was restored from a backup while a keeper was down. It answered `voted`, `cancel` and a mover's admission from that backup, and named a replaced official.

**Cause.** A replica with all its seals is ready before it has recovered. Notices and returns allowed for that, but orders, cards, rights and boards did not.

**Fix.** It answers 503 to all of those until it has caught up. Seals, logs and transcripts are final, and are still served.

**Cost.** A town that restarts without its keepers answers no clerk until they are back.

**Tests.** `simulation.TestTownThatServesOnlyItsSealsAnswersNoClerk`.

# An extension that was never carried out held up a town's failure

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `extend` reached one holder, and the town closed at its old time. The town was then lost, with another holder off. Its failure could not be recorded before the ordered time.

**Cause.** Only a recorded closing ended an intent, and the town had not got that far.

**Fix.** A town that closes without an intended extension tells its holders, and a majority's word ends the intent.

**What remains.** Neither side logs that, so after a restart the third holder is needed, as before.

**Cost.** A few messages from such a town to its holders.

**Tests.** `simulation.TestAnIntentEndsOnceItsTownHasClosed`.

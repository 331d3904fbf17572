# A holder's restart revived an extension that was never carried out

**Found by** a model that had not written the code, on real processes.

**How it showed.** An extension by six days reached one holder. The town closed, said so, and was lost. After that holder's rolling restart, with another holder off, `declare-failed` was refused for those days.

**Cause.** The intent was in the holder's log, and the town's word that it had closed only in memory.

**Fix.** The holder logs that word, with the town's signatures.

**Test.** `TestARestartRevivesNoIntent` fails without it.

**Cost.** One more kind of entry. A town that restarts before it closes does not say that word by itself. Its closing ends the intent instead, if it reaches the holder.

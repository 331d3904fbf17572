# Paula D'Angelo passed for Paul A. D'Angelo

**Found by** a model that had not written the code.

**How it showed.** A list's line with her name and his id cancelled him.

**Cause.** An initial could join a word if its letter stood beside any apostrophe of the name.

**Fix.** The initial itself must stand there.

**Cost.** None that is known.

**Tests.** `TestAnInitialMakesNoOtherName`.

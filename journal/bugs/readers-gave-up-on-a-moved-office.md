# Readers gave up on a moved office

**Found by** a model that had not written the code, on real processes of 0.9.0.

**How it showed.** With only the frozen manifest, `audit` and `results` called the top office unreachable, beside the amendments that had its new addresses.

**Cause.** They asked it first, and learned of the move from its towns.

**Fix.** If a reading has missed something and has brought amendments, it is made once more. That can cost a second wait for an office that is really down.

**Test.** `audit.TestAnOfficeIsAskedAgainOnceItsTownsHaveShownAmendments`.

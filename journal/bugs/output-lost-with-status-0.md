# Commands succeeded though their output was lost

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** `manifest keys`, `manifest show`, `roll check` and `voted` exited with 0 on a full disk.

**Cause.** They dropped the errors of printing.

**Fix.** They print through one writer, whose first error fails the command.

**Test.** `referendum.TestAnAnswerThatCannotBePrintedIsAFailure`.

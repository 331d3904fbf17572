# `vote` erased a check code that it could not print

**Found by** a model that had not written the code, on real processes.

**How it showed.** With its output on a full disk, `vote` saved the ballot. The next run showed neither the choice nor the check code.

**Cause.** The command had the wallet forget both without looking at the error that its output had kept.

**Fix.** The wallet forgets only if all was printed. Otherwise the command says so on standard error.

**Cost.** The choice stays in the wallet until a run has printed it.

**Test.** `TestACheckCodeThatCouldNotBePrintedIsKept`.

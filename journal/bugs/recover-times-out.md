# `recover` failed when the holders were off

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** After 30 s it blamed the town, which was up, and showed no closing.

**Cause.** It asked nine silent machines in turn, for 5 s each, within one deadline of 30 s.

**Fix.** All are asked side by side, and the deadline is for the last step only. Any one replica's other closing counts, and a holder is silent unless a majority answers.

**Test.** `recovery.TestHoldersThatAreOffAreAskedSideBySide`.

A later reading by a model found that it would also decrypt a closing before the closing time, which no holder records. It refuses that (`recovery.TestNothingIsDecryptedBeforeTheClosingTime`).

# `leave-out` did not say that a loss after the online close leaves no mark

**Found by** a model that had not written the code, on real processes (`tops-loss-after-the-online-close-has-no-mark`).

**How it showed.** A town was rebuilt after its online close, and went on by `--accept-loss`. It had lost five registrations for paper. No seal or result showed the loss, and the command did not say so, although the guide promises that.

**Cause.** The mark is part of the town's seal, which the close fixes. The command went only by the manifest's version and the office's level.

**Fix.** Once a question's closing time has come, the command says that questions which have closed get no mark, and what may be lost in them.
To show such a loss in the result would take a new line in the town's return or its paper total, and in both recounts. That was not built.

**Test.** `TestLeaveOutSaysWhereAnAcceptedLossLeavesNoMark`, which now also looks at the closing time.

**Cost.** None.

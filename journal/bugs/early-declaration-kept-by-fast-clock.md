# One fast clock kept an early declaration until the close

**Found by** a model that tested separate processes, with one clock at the parent an hour fast.

**How it showed.** Officials tried `declare-failed` during a town's power cut, while voting was open. It ended with "not known". The town came back and gave 25 receipts, and at the closing time it was recorded as failed.

**Cause.** A replica took a declaration by its own clock and kept it. The leader's check by the majority's clocks only delayed it.

**Fix.** A declaration is held against the majority's time wherever it arrives, and is forgotten if it is early. The same rule drops one that an extension overtakes.

**Cost.** A replica that has not heard the majority's time since it started answers 503.

**Test.** `TestAnEarlyDeclarationNeverTakesEffectLater`.

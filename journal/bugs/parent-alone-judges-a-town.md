# A serving town was still recorded as failed

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A town in its overtime was cut off from its parent, or the parent had been off while it was extended. `declare-failed` exited with 0, and 26 to 20 became 0 to 20.

**Cause.** The parent took its own five seconds of silence for an answer, and asked nobody after the hard stop that it knew of. Notices were passed on only until the new closing time.

**Fix.** The parent asks for as long as any extension could be in its overtime. The town's holders pass on the question and the answer, and all of them show the latest notice.

**Cost.** A silent office's failure takes up to 5 s to record after the hard stop too.

**Tests.** `simulation.TestItsHoldersSpeakForATownThatIsCutOffFromItsParent`, `TestAParentThatHasMissedAnExtensionAsksTheTown`.

# An audit of a part passed without its parent

**Found by** a check of the public tools on real processes, which a model ran on 0.7.0.

**How it showed.** With the parent's seal altered in the archive, or the parent down, `audit --office` printed PASSED.

**Cause.** Every error about the parent's seal became a note, and a test expected that note.

**Fix.** A wrong seal anywhere above is a finding, and so is a parent that cannot be had. A parent that still waits for other children is asked for the slot. The old test asserted the bug, and now asserts the finding.

**Test.** `audit.TestAPartFailsIfASealAboveItIsAltered`, `TestAPartIsComparedWithItsSlotWhileItsParentWaits`, `TestAPartDoesNotPassWithoutItsParent`.

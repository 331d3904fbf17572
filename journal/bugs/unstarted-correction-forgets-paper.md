# Correcting a correction that had never run forgot the paper ballots

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A second mistake was seen before a correction was started. The manual said to use `--without-orders` with the top office. A resident whose paper ballot was in the box then got a letter, and voted online too.

**Cause.** A vote that has never run was taken to have no cancellations. A correction has those that it inherits.

**Fix.** If the replaced vote is a correction, `freeze` excuses no office above the towns.

**Cost.** Such a vote must be started and withdrawn.

**What remains.** A town that is named as lost is still believed, as in *correction-misses-a-cancellation*.

**Test.** `TestACorrectionGivesTheDeadNoLetter`.

# An extension that failed under 0.9.0 still locked the count

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `extend` timed out under 0.9.0. After the upgrade the town closed at its old time, and its holders refused to count for three days.

**Cause.** 0.9.0's one entry for an intent and a notice kept its mark, which now meant a notice.

**Fix.** A notice has a new mark, and a holder reads the old one as an intent. A town that did carry the order out tells its holders again when it starts.

**Cost.** None that is known.

**Tests.** `extension.TestAnOrderThatAHolderLoggedUnderAnEarlierReleaseIsAnIntent`.

# A town could not be extended while its leader was cut off from its holders

**Found by** a model that had not written the code, on separate processes.

**How it showed.** One replica, the leader, had no route to two holders. No repeat of `extend` went through, and the town closed at the old time.

**Cause.** Each replica gathered the holders' answers for itself, and only the leader could use them.

**Fix.** A replica that has the signed answers passes them to the others. That costs a message each.

**Test.** `simulation.TestATownIsExtendedAlthoughItsLeaderReachesNoHolder`.

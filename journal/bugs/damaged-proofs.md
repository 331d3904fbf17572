# One flipped bit cost all later proofs, with no alarm

**Found by** a model that tried disk faults on each of a replica's files.

**How it showed.** The replica started as ever. It no longer showed the receipts that it had kept behind the damage, and its next write cut them off.

**Cause.** A damaged record looked like a torn last write.

**Fix.** A mark follows each write once it is synced. The replica skips from an unsound record to the next mark, and raises an alarm. A damaged label costs nothing.

**Test.** `replica.TestDamagedProofRaisesAnAlarmAndCostsNoOther`.

# An order dropped entries that its keeper had since shown

**Found by** a model that had not written the code, by reading.

**How it showed.** A restored office had an order for one keeper, and waited for a second. Both came back, and the first named later entries. It was killed before it had sent them. After 5 s the office went on without them.

**Cause.** The keeper's word suspended the order only while its link stood.

**Fix.** A starting replica forgets the order for a keeper that has more than its log, and takes none for a minute after that answer.

**Test.** `TestOrderEndsOnceItsKeeperHasShownThatItHasMore` lost its entries without the fix.

**Cost.** If that keeper then fails for good, the officials must wait for a minute, and give the order again.

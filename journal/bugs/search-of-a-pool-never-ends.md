# The search of a pool never ended

**Found by** a model that read the code. No release had the bug.

**How it showed.** A voter's held ballot was cancelled and her code reinstated. If a lying office then sealed fewer lodgements than the floor, her check fetched one transcript for ever. Under an honest seal it fetched some twice.

**Cause.** The search stepped by the size of the next batch, which is 0 below the floor.

**Fix.** No batches add up to such a seal, so the check calls it broken before it looks for any. It also keeps the last transcript.

**The same kind, elsewhere.** By our reading there is none. The ballot box stops at a size of 0, and the audit and the second verifier step through the log's entries.

**Cost.** None.

**Test.** All three cases of `audit.TestTheSearchForAReinstatedVotersLodgementReadsEachBatchOnce` failed without the fix.

# An extension took the second chance from a final batch

**Found by** `TestRandomClose`, in a sweep of new seeds that a model ran.

**How it showed.** A voter's door lost power as the final batch began, and officials extended the vote a second later. The other 44 were served. The voter was back within two seconds, nobody else came, and it was stranded.

**Cause.** A last run waits for those whom it has dropped, but only after last call. The extension moved last call, so the entry went ahead, although the run had left no reserve.

**Fix.** A run keeps that rule in each lane that has been past last call since it began (`line/final.go`). If it is run again, the usual reserve is held back for the new last call.

A second seed that looked the same was the oracle's mistake. It blamed a run for leaving out two latecomers, whom an extension made punctual three seconds after that run had been issued.

**Test.** `TestAnExtensionInTheFinalBatchCostsNobodyTheSecondChance`.

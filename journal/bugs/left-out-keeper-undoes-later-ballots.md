# A left-out keeper's old copy undid the ballots saved since the order

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town changed leaders while it reached only its parent, was rebuilt, and left that parent out. When the parent came back, the town said that other machines had gone on. After a second rebuild, thirty later ballots were gone.

**Cause.** The rebuilt town took a term above those that its other keepers knew, and below the parent's. So the abandoned chain was the more advanced one.

**Fix.** A claim now needs two keeper offices, so skipping one hides no term. That leaves offices with one keeper in reach. So a replica that takes an order while it is unsure also moves 65,536 terms on, which needs no clock. If two orders in turn have left no keeper in common, both chains have made that leap, and nothing stored can order them. For that case the term is also at least the time in milliseconds, so only there must the clocks be about right.

**Cost.** After such an order the status shows a term of thirteen digits.

**Tests.** `replica.TestChainThatAnOrderAbandonedReplacesNoLaterEntry`.

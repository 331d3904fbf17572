# A left-out keeper's old copy undid the ballots saved since the order

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town changed leaders while it reached only its parent, was rebuilt, and left that parent out. When the parent came back, the town said that other machines had gone on. After a second rebuild, thirty later ballots were gone.

**Cause.** The rebuilt town took a term above those that its other keepers knew, and below the parent's. So the abandoned chain was the more advanced one.

**Fix.** A claim now needs two keeper offices, so skipping one hides no term. That leaves offices with one keeper in reach. So a replica that takes an order while it is unsure also moves to the Unix time as its term. A fixed leap would not do: after two orders in turn, both chains would have made it. One of the office's clocks must be about right.

**Cost.** After such an order the status shows a term of ten digits.

**Tests.** `replica.TestChainThatAnOrderAbandonedReplacesNoLaterEntry`.

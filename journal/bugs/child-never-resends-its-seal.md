# A rebuilt parent waited for seals that were never sent to it

**Found by** a model that had not written the code, on real processes.

**How it showed.** In one case the parent had lost slots that it had acknowledged. In another, towns pushed their seals to its old machines, whose links were still open.

**Cause.** Only the child ever acted, and it forgot a seal once that was acknowledged.

**Fix.** From 5 s after the close, each replica of a parent reminds the children whose slots are empty, every 5 s. The child then pushes again, and the new connection replaces the old.

**Cost.** One small message every 5 s for each empty slot.

**Tests.** `rollup.TestParentAsksForASealThatItsChildTakesForDelivered`.

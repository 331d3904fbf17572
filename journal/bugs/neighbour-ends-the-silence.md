# A neighbour behind the same line still ends a silence

**Found by** a model that tried to break [the fix for such a neighbour](neighbour-behind-the-same-line.md), on real processes. **Open.**

**How it shows.** The line of a town and its parent is cut until 22 s after the closing time. For the first 5 s the town cannot reach the parent either; or the parent is stopped for 4 s; or the town pauses for 3.5 s. The town closes during the cut. Forty punctual voters are in no count, and the outcome is wrong.

**Cause.** In `office/outside.go` any message ends a silence of all contacts, the neighbour's too. `judge` then forgets who had been answering, so the offices that are still silent are never counted again. After a pause `callAll` forgets the same.

**Not yet tried.** Keep who was answering, and let a silence last until most of those answer again or have hung up.

**Test.** `simulation.TestANeighbourThatIsBackFirstEndsNoOutage`, which is expected to fail.

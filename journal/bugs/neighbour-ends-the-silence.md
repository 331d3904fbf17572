# A neighbour behind the same line ended a silence

**Found by** a model that tried to break [the fix for such a neighbour](neighbour-behind-the-same-line.md), on real processes.

**How it showed.** The line of a town and its parent is cut until 22 s after the closing time. For the first 5 s the town cannot reach the parent either; or the parent is stopped for 4 s; or the town pauses for 3.5 s. The town closes during the cut. Forty punctual voters are in no count, and the outcome is wrong.

**Cause.** In `office/outside.go` any message ended a silence of all contacts, the neighbour's too. `judge` then forgot who had been answering, so the offices that were still silent were never counted again. After a pause `callAll` forgot the same.

**Fix.** One rule ends every silence: half of the offices that were answering when it began have been heard since. A pause of under a minute no longer clears who was answering.

**Cost.** If most of those offices go for good during an outage of the town's own line, the town waits until its hard stop and calls its non-voters uncounted.

**Test.** `simulation.TestANeighbourThatIsBackFirstEndsNoOutage`, with all three cases. A second model saw all three pass on real processes, and found that [a line that flaps](flapping-line.md) still hid the outage.

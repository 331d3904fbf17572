# A line that was back for a moment hid the rest of its outage

**Found by** a model that tried to break [the rule that ends a silence](neighbour-ends-the-silence.md), on real processes.

**How it showed.** The cut line of a town and its parent comes back for under a second. In two runs of three the town closed during the cut, and about 30 of 40 punctual voters were in no count.

**Cause.** One far office answers, which ends the silence. `judge` in `office/outside.go` then forgot the other. When the first fell silent again it was one against the parent, and no majority.
The same forgetting hid a line that failed in steps 6 s apart, and an outage in which the leader changed. The simulator showed both.

**Fix.** One count replaces two. An office that has answered counts until it hangs up, and it is a silence while most of those are silent. A leader that inherits a silence counts every office.
To hang up now takes a refused call after the broken link, since a stale link can break just as a line comes back. That case was only read, not seen.

**Cost.** If most of the offices that a town calls go dark for good in the minute before last call, it waits until its hard stop and calls its non-voters uncounted. Before, they had to go together.

**Test.** In `simulation`: `TestALineThatFlapsEndsNoOutage`, `TestALineThatFailsInStepsHidesNoOutage` and `TestANeighbourThatIsBackFirstEndsNoOutage`. `TestOfficesThatHaveHungUpHoldNoTown` guards the cost.

# A line that is back for a moment hides the rest of its outage

**Found by** a model that tried to break [the rule that ends a silence](neighbour-ends-the-silence.md), on real processes. **Open.**

**How it shows.** The cut line of a town and its parent comes back for under a second. In two runs of three the town closed during the cut, and about 30 of 40 punctual voters were in no count.

**Cause, by reading.** One far office answers, which ends the silence. `judge` in `office/outside.go` then forgets the other. When the first falls silent again it is one against the parent, and no majority.

**Not yet tried.** Let an office that was answering count as silent until it answers or hangs up, also after a silence has ended.

**Test.** `simulation.TestALineThatFlapsEndsNoOutage`, which is expected to fail.

# A voter on a slow line who begins just before last call is stranded

**Found by** a model that tested the close on real processes. It is still open.

**How it shows.** On a round trip of 1 to 1.5 s, a voter who begins up to 2 s before last call joins after the final batch has its receipts. It is told *stranded*, and is counted as not served.

**Cause.** The final batch's entry waits 1.2 s after last call, and for whoever a door has seen by then. This voter's first packet that a door can see takes over 2 s.

**Why it is not fixed.** The only remedy is to hold every final batch for 5 s, with no sign that anyone is coming. That is some 3% of the voters in a rush, and a longer time in which a fault costs them all their run.
Several tests bound how long a final batch takes. We did not try it.

**Test.** `TestAVoterOnASlowLineWhoBeginsJustBeforeLastCallIsServed`, marked as a known bug.

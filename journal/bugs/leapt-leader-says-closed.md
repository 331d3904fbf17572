# A leader whose clocks had just leapt said that voting had closed

**Found by** a model that made a leader's time source leap on real processes. A simulation then showed it again.

**How it showed.** Until its peers had answered, the leader signed the refusal "voting has closed" for whoever joined, an hour early. Those voters asked a second replica, and were served.

**Cause.** The line goes on from the last agreed time by its steady clock, which had leapt. Nothing opened, started or closed by such a time, but a join was still judged by it.

**Fix.** If that time is past a last call, and was agreed over 1.5 s ago, a join is refused as *unavailable*. The end of the same turn would have sent that voter away in any case.

**What is left.** A door dates a ticket by its own leapt time until its leader's next message. We have only read that, and not seen it cost a vote.

**Test.** `TestALeaderWhoseClocksHaveJustLeaptSaysNothingIsClosed` had 28 such refusals before.

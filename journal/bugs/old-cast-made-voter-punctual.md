# One try long ago made a late voter punctual

**Found by** a model that tested the mend of [a reload in an outage](reload-in-outage-made-voter-late.md) against separate processes.

**How it showed.** A voter pressed Cast once, reached no door, and left. Much later it came back, after the closing time, to an office that was making up an outage. Its device dated it from the first try, and it was served.

**Cause.** The kept time of Cast never expired.

**Fix.** While it has no ticket, a device notes every 20 s that it is still trying. The time of Cast dates a later visit only after a break of under two minutes, or if the device was still trying two minutes before last call.

**Not taken.** A limit on the age of Cast itself would make a voter late who reloads at the end of a long outage.

**Cost.** One small write every 20 s while the office cannot be reached. A device whose clock is minutes slow, or whose office was extended, gets only the two minutes.

**Test.** `voter.TestAVoterWhoGaveUpIsNotDatedFromCast`.

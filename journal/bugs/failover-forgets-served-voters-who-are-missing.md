# A new leader forgot an outage that its predecessor had seen

**Found by** the close's oracle, in village seed 3001133, run by a model that had not written the code.

**How it showed.** A proxy failed, and the leader missed eleven voters. Then the power failed. The next leader missed one, and closed on 37 punctual voters.

**Cause.** Seven of the first eight had their ballots in the log, and had gone without their receipts. The next leader took them for voters who had been served since they were named.

**Fix.** Once the missing show an outage, the name of such a voter has a bit that says so, and the next leader expects that voter. A pulse has the same layout as before. Earlier code ignores such a name, since it is off the roll.

**Test.** That seed, in `TestVillagesThatMisreadASign`, failed before.

**Cost.** A failover no longer ends a needless wait for lost goodbyes.

**A second failover.** Another model lost 15 of 15 punctual voters so, with no mark: the second leader named those voters without the bit. It now keeps it. `TestASecondFailoverForgetsNoOutage` failed before that.

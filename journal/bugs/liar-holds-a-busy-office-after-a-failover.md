# After a failover, one liar held a busy office

**Found by** a model that had not written the code, on real processes, and by village seed 2006641.

**How it showed.** The leader failed at last call, and voters got through ever after. One latecomer said before the closing time that he had been kept out. The office stayed open for another way back, in which more liars voted. 0.9.0 refused them.

**Cause.** After lost time, [one straggler raises a doubt](short-cut-loses-voters.md), since the trouble may have hidden other signs. Nothing ever ended that.

**Fix.** A failover hides at most two missing voters, and eight who get through would have made up for those. So one straggler counts only until eight have got through since the trouble, and a way back has followed. Newcomers who say that they were kept out are not among the eight.

**What failed.** Without the rule, `TestOneStragglerShowsAnOutageThatAFailoverHid` and `TestAFailoverAfterTheHearingHidesNoOutage` lose up to four punctual voters. So it was not undone.

**Tests.** `TestAFailoverLetsNoLiarHoldABusyOffice` and that seed, in `TestVillagesThatMisreadASign`, failed before.

**Cost.** If only some voters' network is down, and eight others get through, it takes twenty stragglers to hold the office. That is as without a failover, and as in 0.9.0.

**What is left.** Until that way back is over, one liar still adds another. Village seed 3001400 closes 4 s late so. It is *liars-after-outage-over-last-call*. `TestALiarAddsNoSecondWayBackAfterAFailover` is marked.

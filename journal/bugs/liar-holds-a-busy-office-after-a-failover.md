# After a failover, one liar held a busy office

**Found by** a model that had not written the code, on real processes, and by village seed 2006641.

**How it showed.** The leader failed at last call, and voters got through ever after. One latecomer said before the closing time that he had been kept out. The office stayed open for another way back, in which more liars voted. 0.9.0 refused them.

**Cause.** After lost time, [one straggler raises a doubt](short-cut-loses-voters.md), since the trouble may have hidden other signs. Nothing ever ended that.

**What failed.** Without that rule, `TestOneStragglerShowsAnOutageThatAFailoverHid` and `TestAFailoverAfterTheHearingHidesNoOutage` lose up to four punctual voters.

We then let one straggler count only until eight others had got through since the trouble, and a way back had followed. Another model put nine voters on a second network, and real processes closed on 5 of 18 punctual voters. That is worse than a liar who votes blind, so we undid it. `TestOthersWhoGetThroughAfterAFailoverEndNoWaitForStragglers` fails with that rule.

**Not tried.** Asking for three stragglers in place of one, once eight others have got through. It would still lose those behind one or two.

**Tests.** It is [a limit](../two-runs.md#the-two-limits). `TestALiarAfterAFailoverEarnsOneWayBack` bounds the wait.

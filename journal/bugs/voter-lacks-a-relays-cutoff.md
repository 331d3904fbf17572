# A voter could take a relay's void key for the one in force

**Found by** a model that had not written the code, by reading. It was never released.

**How it showed.** A relay in another province had an amendment that its parent's cutoff made void. With the list that its own office sends, a voter's manifest had the void key in force, and took the true one for replaced.

**Cause.** The list had only the offices whose signatures a voter meets, and a relay's parent is none. A part of a manifest also passed over that cutoff if it lacked the office above.

**Fix.** The list has the parents' amendments and cutoffs too, and a part tries their cutoffs.

**Test.** `TestAVoterGetsTheCutoffOfEachHelpersParent` fails without either half.

**Cost.** Voters are sent, and receipts hold, the amendments of a few more offices.

**Still open.** A part that lacks the office above that parent cannot check a cutoff which an amended key has signed. That is now a case of *withheld-amendment*. The whole manifest, which is the default, has no such gap.

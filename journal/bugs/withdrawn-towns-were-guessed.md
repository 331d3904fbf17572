# A typed 0 hid a withdrawn town, and an empty box passed for one

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A withdrawn town with 60 voters on paper typed 0 as registered, and a void vote was certified as carried. A town whose six paper ballots nobody cast made a sound vote void. With a withdrawn town and its parent silent, the district took that town's count.

**Cause.** Our own earlier fix took every return of 0 ballots for a withdrawn town's, and its typed figure for the voters left out.

**Fix.** A return says `withdrawn`, which the command takes from the log or the seal. Those left out are counted by the log's figure. If neither can be read, a town that may have withdrawn makes no return.

**Cost.** One more line in a return. After a withdrawal anywhere in the district, a return with `--via` needs the town's office or its parent.

**Tests.** `record.TestAWithdrawnTownsEmptyReturnLeavesEachOfItsVotersOutOnce` and `canvass.TestNoReturnPassesByATownThatMayHaveWithdrawn`. Both fail without the fix.

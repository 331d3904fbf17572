# A withdrawn town blocked the certificate

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `certify` waited for a return that the town's office refused. With `--via`, its count was published.

**Cause.** Only failed towns were excused, and a return that passed an office by was not held against the withdrawal.

**Fix.** A seal has only the withdrawn electorate, and its text cannot change. So the district excuses towns up to that electorate, and `certify` and both recounts check each against its own seal or log. `return` refuses the count by the same. The district itself cannot, so another program can still publish one, and both recounts then fail until it is taken back.

**Cost.** `certify` asks each excused town, or its parent.

**Test.** `record.TestRandomCountsAgreeWithAPlainModel` and `canvass.TestASheetIsJudgedAsItsOfficesWillBeforeAnyIsSent`.

**What that missed.** A second model found that the town's voters were then left out twice, as non-voters and as awaited paper, which voided a clear result. The town also barred every small count, and the empty return that `certify` could ask for failed the audit. No seal says which towns of a province withdrew, so such a town now makes an empty return, and those registered in it are left out once. Until it does, the results can say `withdrawn` without need. `record.TestAWithdrawnTownsEmptyReturnLeavesEachOfItsVotersOutOnce` shows that.

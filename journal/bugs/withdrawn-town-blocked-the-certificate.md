# A withdrawn town blocked the certificate

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `certify` waited for a return that the town's office refused. With `--via`, its count was published.

**Cause.** Only failed towns were excused, and a return that passed an office by was not held against the withdrawal.

**Fix.** A seal has only the withdrawn electorate, and its text cannot change. So the district excuses towns up to that electorate, and `certify` and both recounts check each against its own seal or log. `return` refuses the count by the same. The district itself cannot, so another program can still publish one, and both recounts then fail until it is taken back.

**Test.** `record.TestRandomCountsAgreeWithAPlainModel` and `canvass.TestASheetIsJudgedAsItsOfficesWillBeforeAnyIsSent`.

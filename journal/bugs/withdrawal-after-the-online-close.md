# A withdrawal after the online close shut the desks, and left no trace

**Found by** a model that had not written the code, on real processes of 0.9.0.

**How it showed.** `withdraw` was confirmed between the online close and that of the paper polls. The desks turned every voter away. Returns were taken, and the question was certified as passed.

**Cause.** A withdrawal stands only in lanes that are open online, since readers learn of it from the seals. Yet it ended the orders of all lanes, and was confirmed even if it stood in none.

**Fix.** An office refuses it while a closed lane's paper polls are open, and the log decides that, so a close that overtakes the order is covered. It has an entry of its own kind, so an old log is judged as before. One that comes after every poll has closed is not confirmed. The command names each question whose closing time has passed.

A plain refusal after the last close would have blocked a correction where only some towns had been extended. So such an office still shows its final orders.

**Test.** `ballotbox.TestNoWithdrawalShutsThePaperPollsOfAClosedQuestion`, `TestAWithdrawalAfterEveryCloseIsNotConfirmed` and `TestAWithdrawalOfAnEarlierReleaseIsJudgedAsItWas`.

**Cost.** While one question has closed online and still takes paper, an office's later questions cannot be withdrawn either.

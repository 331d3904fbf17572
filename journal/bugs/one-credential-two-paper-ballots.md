# `cancel --list` handed out two paper ballots for one credential

**Found by** a check of the clerks' commands on real processes, which a model ran.

**How it showed.** A list had a resident's id, and that of the letter which had replaced hers. Both rows said "Hand out the paper ballot", and the seal knew of one.

**Cause.** A list was checked for repeated ids only. Both rows made the same order with the same dispatch, so the office confirmed it to both.

**Fix.** Once the replacements have been followed, only the first row for a credential is sent. A later one is `NOT DONE`.

**Test.** `referendum.TestAListHandsOutOnePaperBallotForOneCredential`.

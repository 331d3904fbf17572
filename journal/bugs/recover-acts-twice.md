# `recover` mixed a second list, and decrypted a second sum

**Found by** the model that wrote it, which left it to the officials to compare fingerprints.

**How it showed.** With no holder in reach, a lying office shows one list of batches or one sum, and at the next run another. The command acted on both.

**Cause.** A holder records what it has done, and the command that stands in for it kept no record.

**Fix.** Before anything leaves the machine, it writes the fingerprint beside the backup and the manifest. It refuses any other for that office and question.

**Tests.** `TestNoSecondListIsMixed` and `TestNoSecondSumIsDecrypted` fail without the record.

**Cost.** One of those two folders must be writable.

**Still open** (*two-stand-ins*). Officials in two places share no record. Any one holder's backup must give the count with all the others gone, so two of them need never hear of each other. No fix keeps that promise.

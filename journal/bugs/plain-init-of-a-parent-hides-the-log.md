# A rebuilt town began an empty log although a keeper had all of it

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town and its parent lost their disks, the parent was set up by a plain `init`, and the third office was 3 s late. Twenty-five receipts for yes gave a total of 0 yes and 22 no.

**Cause.** A log without a list needed only a founding quorum, which of two keepers was the parent alone. A keeper that was set up anew trusted its empty memory.

**Fix.** The founding quorum is deleted. For an office that knows of its loss, a keeper office without any entry is blank, however it was set up.

**Cost.** A first start waits for every keeper office, or for an order.

**Tests.** `replica.TestKeeperThatWasSetUpAnewHidesNoLog`, `TestJointLoss`.

# A list of cancellations jammed a town on a thin line

**Found by** a model that had not written the code.

**How it showed.** Cancelling 64 residents on 512 kbit/s added 3 MB to the log, and voters got no receipts.

**Cause.** A command repeats each order five times a second, and the leader proposed each repeat. Only a desk's registrations were spared that.

**Fix.** No entry that a request from outside asks for is proposed while the same one is under way. That holds for all orders, and for the end of the paper polls.

**Cost.** None that is known.

**Tests.** `TestOnTheSlowestLineARepeatedOrderIsProposedOnce`.

# A rebuilt keeper stayed empty

**Found by** a model that had not written the code, on real processes.

**How it showed.** An idle town had not refilled it after 15 s, so the loss of the town then needed an order.

**Cause.** An idle leader calls its keepers only every 30 s, and a power cut closes no connection.

**Fix.** A keeper that starts without its memory answers that office unasked, and the leader then refills it.

**Cost.** The refill loads the line at once.

**Tests.** `replica.TestKeeperThatStartsEmptyIsRefilledAtOnce`.

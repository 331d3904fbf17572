# An idle office sent 12 Mbit/s to a keeper without room

**Found by** a model that had not written the code, on real processes.

**How it showed.** The town had left that keeper out, and had no voters.

**Cause.** Each heartbeat sent the same piece of up to 1 MiB again.

**Fix.** A keeper whose disk has refused a piece gets a single entry, a second later each time, and at last every 10 s.

**Cost.** It can take 10 s to notice that there is room again.

**Tests.** `replica.TestFullKeeperIsTriedEverMoreSeldom`.

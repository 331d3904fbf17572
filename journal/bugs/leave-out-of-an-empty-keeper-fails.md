# `leave-out` of an empty keeper took effect, and exited with 1

**Found by** a model that had not written the code, on real processes.

**How it showed.** The order started the office, and the command then said that the keeper needs no order.

**Cause.** The new leader refilled the keeper before any list left it out.

**Fix.** A replica remembers which orders came while it had no leader, and confirms those.

**Cost.** None that is known.

**Tests.** `replica.TestOfficeThatIsWipedWithAKeeperGoesOnByOrder`, which used to demand the refusal.

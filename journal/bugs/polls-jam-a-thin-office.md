# Asking who was replaced filled a thin line

**Found by** a model that had not written the code, on real processes. It came with [that question](town-takes-a-replaced-officials-order.md), and was never released.

**How it showed.** A town on 192 kbit/s cancelled a list of 64 residents. Voters then waited over 45 s for their receipts.

**Cause.** The leader polled all its keepers for each order, and again for each repeat of one that was already proposed.

**Fix.** One poll is open at a time, for all orders that came before it began. An order that is under way needs none.

**Test.** `TestOrdersThatComeTogetherShareTheirPolls` failed before the fix.

**Cost.** An order that comes during a poll waits for the next, so up to a second while the parent is down.

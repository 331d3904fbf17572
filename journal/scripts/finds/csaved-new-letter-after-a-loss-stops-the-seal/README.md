# A new letter after an accepted loss keeps the town from ever sealing

**Rank 1.** **Promise:** every saved ballot is in the sealed log, and a town that has accepted a loss gives no receipt that cannot count (docs/lodging.md#after-a-loss).

**Steps.** A town loses the entries of a recorded batch, and goes on by `leave-out --accept-loss`. While it waits for its recorders, officials replace the lost letter of one of that batch's members. With `CASE=move` they admit a mover again, with another letter, after the wait, since the first admission was lost too. That resident lodges, and 25 others get receipts. There is no seal, so all those receipts are lost. The control gives no new letter.

**Cause.** Recorders compare batches by `Cut.Spends`, which has the credential that a letter of the reserve stands for. `Box.giveUp` barred only the places of the town's own roll that the lost batch named, and no letter that was issued for one of its credentials since.

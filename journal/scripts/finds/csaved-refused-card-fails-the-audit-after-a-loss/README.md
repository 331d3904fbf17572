# After an accepted loss, a card that a desk had refused fails the town's audit

**Rank 1.** **Promise:** an honest town's seal passes both recounts, also after an accepted loss.

**Steps.** A desk scans a tray with two cards, and refuses one, whose resident has lodged. The town then loses the entries that cut her batch, goes on by `leave-out --accept-loss`, and gives that batch up. It seals, and `audit` says `invalid: the seal says that 1 vote on paper, but the log holds 2 such orders`. With `CASE=held` she stands behind the batch, and is still held at the close. The control scans only the other card.

**Cause.** The published registration has both cards. An audit has it take each card that is a member of no batch, and the town went by who had a saved lodgement at the time. Those were the same until a saved lodgement could be given up, or held again.

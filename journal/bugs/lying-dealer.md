# A dealer could make saved ballots uncountable

**How it showed.** The known issue *lying-dealer*. An office adopted the first deal that one holder's majority signed. If that holder locked false seeds for the other two and later vanished, 24 of 24 simulated voters had receipts and the office could never seal. Only `check` would have noticed.
Lodging made it worse, since the same seed now opens every deposit.

**Cause.** Only another holder can tell whether its lock holds the seed, and the office did not wait for one.

**Options.**

| Way | Why, or why not |
| --- | --- |
| A public proof that each lock holds the seed | One holder would still do. But the lock is AES under an X25519 secret, and the parts are hashed from the seed, so it needs another cipher and a new proof |
| Try one deal, and the next if it is refused | A dealer or a confirmer that stays silent costs a timeout |
| **Show every deal to the other holders at once** | Chosen. It costs one more round trip before opening, and at most 18 more questions |

The confirmations are in the office's log entry, and each replica checks them, so one lying replica cannot adopt a false deal either. They are not in the key set: a voter's device gains nothing from them, since a lying majority of the office can refuse to count anyway.

**Small federations.** Where there are two holders, the parent alone is the majority for records. The same rule would have let a lying parent confirm its own deal, so here both are needed. A single holder confirms nothing, and can always stall the count.

**Cost.** An office no longer opens with only one holder in reach. Holders are its witnesses too, so it could mostly save nothing then anyway.

**A wrong guess.** The first fix still took the old kind of entry, which has no confirmations, so that old logs would open. A follower could then offer one. That entry is now refused from manifest 5 on.

**Tests.** `simulation.TestBallotsAreCountedThoughTheDealerLies` has each holder lie and then vanish, and fails with the planted bug "a deal that needs no confirmation". See also `TestOneReplicaCannotAdoptAnUnconfirmedDeal`, `TestAnyTwoHoldersGiveTheKeysAndTheThirdConfirmsLater` and `record.TestADealNeedsMoreThanHalfOfTheHoldersHoweverFewTheyAre`.

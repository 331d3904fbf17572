# Two replaced keys can still sign a receipt

This is what [is left](replaced-keys-sign-a-seal.md) of *two-old-keys*, and it is still open.

**The attempt.** [This patch](cutoff-disowns-receipts.patch) holds receipts to the rule for seals: one that only replaced keys have signed counts only if the office's cutoff keeps it. A model built the readers' side, and not the root of all receipts that the cutoff would need. The marked test then passes, with the check that readers would call.

**Why it lost.** The patch's `TestATownCannotDisownATrueReceipt` fails. A town gives a true receipt, drops the ballot, replaces its keys, and makes a cutoff without that receipt. The voter's proof is then void, and so is any that a replica shows to the audit. A root would not help, since the town chooses what is under it.

**No cutoff can work.** In one vote an honest town replaces its keys, and their thief makes up a receipt. In another a lying town gives that same receipt, and then disowns it. The receipt, the amendments, the cutoff and the sealed log are the same in both. Today a reader blames the town in both, and with the patch in neither. The first is a false alarm that takes two thefts. The second loses a saved ballot without proof, and takes only the town and the officials who sign its amendments. So the first is the lesser harm.

**Paper totals and sets of keys.** These were only reasoned through. A cutoff could keep them, but would stop nobody. A reader gets them from a server, and one that lies adds its own key in force to a replaced one. Or the reader gets them from an archive, whose forger leaves the cutoff out.

**What was not built.** Somebody other than the town must date a receipt when it is given. A keeper office could sign each receipt's root, as it [stamps](../stamps.md) officials' documents. That changes every receipt and both recounts, and adds a round trip to each run unless it goes with the keepers' acknowledgement of the entry.

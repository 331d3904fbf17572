# Replacing an official

## The problem

A voting day was run from the manual of 0.8.0. A town had named two officials, and with one of them ill it could sign no order. A stolen key stayed good for the whole vote.

Officials' signatures are checked in some twenty places, most of which have only the manifest: relays, holders, voters' receipts, both recounts. So the list of keys cannot simply change. An order of last week must still open, and at every replica alike.

## Options, compared on paper

| Option | Against it |
| --- | --- |
| The manifest learns replacements, and each reader fetches them first | Every reader needs a fetch that can fail. A replica that judges an entry by what it has heard parts from its peers |
| Each document has a date, and a replacement has one too | A thief backdates |
| The parent's officials sign every replacement | They could take over a town, and then hold its orders and its returns |
| **A document carries the proof that its signers have had seats. The log of the office that takes it says whether they still do** | 175 bytes for each replacement, before base64, and two more signatures to check, in each document that a successor signs |

With the chosen one no reader's interface changed, and a vote without a replacement has the bytes that it had. An office signs, logs and sends nothing for it until somebody is replaced or a keeper is left out.

A signature names a seat and not a key. So the old key and the new one cannot be two voices, with no rule for it.

## Rivals

With three officials, two can replace the third while that one and a second replace the first. Both are well signed. The office's own log takes one, its majority signs the result, and other offices take only that.

The first plan put those replicas' signatures into each document as well, so that an office could learn of a replacement from the document. Then replicas' keys became replaceable too, and an order would have opened only for a reader who knew the right amendments. Documents now carry only officials' signatures. An office answers "not ready" to one whose board is ahead of its own, which also keeps out a successor who was never logged.

## An office of two

The one who stays signs, and two of the parent's officials back that. The successor may not be one of the parent's, or the parent could then replace the other seat with no outsider. The one who leaves does not count here, since that may be the thief. An office of three gets no backers: one turncoat and the parent would otherwise outvote two honest officials. The top office has the organiser.

## Leaving out a keeper

That order is taken by replicas that cannot start, from disks that may be older than the replacement. Their own log would let the old key through, in the one order that can lose ballots. They now ask their other keepers first, whom they need anyway. A planted bug that skips the question is caught by `TestAnOldKeyLeavesNoKeeperOutAfterARestore`.

At first the quickest keeper office decided. Where one operator has lost all its hosts, that can be the very keeper to be left out, which is nearest and empty. In the simulator the old key's order then took effect. Now that keeper's reply decides nothing, and the others have 2 s if any is silent.

## What remains

- An office that can commit nothing can replace nobody. One with two officials, one of them ill, that also needs a keeper left out must have that keeper rebuilt.
- An office that was off takes the old key until a neighbour's next round, at most 8 s after both run. To ask first at every start would make each order wait for other offices.
- A keeper that has just started answers from what it has replayed so far. If all that reply within 2 s are like that, an old key can leave out a keeper at an office that was restored too.
- Holders and parents must take an old key's extension if the town carried it out before the replacement. At first they took it from any replica, and a second reading showed that one liar could then hold a count up for a week. It now takes a majority of one office. A liar within a holder or parent can still put it in that one log, and a relay cannot tell when a reserve letter was issued.
- An audit sees that a replaced key signed, and not when. Sealed logs have no place for the replacement, and other offices' logs are not public.
- A server takes an amendment that a replaced official has signed, since it must be able to [check it alone](replacing-keys.md#holes-that-were-left-at-first).
- A correction or the next vote is a new manifest, from an entry that still names the old key. At first only the manual said to change it. Now a record beside the manifest makes `freeze` and `init` refuse it, unless each of them runs in a new folder.

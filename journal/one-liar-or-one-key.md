# The bugs that take one liar or a stolen key

After 0.11.0 a model went through these, with an attempt at each as time allowed. The rule for keeping a fix was that it may cost honest users no vote and no long wait. [collusion.md](collusion.md) has the earlier arguments.

| Bug | State | Why |
| --- | --- | --- |
| *false-closing* | [Fixed](bugs/false-closing.md) | |
| *accomplice-takes-the-token-first* | [Fixed](bugs/accomplice-takes-the-token-first.md) for a new vote | |
| *withdrawn-ballot-is-logged-again* | [Fixed](bugs/withdrawn-ballot-is-logged-again.md) for a new vote | |
| *reloaded-clerk-tab-gives-keys-away* | [Fixed](bugs/reloaded-clerk-tab-gave-keys-away.md) | |
| *check-goes-to-the-same-server*, *one-host-has-both-secrets* | [Fixed](bugs/only-a-note-kept-secrets-apart.md), unless waived | |
| *replaced-key-comes-back* | [Fixed in part](bugs/replaced-key-comes-back.md) | It remains if the last vote has neither an archive nor a running office |
| *town-keeps-its-codes*, *two-stand-ins* | Not attempted | The end of *false-closing* [leaves the first as it was](audited-closing.md#what-is-left-of-two-other-bugs), and narrows the second |
| *replaced-official-has-help* | [Two attempts failed](bugs/replaced-official-has-help.md) | One changes nothing. The other stops a town's desk and returns while its parent is down |
| *two-old-keys* | [An attempt failed](bugs/two-old-keys.md) | A lying town could disown true receipts |
| *leader-withholds-service* | [Two attempts failed](bugs/leader-withholds-service.md) | One delays 145 of 500 honest closes. The other lets one voter hold a town open |
| *letters-in-one-hand* | Not built | [The proposed fix cannot work](#a-stamp-on-a-spares-order) |
| *backups-show-lodgers* | Not built | [The proposed fix cannot work](#erasing-a-batchs-keys) |
| *two-offices-collude* | Not attempted | [A fix for one of its ways may exist](#a-key-for-two-of-four-holders) |
| *strangers-ballot-is-copied* | Not attempted again | [Its patch](bugs/strangers-ballot-is-copied.md) lacks a new offence in both recounts, and adds up to 175 ms to each run |
| *leaked-secrets-stay* | Not attempted | It takes a second set of keys in mid-vote, and a second sum with its own floor |
| *withheld-amendment* | Not attempted | Keys that expire change rosters and both recounts, and a device with a wrong clock could join no run |

The arguments below were made on paper, and nobody else has checked them.

## A stamp on a spare's order

The proposal was that a relay takes a spare letter only if a keeper has stamped the order that issued it. Two officials could then no longer issue letters in secret, to make up a batch around one voter.

But a [stamp](stamps.md) only dates a document. A keeper signs whatever root the town sends it, sees no document, and records nothing. `TestNoKeeperStampsADocumentAsOlderThanAReplacementThatItKnows` has every keeper stamp a root of zeros for a lying office. The town is part of this plot, so it would get a stamp for each secret order and log none.

A keeper that logged each order would let an audit find the secret ones afterwards. That would not stop the plot either. The same officials can issue the spares openly, in place of the letters of residents who never vote. And whoever collects unused letters needs no order at all.

## Erasing a batch's keys

The proposal was that the servers erase a batch's keys once it is mixed.

A batch has no keys of its own. A voter wraps her ballot before any batch is cut, under one lodging key of the town and one of its holders, which follow from the offices' secrets. One could give each hour or each place in the pool its own pair, and have the servers erase the used ones. But the bug is about backups. Those are made before the vote, and must be able to mix any batch, since an office that has lost all its machines is rebuilt from its backup while ballots with receipts wait in its pool. So a backup has every such key, and no erasure on a server reaches it. A backup without them would lose those ballots.

Erasure would help against a later theft of two servers' disks, if the secrets that give the keys were on no server. It would not change what two backups show.

## A key for two of four holders

With such a key, a town and one holder could no longer decrypt a ballot. It takes a new manifest, deal, opening and `recover`, in both recounts, which did not fit in the time. It would leave the other ways as they are. A town and one relay must be able to finish a run, and a town and one holder to mix a batch, so each pair still links tokens to voters. And any two sets of four among six recorders can share just two, so those two can still have two closings recorded.

# Bugs that take collusion or stolen keys, and stay open

Up to 0.9.0 these were filed as trust assumptions. They are now [known issues](../docs/known-issues.md#collusion-coercion-and-stolen-keys). A model wrote these arguments, on paper. None of the ways out on this page was built. [Another page](bugs/leads-of-liars.md) has those that were.

## No fix exists within this design

| Bug | Why |
| --- | --- |
| *two-offices-collude* | A town and any one holder must be able to count, since the others may be lost. Whatever opens a sum of ballots opens one. A town and one relay must likewise be able to finish a run, so together they know all that it takes |
| *backups-show-lodgers* | A voter who is alone leaves after one visit, so servers must mix for her later, even from backups. What mixes can link. And an office that says that she is alone looks just like one where she is |
| *many-colluders* | Nothing shows that a member of a batch is honest. More neighbours would raise the eight, but all but one of a batch always suffice |
| *letters-in-one-hand* | A code is all that tells a voter from anybody else, so its holder sends the very bytes that the voter would |
| *voter-can-prove-choice* | The device draws the ballot's random number, and the ballot is published as it was cast, so that its voter can check it. What convinces her convinces a buyer |
| *withheld-amendment* | A voter talks only to her office and the page's server. If neither tells her, she gets the very bytes of a vote without that amendment |
| *two-stand-ins* | [Any one backup must give the count](bugs/recover-acts-twice.md) |
| *leaked-secrets-stay*, for ballots that are cast | They are encrypted for good under a key of which the thief has one part |
| *replaced-key-comes-back* | With its records gone, `freeze` has the very files of a federation that replaced nobody. It has since been [told to ask the last vote](bugs/replaced-key-comes-back.md) |
| *one-matter-asked-twice* | Both totals must be exact and public, and no program can tell that two texts mean the same. To refuse all questions for overlapping classes would refuse an ordinary voting day |
| *reinstated-ballot-is-dropped* | This argument was wrong, and the bug is [fixed](bugs/reinstated-ballot-is-dropped.md). Only the office's log orders a ballot and a cancellation. A lying majority can publish the log of an honest office at which the ballot came first. Her device hears only the office, so it signs and gets the same bytes in both cases |
| *called-off-run-counts* | The followers get the same signed run whether or not the leader has told its voters that it is void, so they must log it in both cases. A device could keep an unconfirmed void to itself, but the ballot would count all the same |
| *relay-spoils-unblamed* | A relay must forget a run's key when it crashes. A liar sends just what one that has restarted, or is cut off, sends. To blame one is to blame the other |
| *move-to-a-holders-operator* | Take two federations that differ only in who runs the new host. Their manifests, directories and requests are the same. A request that named its operator would catch mistakes, but needs a manifest that records the others |

## A fix may exist, and was not tried

| Bug | What it would take |
| --- | --- |
| *false-closing* | Each holder would recount the town's whole sealed log, with every run and mix, before it records the closing. That is a new exchange, and puts three audits of the largest city before the total. There was no time to build it |
| *withheld-amendment*, for more than a few minutes | A majority of the relay's office could countersign its key with a short expiry. That changes rosters and both recounts, and a device with a wrong clock could join no run |
| *leaked-secrets-stay*, for later ballots | A second key set in mid-vote, with a second sum. Each sum would need its own floor |
| *leader-changes-a-dispatch* | The officials would sign an order's dispatch too, which changes its format |
| *strangers-ballot-is-copied* | To bind a ballot to its run takes a second round with every voter. That was wrong: [one round has since been tried](bugs/strangers-ballot-is-copied.md) |
| *two-old-keys* and *replaced-official-has-help* | Each is mended in part: [seals](bugs/replaced-keys-sign-a-seal.md), [amendments](bugs/replaced-official-amends-a-server.md), [orders](bugs/town-takes-a-replaced-officials-order.md) |

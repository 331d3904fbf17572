# What an archive cannot show of itself

Four known issues had one root: a set of files cannot prove that nothing is missing from it, or when a signature was made. Two are ended by asking somebody who knows. For the other two the audit now says exactly what it has not checked, and this entry has the arguments.

## A town's last notice

**Problem.** `secrets destroy` took the day of notices for over by the clock of the official's machine. It then looked for later notices only in the disks that it was given, and only if the archive noted how far it reached. With an archive of 0.9.0, or a keeper that was stopped early, a voter's notice could be lost for good.

| Option | Verdict |
| --- | --- |
| Keep guessing from the sizes of a keeper's encrypted entries | A keeper that was stopped has no such entry. It is kept for `--refuse-notices`, and now searches the whole copy if the archive notes no reach |
| The town logs the end of its notices, and a majority signs their number and hash | It takes a new entry, a new statement and a new check in both recounts. It would also stop somebody who forges an archive, but officials destroy by an archive that they made themselves |
| The replicas say in their status that notices have ended, and the download notes that (chosen) | No signed format changes. The note is written only if a leader and a majority of its term say so, with the number that the archive has |

A leader says so only once its office's time has passed the end and no entry of notices is under way, so its number is final. The number is in the note's name, so an archive that later loses its list fails too. The command now goes by no clock of its own for this.

**Cost.** An archive of an earlier release has no such note. Get it again from servers of this release, or give `--refuse-notices`. A town that the total leaves out as failed needs no note, since all its voters count as missing anyway.

## The date of an archive

**Problem.** An archive from before a recount passed, with the earlier result and no word of doubt.

No file can help: a recount can follow any certificate, so the bytes of an outdated archive are those of one that was once the latest. The audit now says as of which filing and certificate its result holds, and whether the district has confirmed that. If the district has more, the audit is incomplete.

We first meant to ask the district in every audit. But anybody can make an archive, and its manifest names the addresses that would be dialled. So the audit asks only if it is given a trusted `--manifest`, and otherwise says that it has not compared.

## How a shared box divides its paper voters

*shared-box-audited-as-a-sum* has no fix that keeps the roll's promise. To check that a hamlet's return has no more ballots than the hamlet had paper voters, an audit must learn how many of the keys that were registered for paper belong to the hamlet. The public roll does not say, because the keys that voted online are public too. [Merkle proofs were tried](bugs/archive-passed-with-an-older-total.md): in hamlets of 10 voters they named 98% of the other keys. What is left is a proof without knowledge over the towns' rolls. That was not tried.

The harm is small. The box's sum is still held to its log. A rule's areas are offices, and never places in a box, so no outcome goes by one place's figure. A false split only lets one town's officials report ballots that another town's voters did not return, and those officials can already misreport what the paper says. The audit now names these towns, and says that the split is their office's word.

## When a replaced official signed

*signature-has-no-date* stays open. No fix was built. These were weighed:

| Option | Why not |
| --- | --- |
| A place in the log | The lying office chooses it |
| Those who sign a replacement also sign the hashes of the old key's documents so far, and the audit fails any other | Orders are secret until the close, so the signers must ask every office that takes this board's documents. A stolen key must be replaceable while some of those are down. An honest town that was down then, with orders that were signed in time, publishes the same bytes as a liar that played dead and took them later. The audit would fail both, and an order in a sealed log cannot be signed again |
| The same, only for the documents that the officials' own office has taken | It is sound, since that office must be up to log the replacement, and could refuse one whose list is out of date. It leaves out every town that goes by its parent's officials, which is the case of the marked test. It needs a new format of successions in both recounts, and a published list |
| Each document carries the signed word of other offices that its signers were still seated | It ends the issue only if those offices overlap with the ones that a replacement must reach, so it needs a majority of the signers' keepers for every order. Today an order works while the signers' office is down and one keeper answers |

So while orders and replacements both work with offices down, an honest office can take a late signature without knowing, and no audit can blame a liar for the same. The audit now gives the text of each document that a replaced key has signed, so that the officials can say whether they know it.

**Tests.** `vault.TestSecretsStayUntilTheArchiveHasATownsLastNotice`, `vault.TestAKeepersSecretsStayIfTheArchiveDoesNotNoteItsReach`, `TestWrongClocksOfATownDoNotEndItsNotices`, `audit.TestAnArchiveThatWasPutBackDoesNotPass` and `audit.TestTheSplitOfASharedBoxIsMarkedAsTheOfficesWord`.

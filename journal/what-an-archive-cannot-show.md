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

*signature-has-no-date* was at first left open. These were weighed:

| Option | Why not |
| --- | --- |
| A place in the log | The lying office chooses it |
| Those who sign a replacement also sign the hashes of the old key's documents so far, and the audit fails any other | Orders are secret until the close, so the signers must ask every office that takes this board's documents. A stolen key must be replaceable while some of those are down. An honest town that was down then, with orders that were signed in time, publishes the same bytes as a liar that played dead and took them later. The audit would fail both, and an order in a sealed log cannot be signed again |
| The same, only for the documents that the officials' own office has taken | It is sound, since that office must be up to log the replacement, and could refuse one whose list is out of date. It leaves out every town that goes by its parent's officials, which is the case of the marked test. It needs a new format of successions in both recounts, and a published list |
| Each document carries the signed word of other offices that its signers were still seated | It ends the issue only if those offices overlap with the ones that a replacement must reach, so it needs a majority of the signers' keepers for every order. Today an order works while the signers' office is down and one keeper answers |

So while orders and replacements both work with offices down, an honest office can take a late signature without knowing, and no audit can blame a liar for the same. The audit now gives the text of each document that a replaced key has signed, so that the officials can say whether they know it.

**Tests.** `vault.TestSecretsStayUntilTheArchiveHasATownsLastNotice`, `vault.TestAKeepersSecretsStayIfTheArchiveDoesNotNoteItsReach`, `TestWrongClocksOfATownDoNotEndItsNotices`, `audit.TestAnArchiveThatWasPutBackDoesNotPass` and `audit.TestTheSplitOfASharedBoxIsMarkedAsTheOfficesWord`.

## The check by a model that had not written the arguments

**The date of an archive** is a limit. The argument holds, since the outdated files are byte for byte those that were once the latest.

**The note of a town's last notice** is unsigned, and that is enough. Only a majority of that town can have it written, and they could as well keep a notice back. A notice that a leader has collected just before the end is not logged after it, since the entry names only the questions that still take notices.

**A shared box's split is not shown to be a limit.** The Merkle proofs named other keys because the leaves were plain hashes of keys that are public. That needs no proof without knowledge. Each town could hand in a tree whose leaves are the hash of a key and a secret random value. The office would then publish that value and the path for each paper voter. The hashes along a path say nothing, since nobody can guess the other values. An audit would learn the town of each paper voter's key and of no other, and each town's number of paper voters is public already. This changes the rolls that towns hand in, the manifest and both recounts, and was not built. It was [fixed later](shared-box-split.md), in another way.

**A late signature can be found, so that is no limit either.** The last option above does not need a majority of the signers' keepers. It is enough that one keeper office of the office that takes the document signs for it, and that office can log nothing without one anyway. Call this a *stamp*: a majority of a keeper office sign the hash of the signed document, and the number of replacements that they know of. The audit fails a document of a replaced key unless it has a stamp from before that replacement. An honest town that was down at the replacement has its stamps from before. A liar gets none once `replace-official` has reached its keepers, unless a keeper office lies too. The hash covers the signatures, so a keeper cannot guess from it whose credential is cancelled.

A first patch built this for orders alone. [The entry on stamps](stamps.md) has the whole fix.

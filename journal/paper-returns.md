# Paper returns

## The problem

A canton's voting day was run from the manual of 0.8.0. Every online ballot was counted rightly, and the record covered 1,337 of 14,021 voters. Quorum and double majority went to a spreadsheet.

A paper count differs from a seal in three ways. It is the word of people, and not a function of a log. It is corrected, often on the same night. And it exists whether or not the town's servers do.

## What rolls up

These were compared on paper.

| Option | Against it |
| --- | --- |
| A second write-once slot for each child | No recount |
| Sums with revisions: each parent keeps the highest of each child | A return that passes by a dead province is in the sum twice once that province is back. A host and its guest in two offices cannot be matched. An office's majority can make up figures |
| The returns themselves, each signed by its town's majority | Nothing names an office's whole list, so a reader must fetch it from a majority, and a certificate cannot say which returns it means |
| **The returns themselves, with a proof that they are in a total which the sender's majority signed** | The district holds them all: about 0.5 kB and two signatures for each town and question |

The chosen state is a set, and every sum takes each town's highest revision from it. So "exactly once" needs no protocol. Order, repeats and the way that a return took cannot matter, and a restarted office simply sends everything again.
Two different returns of one revision can come about when one is handed to the town and one above it. Letting the lower hash win would be as independent of order, but it would pick a count by chance. Neither counts.

Replicas sign a total 20 ms after an entry, so they can be at different sizes. Each also signs any earlier size that a peer asks for. Without that a steady flow could keep them from ever agreeing.

The first plan acknowledged a return once the parent had it, as for seals. A parent that takes a seal and dies can be recorded as failed, but then its towns' paper would be stuck in it. So an acknowledgement says "the district has it", and until then each office goes on sending, after four silent rounds also to the next office up.
Every replica sends to every replica. The seals' three disjoint paths save links at the close, but need followers that pass things on, and paper is in no hurry.

## The floor

Italy's referendum of 2026 had 13 towns with fewer than 30 ballots, one of them with 7. Hiding their rows would not do, since the parent's sum less the others gives them back. So their figures must never reach a server. The small town signs only how many ballots it has and who counts them, and every published sum is then a sum of counts at or above the floor.

That leaves subtraction between revisions: 100 ballots alone, and then 107 with a neighbour. It is refused, against every earlier revision. A rule that fixed the guests for good was simpler, but made a misnamed guest incorrigible.

A question of one town, with three paper ballots, has no neighbour. A flag to publish them anyway would soon be everybody's habit, and never counting them could leave a vote without an outcome. They stay unopened, and the district takes their count only if all else is in and the outcome hangs on it.

## The certificate

At first a later recount made the result provisional again. Then any two officials of one village could take the status from a national result. A certificate now names a prefix of the district's book, and stands until the next.

## What was tried

600 storms of the simulator, half of them with twins and a restored or wiped office, handed recounts to towns and to offices above them. Each ended with the right sum, and no total of one size ever changed.
Of 61 ways of saving a sheet, 46 gave the same rows and 15 were refused with their cause. None was misread. Only `7E+00` had the right content, and it stays refused, since a spreadsheet rounds such figures.

## What the real data showed

All 7,895 Italian towns are entered from one sheet in `canvass.TestItalysTownsGiveTheMinistrysProvinces`, with officials' signatures, and with books in memory. As published, the sheet is refused for exactly 16 rows: the 13 small towns, Sassari, whose counts add up to 57,523 of 0 ballots, and two towns with more ballots than electors.
Those two need no larger electorate, which would change a quorum. A reserve covers them. After that 108 provinces equal the ministry's in all seven figures, and the two whose file was stale differ.

## What a second voting day found

A canton of five towns, three classes and six questions was run from the manual on 21 processes, by somebody who had written none of the code. Every figure matched a tally kept beside it. The clerks' mistakes and a reading of the code found these.

**A return that passed by a running office.** With `--via`, a town of 205 voters, 40 of them on paper, returned 200 ballots beside 25 online. That was certified, and both recounts passed. Now `return` and `certify` ask the town's office, and both recounts fail such a result.
They check only what the result rests on, so a recount mends it. They leave out a town that was recorded as failed, which may rightly have gone on by hand, and let those vote again whose online ballots are lost.

**Returns that were stuck in a dead office.** Officials who pass it by number theirs from what the district has. Two stuck ones then outranked the later word.

| Option | Against it |
| --- | --- |
| The return handed to the higher office wins | It picks the older one if the town is back while the district is down |
| Each return names the hashes that it supersedes | A new format, for what a number can say |
| **A return stands only if its number is above that of the town's other returns** | Numbers skip, and officials must say again which figures hold |

Two rows of returns that start at the same number have more returns than the highest number among them. So none stands until one is made that knows of all.

**A town that stated its whole box.** `list paper` printed only the sum of a shared box, and the manual sent clerks there for `--registered`. Without `paper_closes`, that sum made the count complete, and it could be certified without the hamlet's ballots. Until each town of a box has returned, only ballots now account for residents, and the list gives each poll book's number.
The office still cannot check the split (*shared-box-checked-as-a-sum*). That would take each key's place on the published roll, which would show who of a hamlet has voted.

**A late envelope.** Refusing every recount that differs by less than a floor would make a miscount of one ballot incorrigible, and most recounts are such. Only officials know whether a ballot has a name. So the command makes them say that it has none, and a late envelope goes among the contested ballots.
If a board then admits it, two exact counts differ by its choice (*recount-shows-a-ballot*). Withdrawing the first would not help, since anybody may have read it.

**An archive that had lost `paper`** passed as one without returns. An empty book now has a file too. Nobody signs it: that would cost every idle office a signature for each reader, and a forger could keep one from before the first return. An old copy of `paper` [passes only without the later pages](bugs/archive-passed-with-an-older-total.md), as the earlier result that it was.

**A withdrawn vote took returns**, although its paper ballots stay good for the correction. A town now refuses them by its log. An office above hears of a withdrawal only through seals, so it takes no return before its own total.

**A district that restarts alone** serves its seal and no returns (*lone-office-serves-no-returns*). Letting such replicas sign and serve what they have applied is one line. With it, a district that is restored from a backup serves a superseded return as the latest, and `TestARestoredDistrictServesNoSupersededReturn` fails. Only the keepers can tell the two cases apart.

A vote with no paper at all stays `binding` without a certificate. That field is in released results, and its seal is the whole count. Only `certified` says that no town can change it any more.

## Four of those again

The reasons given above for leaving two of these open were partly wrong.

**The split of a shared box** need not be published to be checked. `init` is given each town's roll, and threw that knowledge away as it joined them. Replicas now keep a byte for each key in a file that they never serve, and count registrations by town. The status gives those counts only once the paper polls have closed, since each step of one would show a credential's town.

| Option | Against it |
| --- | --- |
| Each registration names its town | Only the desk's word, and a new format for three orders and for paper keys |
| `return` counts from the poll books | The office would still take a false split from any other program |
| A Merkle proof into the town's own roll | Its siblings name other keys of the hamlet |
| **The office knows each key's town** | An auditor still sees only the sum |

**The lone district** cannot know that its book is the latest, but all in it has counted. So it signs and serves it under another name, `paper-so-far`. The results take that only if it is longer than what they have, and mark it as they mark a district that has fallen silent. Certificates, returns and audits never use it.

**The late orders in an archive** had one replica's signature. A round of signatures at the office had been ruled out for its cost. None is needed: equal lists give equal bodies, so the reader puts the replicas' signatures into one statement. A list without a majority is now unknown, where it was counted with a note. A forger can still put in an older list of a majority, and the audit then fails if the town has made its return.

The fourth was [a correction's missed cancellations](corrections.md#what-we-first-got-wrong).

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

What remains: officials who pass by a dead office number their return from what the district has. If that office held two later ones that it never passed on, and comes back, the last of those stands. All are listed, and another recount mends it.

## What the real data showed

All 7,895 Italian towns are entered from one sheet in `canvass.TestItalysTownsGiveTheMinistrysProvinces`, with books in memory. As published, the sheet is refused for exactly 16 rows: the 13 small towns, Sassari, whose counts add up to 57,523 of 0 ballots, and two towns with more ballots than electors.
Those two need no larger electorate, which would change a quorum. A reserve covers them. After that 108 provinces equal the ministry's in all seven figures, and the two whose file was stale differ.

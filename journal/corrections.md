# A correction keeps the cancellations

## The problem

[A roll serves one manifest](bugs/corrections-past-the-record.md), so a correction draws new codes from a list of residents. Nothing tied that list to the first vote's orders. Two marked tests showed it: a dead resident got a new letter (*correction-forgets-orders*), and a village that moved to another box kept its spent roll (*moved-village-keeps-its-roll*).

## What each part does by itself

| Part | Without it |
| --- | --- |
| The manifest lists each roll of a shared box, at 32 bytes a place | Only the organiser and the old box know a village's roll |
| A withdrawal in the old log | A desk hands out paper after the list was taken, [as happened](bugs/correction-list-goes-stale.md) |
| `roll import --corrects` | The dead and paper voters get letters |
| A roll names those that it follows, and `freeze --replaces` wants every old roll followed | One town skips the import's options |
| `.served` has the questions | The organiser skips `--replaces` |
| `init` asks its own record whether it set up the old vote | The organiser alone can say that a town had no orders |
| `left-out.csv` | A second correction, from the same stale list, brings the dead back |

## Options

**How a paper voter starts cancelled.** Signing each order again leaves a good letter between the start and the order. Leaving the voter off the roll shrinks the electorate, and so the quorum, and the seal no longer says that paper could change the outcome. A list of cancelled places in the manifest would grow by megabytes for a city. We put a key on the roll that has 16 fixed bytes, so that nobody has its secret. The roll's root covers it, it survives the joining of rolls, and the manifest needs four bytes an office.

**Whether the old paper ballot counts.** The earlier steps voided it, because the list could be stale. The list is now final, and its residents get no code. So either answer is safe against a second vote online, and the step that can be forgotten is gone.

**What a withdrawn office does at the close.** If it never sealed, two officials of a town could throw away saved ballots. If it sealed at once, its partial count would be public while the correction is voted on. It seals at its usual time, if it still runs, and takes all who had not voted as uncounted. Two officials could already cancel every credential one by one, so the withdrawal is that, in one entry: no rule of runs or pools had to change.

**Asking the desks' `.sent` files** would have passed the marked test as it stood, since its list lay beside one. It misses every other desk, so we replaced the test with one that tries to skip each step.

## What we first got wrong

We planned no way past a silent office. But the commonest correction comes before any replica has run, and one burnt office would block the whole federation's. Hence `--without-orders`, which the organiser and the office must both give.

`init` first took a shared box if any one of its rolls followed the old vote. On real processes, a village that had imported afresh then passed on the organiser's word alone. Each roll must now follow.

Matching by id alone fails when a spreadsheet drops leading zeros: the dead resident is then a new one. The import matches id and name, and refuses a list in which either has moved.

A cancelled resident whose id and name had both changed was taken for a new one, and so was one who had turned up in another office's list. We called that impossible to mend, since such a list has the bytes of one with a death and a newcomer. But the import need not guess: a correction is about a frozen electorate, so it now refuses anybody whom the earlier poll book lacks, unless officials list that id. One rule covers both cases. Refusing a list only if a cancelled resident is gone from it would have missed the second.

`--without-orders` was believed although the old replica's log lay in the next directory. `init` now records where it makes replicas, and looks there. We thought of demanding the unused directories as proof, but an office that copies them to its hosts always has unused ones.

## What is left

That was since mended or proven: see [the option](bugs/without-orders-was-believed.md), [the other ways past a correction](bugs/corrections-that-nothing-insisted-on.md) and [the results](bugs/upper-results-hid-a-withdrawal.md).

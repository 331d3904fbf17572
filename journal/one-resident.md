# Knowing one resident in two lists, or in two spellings

## An id that is written in two ways

**Problem.** `roll check` compared ids byte for byte. A resident who stood as `0012345` and as `12345` got two letters. `admit`, `elsewhere.csv` and corrections each had a looser comparison of their own.

| Option | Why it was or was not chosen |
| --- | --- |
| One canonical id, and the id alone decides | Registers do give `007` and `7`, or `1-12` and `11-2`, to two people. Their lists would be refused |
| Drop every zero and separator | It makes 105 and 150 one id, and a large register has namesakes |
| Drop separators, and then leading zeros | It misses `12-007` against `12/7` |
| Drop the leading zeros of each group of digits | It misses `756.0123.4567.89` against `7560123456789` |
| Both of the last two forms, and the names must agree | Chosen, as `Person.Is`. Most ids have only one form |

The first version also took `M0-10` and `M1-0` for one id, which refused a test's sound list of namesakes. So digits are regrouped only if the two ids have different separators.

The ids stay as they were written in the poll books and in the fingerprint of a list, so old ones still match. Looking a resident up by id stays exact too. A miss there is a refusal that names the cause, while a wrong hit would cancel somebody else's letter.

**Cost.** On a list of a million rows in 100 towns, with four cores of a shared machine and one run each, `roll check` went from 2.2 s to 4.8 s, and one town's `roll import` from 7.0 s to 14.5 s. A first version took 22 s, since it hashed both spellings of names that have only one. `elsewhere.csv` went from 27 to 43 bytes a row, for ids with two forms.

## A resident whom another town has left out

`admit --new` refuses her at the new town, and the advice was to delete a row of `elsewhere.csv`. The plan was a new signed release from the old town. But two orders that exist do the same: the old town admits her with `admit --new`, and cancels that letter as `moved`. Both are signed and logged, and the move serves once. It costs one spare letter.

An [earlier attempt](bugs/left-out-resident-could-not-be-admitted.md) failed because the old town might have left her out for having moved already. `left-out.csv` now says so, and the old town's `admit --new` then refuses. It takes her if the town that she was moving to never admitted her, since otherwise no town could.

## Towns with separate lists

*newcomer-has-another-letter* cannot be ended by any program at one town. If A and B each import their own list, A's files are the same whether or not B has the resident, so a true newcomer and B's resident give `admit --new` the same input.

Towns can now exchange the missing input. Each import writes `enrolled.csv`, and `roll compare` reports whoever is on two rolls, and makes `admit --new` refuse the others' residents. It cannot be made a default:

- The organiser has only keys. Putting check values into the public rolls would let anybody who knows an id and a name find that person's town.
- Towns that number their residents independently have no common id. Names alone would refuse every namesake.

So the issue remains where towns do not compare or have no common id, for a resident whom another town has admitted since its import, and for an id that officials list in a correction's `--newcomers` although another town has cancelled it. Each such letter takes an official's word, and the public log shows every admission.

**Tests.** `residents.TestAListHasAResidentOnceHoweverHerIDIsWritten`, `residents.TestNoGuardPassesAResidentWhoseIDIsWrittenOtherwise`, `TestAResidentWhomAnotherTownLeftOutIsAdmitted` on real processes, and `TestTownsWithSeparateListsFindAResidentOfBoth`.

## A check by a model that had not written the change

| Fault | Fix |
| --- | --- |
| A resident moves, the register then lists her at the new town under the same id, and the vote is corrected. The old town's import put her neither in `left-out.csv` nor in `elsewhere.csv`, so its `admit --new` gave her a second letter. The first test had missed this by giving its mover a new id | Her line is read as that of any resident of another town |
| A list had `756.1234.5678.97, Anna Maria Keller` at another town. `admit --new` took `7561234567897, Anna Keller`, since a regrouped id matched only with a hash of the whole name | `elsewhere.csv` has no names. It holds just what `sameID` compares |
| A correction refused a list that had a cancelled resident at another town, but passed it if her id had lost its zeros there | Another town's line is matched by `Person.Is` |
| `12,345.00`, `12.345,00`, `12345.000000` and `1.2345678E7` passed for other ids than the plain number | `wholeNumber` |
| A check value has 40 bits. Among 22 million people, `roll compare` would by chance have named some 200 pairs, and told officials to take one of each off a list | Its values have 64 bits. It also tells officials to ask first, since towns that number their own residents can give two namesakes one id |

Each but the last has a test that failed before its fix, and the first failed on real processes too.

Dropping the names from `elsewhere.csv` also removed most of the import's new cost. These are seconds for a million rows in 100 towns, one run each on four cores that were busy with other work:

| | 0.10.0 | Before this check | After |
| --- | --- | --- | --- |
| `roll import`, ids such as `00012345` | 6.0 | 11.5 | 7.2 |
| `roll import`, ids such as `756.0123.4567.89` | 9.1 | 18.0 | 13.0 |
| `roll check`, the first kind | 2.3 | 3.7 | 4.0 |
| `roll check`, the second kind | 3.5 | 6.5 | 7.6 |

`roll check` needs its second sort, since a list's fingerprint is in the order of the ids as they are written.

A `left-out.csv` of 0.10.0 does not say who had moved, and on real processes the old town admitted such a resident again. Refusing everybody in such a file would leave no way in for one who was wrongly cancelled as dead. The changelog tells clerks to ask.

### The limit

A model that had not written the argument under "Towns with separate lists" has checked it, and *newcomer-has-another-letter* is now a limit in guarantees.md. It looked for a fix in two ways:

- **Refuse `admit --new` until the town has compared its roll with every other.** Without common ids the comparison finds nothing, so the refusal would protect nobody there. An override would only repeat the word that two officials already sign.
- **Keep one register of admissions for the federation.** A newcomer is on no list, so her id is whatever each town's clerk types. Only a federation with one id for each person would gain, and its towns could admit nobody while that register was cut off.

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

# Declaring what a vote follows or corrects

**Problem.** A correction must keep the cancellations and paper ballots of the vote that it replaces. Up to 0.10.0 the programs guessed whether a manifest was one: from a question's id or text, from closing times, from shared addresses, and by asking the towns of every manifest whose copy lay beside the organiser's key. The poll book guessed in the same way which question was which. Two faults had no fix under that design:

- A postponed correction in other words passed for the next vote, so the dead and paper voters got letters.
- A question that got new words and another's id gave a resident its ballot twice.

## The rule

A manifest lists the vote that it follows, or all that it corrects, and the fate of each of their questions. A record of the organiser or an office refuses a manifest that passes over its last vote. A poll book names each ballot that a resident has had by its manifest and its id there, and the new manifest says which question repeats that.

| Choice | Other options, and why they lost |
| --- | --- |
| A correction lists **every** vote before it | The first draft listed only the last, and each import translated the poll book by one step. That fails for a town which missed a correction, and for a question that one correction drops and the next brings back |
| The plan's table is named after the earlier vote's fingerprint | A plain table `[earlier]`, or a field `repeats` in each question, stays in the plan. A swap of two ids would then be declared again by the second correction, falsely |
| An unchanged question needs no line, nor does a single reworded one that keeps its id when none is added or dropped | A line for each would break the most common correction, a misprint, and a federation can have hundreds of local questions. In these two cases only one pairing exists. `freeze` prints and signs each fate in any case |
| `--follows` takes a question for finished if its district has sealed it and no town has withdrawn it | Demanding a certificate would bar a next vote that is frozen early. Taking the option alone for the statement would let a withdrawn vote pass with one slip. So any other question needs a line in the plan |
| A record that has missed the named vote accepts the manifest | An office need not take part in every vote |
| `init --unrelated`, off by default | A town may renew the secrets of a local vote for a federal one. Its refusal would come after the freeze, and cost every town a new roll. Comparing the top offices' ids would have been one more guess |

## What stays

- **The records of rolls and secrets.** No manifest can show that a roll has served another.
- **`replicas.served`.** It checks an office's word that it never ran, which no declaration replaces. Without it the last part of `TestAFalseWithoutOrdersGivesTheDeadNoLetter` has no guard.
- **Two readings by id and text, for corrections of version 5 only:** `clerk.owedUnderVersion5` and `vault.putsAgain`. Such a vote may be running during the upgrade.

## Costs and limits

- The next vote needs `--follows`. With the old replicas stopped, a finished vote and a withdrawn one look the same, so no default is safe.
- Each earlier question adds 9 bytes and its two ids to the manifest, and to each voter's part of it.
- An organiser who signs a false fate is believed. So is a "first" vote if the organiser's record and all the offices' are lost.
- A correction of version 5 does not say what it dropped. A question that it dropped, and that a later correction brings back, counts as new.
- If a town's poll book names a vote whose questions the manifest does not list, its paper voters get no further ballot. That takes a town which missed a correction of version 5.

**Tests.** `TestACorrectionDoesNotPassForANewVote` on real processes, `correction.TestARewordedAndRenumberedQuestionGivesNoSecondBallot`, and those in `setup/lineage_test.go`.

## A check by a model that had not written the change

It ran a vote under 0.10.0 on real processes, corrected it with each release in turn, and corrected that again with swapped ids, new words and a new question. Each paper voter was owed exactly the ballots that she had not had.

| Fault | Fix |
| --- | --- |
| If the next vote was frozen early and the one before it was then corrected, the record took that correction for the last vote. It refused a third vote that followed the second, and took one that passed over it | A correction stands in the record right after the vote that it corrects |
| `freeze` signed a next vote that needed the addresses of one that was still open, and a test's demand for that refusal had been dropped | `Sequel.CheckServersFree`. It reads only the manifest that `--follows` names, and guesses nothing |
| No test had a seal that says it was withdrawn | `TestOnlyASealedQuestionThatNobodyWithdrewIsCounted` has one |

**The single reworded question** is still a default, and it can be wrong: a plan may put a different question under the old id. It stays for three reasons. It never gives a second ballot, `freeze` prints it, and without it the released guide's correction of a misprint would be refused. guarantees.md says what it costs when it is wrong.

**What could not be deleted.** Asking the towns in `correction.Counted` looks redundant, since a seal says whether it was withdrawn. But a town that was declared failed has no seal in the total, and only its status shows its withdrawal. The other remaining guesses serve only corrections of version 5.

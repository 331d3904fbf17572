# After a correction, a mover who was cancelled by mistake can get no ballot at all

**Rank 2.** It takes one slip. The fix of `ops-correction-forgets-a-movers-paper-ballot` brought it.

**Promise.** J16 (she "gets the others by `cancel --cause paper`"), and guides/desk.md: "A resident who was wrongly left off the list counts as a newcomer too".

**Steps.** Anna has a paper ballot on `rail` at A, and moves to B, which cancels her as `other` by mistake. The vote is corrected. She has not voted on `road`. B refuses `admit --new`, and says to have A give `cancel --cause moved`. A has no row for her, and refuses `admit --new`, since B's list has her id: it says to have B give `cancel --cause moved`. `--never-moved` and `reinstate` fail at both. In the control she does not move, and gets her ballot on `road` by the documented steps.

**Cause.** `fateOf` in `correction/fates.go` leaves her off A's roll (`endsInLoss`), and has her as `PaperElsewhere` at B. `checkLeftOut` takes that to mean that the other office has her on its roll.

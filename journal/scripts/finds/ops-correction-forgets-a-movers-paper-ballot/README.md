# A correction forgets the paper ballot of a mover whom her new town had cancelled, so she votes twice (rank 1)

**Promise.** D1 (nobody counts twice, online and on paper, even through reinstatements and moves), J16 and J20; B2.

**Steps.** No fault is needed.
1. A's desk accepts Anna's card for `rail`. Her ballot is in A's box.
2. She moves to B, with no vote on `rail`. B cancels her by mistake, with the cause `other`.
3. The vote is withdrawn and corrected. `rail` is repeated, so its paper ballots stay good.
4. She is on no roll, and `reinstate` has no row to act on. B gives `admit --new`, as guides/desk.md says for "a resident who was wrongly left off the list". It succeeds with no warning, and her online ballot on `rail` is saved. `cancel --cause paper` would give her a second paper ballot likewise.

**Cause.** `tracer.fateOf` (correction/fates.go) drops `OnPaper` at A if `endsInLoss`, and at B returns plain `LeftOut` before it looks at her departure. So no file of either town says that she has had paper: her row in `left-out.csv` has an empty `why`, and `checkLeftOut` (clerk/newcomers.go) refuses only `PaperElsewhere` and `MovedAway`. A resident who has not moved stays on the roll as a paper key, marked `cancelled:other`, and so gets only what she is owed.

**Fix to try.** Keep her on A's roll in the same way (`Ballots.Ended` from the last stay), and as `PaperElsewhere` at B.

**Control.** Without the move, the same `admit --new` is refused. Shown 2 of 2 times, and in 2 of 8 random walks with several corrections, one of them for a paper key that moved in a corrected vote.

`walk.py` is that random walk (`SEED=13 VOTES=4 NP=20`, run like `repro.py`).

# The last leads of 0.10.0

**Found by** two models that had not written the code. They ran the leads on the officials' tools on processes, and only read those on the embargo, the appeal, the zeros and the installer. Here each was reproduced by the test named, which failed before any fix. Only that of `withdraw` runs the program. The others are simulations and unit tests.

## Fixed

| Fault and cause | Fix | Test | Cost |
| --- | --- | --- | --- |
| A town that could not seal stopped saying that it had closed. If an office above then restarted, an extended town kept its count back | Each office repeats its report every 5 s until it has its seal | `TestATownThatCannotSealHoldsNoLaterCountBack` | Those messages |
| `results` said that there is no notice, while a failed town had one. Only counted towns are asked, since all voters of the others are missing anyway | It says which offices it speaks of. So does `audit`, whose new line has no test | `TestAResultSaysThatItLacksTheNoticesOfAFailedTown` | The monitor's number still includes such a town |
| `secrets destroy` demanded the archive of a correction that would never exist | The refusal names `--abandon`, which already worked | `TestSecretsStayWhileAnyCountCouldNeedThem` | None |
| The monitor did not read the withdrawal that a closed town reports | It shows a warning | `TestAWithdrawalShowsAfterTheClose` | None |
| It asked for `certify` only once there was a return | It asks once the district has sealed and no paper is owed | `TestAVoteWithoutPaperIsToBeCertified` | It also asks if a withdrawal at some towns has voided the result |
| It mentioned `declare-failed` for a town that only lacks relays | It does so only for one that takes no ballots | `TestATownThatOnlyLacksRelaysIsNotTakenForLost` | None |
| `install.sh` said "kept" of a new disk with only `lost+found` | It fails, and says to mount the disk one level up, since no rename can fill a mount point | `TestTheInstallerDoesNotTakeANewDiskForAReplica` | The host's other new replicas wait for that |
| `withdraw` said to run it again after every town had refused | It tells a refusal from silence | `TestARefusedWithdrawalIsNotToBeRepeated` | None |

That `list not-served` omits those who got paper after the close is meant, and the reference already says that it lacks whoever has changed to paper. Nothing was run for it.

## Reproduced, and open

No fix was tried for these. None seemed small enough for the last hour before the release.

- *forgotten-appeal-delays-a-failure*: `TestAnAppealEndsThoughItsTownHasRestartedAndIsGone`. A restart alone does no harm, since the town answers the parent's enquiry. Nor does its death alone, after the close. `TestAnAppealEndsOnceItsTownHasClosed` shows both, and always passed. With both faults the failure is recorded only after the order's time. A fix needs the intent in the town's own log, or a new question from those who logged it.
- *killed-rebuild-or-relock*: `TestAKilledRebuildCanBeRepeated` and `TestARepeatedRelockErasesWhatAKilledOneLeft` lay out what a kill leaves. To repeat a rebuild, the program would have to write over a directory that is not empty, which it never does. After the rename of `relock`, the old bytes have no name by which a second run could reach them.

## Not tried

- A punctual voter who was being asked for a date got no beats, and found the lane closed. It was seen once, on a starved machine.
- A leader whose clock gains 30% refused a latecomer 60 ms early.
- An office that a correction drops can destroy its secrets only by `--abandon`.
- After one question is withdrawn, `freeze` demands that replicas stop which another question needs.
- `init --without-orders` needs the old vote running, which the guide stops first.

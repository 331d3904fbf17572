# Five more faults of corrections, and one of returns

**Found by** a model that had not written the code, on separate processes, in trying to break the fixes before.

| How it showed | Cause and fix | Test, which fails without the fix |
| --- | --- | --- |
| A move within a shared box gave a paper voter a second vote. Our last fix had caused that | Questions of the box that were not put to her village were not named as used. Now they are | `clerk.TestAMoverWithPaperInBothTownsGetsTheNewOnesOtherQuestion` |
| A merger left off the roll a resident who had moved between its towns | The row that she had left beat the one that admitted her. It now counts only if there is no other | `correction.TestAMergerKeepsAMoverBetweenItsTowns` |
| A correction dropped a question that she had had, and her later move was refused | Any unnamed id might have been that question's. The poll book now has its district | `clerk.TestAPaperKeyGetsOnlyWhatItIsOwed` |
| A question that had closed stayed in the plan, got a second and empty total, and let the secrets go | `freeze` refuses such a correction | `TestACorrectionGivesTheDeadNoLetter` |
| A withdrawal in one province barred a return from another that was dark. Our last fix had caused that | The command now looks at that province's seal, which the district has | `canvass.TestAWithdrawalInAnotherProvinceBarsNoReturn` |

**Not fixed.** A paper voter who has moved to a town that is lost for good gets no ballot that it can have given her. Only its log knew, and the other guess counts her twice. The import now refuses her until officials list her, and then names those questions.

**Cost.** One more request for a return that passes by its office after a withdrawal.

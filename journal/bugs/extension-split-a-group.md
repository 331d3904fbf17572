# Extensions split a group, and left wrong deadlines

**Found by** a model that had not written the code, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Officials extended only an initiative. The counts of its counter-proposal and tie-break came out meanwhile, and the other text was adopted | `extend` knew nothing of groups | It extends all three | `TestAnExtensionTakesAWholeGroupAlong` |
| After an online extension until 21:00, a town's results gave 20:00 for paper, and the district's 21:12 online | The first went only by the close of the paper polls, and the second by the closing time | Both give the voters' deadline | `results.TestAnOnlineExtensionMovesEveryDeadlineThatItPasses` |
| The monitor advised `certify` for a void vote | It sees no choices, so it cannot tell whether a withdrawal matters | After a withdrawal it says what depends on the result | `monitor.TestNoCertificateIsUrgedAfterAWithdrawal` |

**Cost.** None. An office still takes an order for one question of a group from another program, since 0.11.0 may have logged such orders.

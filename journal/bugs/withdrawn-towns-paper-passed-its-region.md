# A withdrawn town's paper counted through its region

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town withdrew while it was cut off from its region, and then died. The district's seal named it as withdrawn, and the region's did not. The region took its paper count, and a void vote was certified as carried. Both recounts passed.

**Cause.** A return was held against the withdrawals only at the office to which it was handed.

**Fix.** `return --via` asks the district's seal too. No certificate is made, and both recounts fail, while a count stands of a town that the district's seal names.

**Cost.** Such a `return` waits up to 5 s for the district's seal.

**What is left.** If the district has no seal yet, the region still takes the count, and the provisional result shows it until a recount replaces it.

**Test.** `TestTheAuditOfPaperFindsAWithdrawnTownsCountThatItsProvinceTook`.

## In a vote that 0.11.0 began

**Cause.** An old log must replay to its old seal, so under manifest 6 a seal named withdrawn towns only if its own log had a declaration by the new release. A district whose region had recorded the failure had none.

**Fix.** Every entry that fills a slot now ends with the byte that only declarations had. So a seal names those towns unless 0.11.0 has filled all its slots. If it has, the seal is final, but the logs above still have the town's report. `return` and `certify` then ask for those, and refuse that town's count. A count that stands is taken back by a recount of no ballots.

**Cost.** One byte in each such entry. Under manifest 5 or 6, a return of a silent town waits up to 5 s for each 32 silent offices above.

**What is left.** Where 0.11.0 has sealed the total, the result shows that town as failed, and not as withdrawn. A count that 0.11.0 has taken shows in the provisional result until its recount, a certificate that is already filed stands, and neither recount can know of the withdrawal. These cases were tested in packages, and not on real processes.

**Tests.** `rollup.TestTheDistrictNamesAWithdrawnTownWhoseParentHadMissedThat`, `rollup.TestOnlyALogThatAnEarlierReleaseHasFilledGivesThatReleasesSeal` and `canvass.TestAWithdrawalThatOnlyTheDistrictsLogHasKeepsATownsPaperOut`.

## The void vote was still certified

**Found by** another model that had not written the code, on real processes.

**How it showed.** Under 0.11.0 a town withdrew and failed, and the district sealed. After the upgrade `return` refused that town's 35 noes, since the vote was withdrawn. `certify` then signed "carried", 24 to 0. It also repeated a certificate of 0.11.0 without asking the logs.

**Cause.** The logged withdrawal only kept the town's paper out. But a withdrawal also voids an outcome that the town's voters could have turned.

**Fix.** `certify` asks the logs about every failed town, also where a certificate is filed already. It decides the vote as if the seal named those that had withdrawn, and refuses if that leaves no outcome. To refuse after any such withdrawal would have blocked for good a result that a village cannot turn.

**Cost.** Under manifest 5 or 6, `certify` waits up to 5 s more for each 32 silent offices above failed towns.

**What is left.** The results and both recounts go by the seal, so they still state the outcome. A withdrawal is missed if no office that has logged it answers.

**Test.** `canvass.TestAWithdrawalThatOnlyTheDistrictsLogHasVoidsAnOutcomeThatItCouldTurn`.

# A withdrawn town's paper counted through its region

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town withdrew while it was cut off from its region, and then died. The district's seal named it as withdrawn, and the region's did not. The region took its paper count, and a void vote was certified as carried. Both recounts passed.

**Cause.** A return was held against the withdrawals only at the office to which it was handed.

**Fix.** `return --via` asks the district's seal too. No certificate is made, and both recounts fail, while a count stands of a town that the district's seal names.

**Cost.** Such a `return` waits up to 5 s for the district's seal.

**What is left.** If the district has no seal yet, the region still takes the count, and the provisional result shows it until a recount replaces it. Under manifest 6 the district's seal does not name that town, so the bug remains there.

**Test.** `TestTheAuditOfPaperFindsAWithdrawnTownsCountThatItsProvinceTook`.

# Each tool judged by itself whether a tie-break was needed

**Found by** a model that had not written the code, on real processes.

**How it showed.** After both texts had failed, a recount admitted one late envelope to their tie-break, and so showed its choice. A tie-break stayed certified as not needed after a recount had carried both texts, and the district then destroyed its secrets. A withdrawal in a village kept a group provisional for good, through a tie-break that did not matter. And a certificate of `not_needed` hid the majority of every town.

**Cause.** `record.TieBreakMatters` was asked only before a small count and a first certificate. Every other reader took a certificate as final.

**Fix.** `Canvass.Given` says that a certificate of `not_needed` lapses once the tie-break matters. The results, the district's status and so the monitor, the audit and so `secrets destroy`, and the second verifier all go by that rule. `certify` asks again each time, and `return` asks before it admits an envelope. A certificate of version 4 can also set a withdrawn tie-break aside. Beneath the district, `not_needed` is stated only where unopened ballots could turn the majority.

**Tests.** `audit.TestTheAuditOfPaperNeedsATieBreakJustWhileBothTextsPass`, `canvass.TestALateEnvelopeIsAdmittedToATieBreakOnlyIfBothTextsPass` and `returns.TestATieBreakThatHasBecomeNeededIsNoLongerCertified`.

**Cost.** A page of such a tie-break reads the two texts' totals too. An audit of the tie-break alone cannot see that its certificate has lapsed.

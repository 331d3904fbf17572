# A town was certified with more ballots than its roll

**Found by** a model that had not written the code, on separate processes.

**How it showed.** With a sealed town's servers off, `return --via` and `certify` took paper ballots that, with the online ones, exceeded its roll.

**Cause.** Only the town's own log was asked for its tokens.

**Fix.** The office above holds a return and a certificate against each tally in its seal, and the commands read the town's seal from its parent. If the town and its parent are both silent, only the province's sum is left to check. Refusing then would leave a true count without a certificate.

**Cost.** One more request to the town's parent.

**Test.** `record.TestNoReturnPassesByTheSealOfItsOffice` and `canvass.TestASilentOfficeIsHeldToTheSealThatItsParentHas`.

# An extension that a town never carried out locked its count

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `extend` timed out at a town without a majority, which then closed at the old time. Its holders refused to count until the ordered time, up to seven days later. Anybody could cause the same by posting another town's copy of an order to those holders.

**Cause.** One entry meant both "this town may be about to extend" and "it has". It was taken from anybody who had the public order.

**Fix.** They are two entries. An *intent* only keeps a holder from agreeing to the town's failure, and a town asks for it only while it has a leader with a majority. A *notice* moves the closing time, and is taken only from a majority of an office that can know. A posted order makes an office ask, and nothing else.

**Not taken.** Having a town ask its holders before every close. A close would depend on them, and a copy posted just after it would still lock the count.

**Cost.** Holders log two entries. Officials can no longer lock the count of a town that hides the extension: they see that its holders have not confirmed. Such a town could always refuse the order, and still gets only one count.

**What remains.** A town that dies for good between its intent and its entry cannot be recorded as failed before the ordered time. Its holders hear the same from one that carried the order out and was then cut off.

**Wrong guess.** That a replica without a majority has no leader. A leader that is left alone does not step down.

**Tests.** `simulation.TestAnExtensionThatATownHasNotCarriedOutLocksNoCount`, `TestAnExtensionThatATownCannotCarryOutHoldsUpNoDeclaration`.

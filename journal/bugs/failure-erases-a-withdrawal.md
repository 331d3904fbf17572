# Recording a withdrawn town as failed erased its withdrawal

**Found by** a model that had not written the code, on real processes.

**How it showed.** Officials withdrew the vote in a town, switched it off, and recorded it as failed. Its paper count was then published, and the vote was certified as carried. In a second find, the eCH-0252 delivery gave figures for withdrawn towns once those and their parent were switched off.

**Cause.** Only a town's own seal said where the vote was withdrawn. A parent's log had the town's report, but its seal made a plain gap of the town, and gave only a sum for the others. A reader that could not get a town's seal took the withdrawal as none.

**Fix.** A parent's seal names the withdrawn towns beneath it, also in its gaps, and `Seal.WithdrawnUnder` is the one function that tells of any office. No office takes a count of a named town. A seal under manifest 5 or 6 names only those in its gaps, and where it does not tell, a reader says so and the delivery exits with 3. [named-towns](../named-towns.md) has the options.

**Tests.** `rollup.TestAFailureErasesNoWithdrawal`, `record.TestATotalTellsWhereTheVoteWasWithdrawn`, `audit.TestTheAuditOfPaperKeepsTheWithdrawalOfAFailedTown`, whose archives the second verifier reads too, and `ech.TestAWithdrawnTownThatIsSwitchedOffHasNoFigures`. `rollup.TestOnlyALogThatAnEarlierReleaseHasFilledGivesThatReleasesSeal` holds an old log to its seal.

**Cost.** One line in each seal above for each withdrawn town, and one byte in a declaration's entry. That a failed town was withdrawn is the word of a majority of the office above, which no recount can check. A declaration that 0.11.0 has logged still gives its old seal, without the withdrawal.

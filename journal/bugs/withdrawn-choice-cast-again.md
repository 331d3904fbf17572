# A reinstated voter chose no, and her withdrawn yes was counted

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Officials cancelled a voter whose ballot was held, and undid that. Her next vote lodged the old choice. Without a choice, the page and `vote` said "held, you need not come back". While she was cancelled, `vote` hung until the close, and then said "held" too.

**Cause.** The wallet's statement outranked whatever the office said later. No door seconded a cancellation that could be undone, so that visit had no end.

**Fix.** An office that holds a ballot says so before anything else. So a request to lodge, or a final refusal, now marks the wallet's statement as doubted. The result is then "not known", with the reason, and the statement stays as evidence. Only the visit's own choice is ever lodged. A door seconds a cancellation that is marked as undoable, which ends the visit and not the ballot. A later ballot replaces the withdrawn one's statement in the file of receipts.

**Not taken.** Saying "not saved" on two replicas' word. A door that lags behind a reinstatement would second a lying leader's refusal of a ballot that counts.

**What failed.** At first that refusal ended every visit, and `TestStormAtTheDesk` found voters without a final answer (seeds 102 and 138). Now it ends only the visit of one who would have left her ballot as held.

**Cost.** Wallets have version 8, and that refusal has one more byte. A lying leader can turn "held" into "not known" until another answers.

**What remains.** A lying leader that has kept the withdrawn lodgement could log it again after a reinstatement, before its voter returns. That is [mended](withdrawn-ballot-is-logged-again.md) for new votes.

**Tests.** `voter.TestAReinstatedVoterCastsHerLastChoice`, `TestNoBallotIsCalledHeldOnceAnOrderHasWithdrawnIt`.

# Two commands misjudged a held ballot

**Found by** a model that had not written the code, on real processes, and by the one that [told clerks of held ballots](clerks-were-not-told-of-held-ballots.md).

**How it showed.** With its office out of reach, `vote` without choices said that a ballot was held, and that its voter need not come back, although the vote was withdrawn. And `list not-voted` named residents who had cast a ballot that was held.

**Cause.** A result counted as unconfirmed only if the visit had a choice for it. The list knew no state between saved and not cast.

**Fix.** If no majority answers its enquiry, `vote` takes such a ballot as unconfirmed, and exits with 3. A held ballot is on no list until it is saved or dropped.

**Cost.** While ballots are held, `voted` and `not-voted` together lack their voters.

**Tests.** `TestOnlyHerOfficeCanSayThatABallotIsStillHeld` and `clerk.TestAResidentWhoseBallotIsHeldIsNotListedAsNotVoted`.

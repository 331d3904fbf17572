# A correction shut out a mover who was cancelled by mistake

**Found by** a model that had not written the code, on real processes.

**How it showed.** A resident had a paper ballot at A, and moved to B, which cancelled her by mistake. After a correction she was on no roll. B refused to admit her and pointed to A, and A pointed to B. So she got no ballot for a question on which she had not voted.

**Cause.** A [left her off its roll](correction-puts-a-mover-on-two-rolls.md) because her last town had cancelled her, and B [remembered](correction-forgot-a-movers-paper-ballot.md) that A had her ballot.

**Fix.** Whoever has a paper ballot stays on the roll of the first town that gave one, whatever has become of her since. That was already so for a resident who had not moved. Her row has the last cancellation along her way, so she gets no further ballot unless that town undoes it. The exception for movers is gone.
One register has her at her new town, and 0.11.0 took such a list. So the import now takes that line as its own, for every mover with a paper ballot.

**Cost.** A list must keep a dead mover who has a paper ballot, as it must any other such resident, and she stays in the electorate. If the list has her at her new town, `roll check --manifest` reports a difference.

**Tests.** `correction.TestAMoversPaperBallotFollowsHerIntoACorrection` and `residents.TestAMoverStaysWithHerPaperBallotWhereverOneRegisterHasHer`. The finder's script undoes a cancellation only in its control. With those same documented steps at A, she gets her ballot.

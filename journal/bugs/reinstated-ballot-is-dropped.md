# A lying office could drop a reinstated voter's held ballot

**Found by** a model that had not written the code.

**How it showed.** Officials cancel a code by mistake, and undo that. Its voter then casts a ballot, which is held. A lying majority leaves it out of the sealed log, and her check said only that the code had been cancelled and reinstated (`reinstated-ballot-is-dropped`).

**Cause.** A cancellation withdraws a held ballot, and nothing showed whether a ballot had come before it or after.

**A wrong guess.** [An earlier entry](../collusion.md) held that no fix exists, since only the office's log orders the two. That is true of anything that the office signs, such as a count of reinstatements in the receipt: a liar signs the old count. But the officials sign the reinstatement, and a signature cannot cover a random number that is drawn later.

**Fix.** Under manifest 6, `reinstate` asks the office which held ballots the cancellations have withdrawn, and the order lists their hashes. The check excuses only a ballot on that list. Any other that is missing proves that the office has broken its promise. An honest office refuses a list that lacks one, so it cannot be accused falsely. The device used to send the withdrawn bytes again for the same choice, which would have put the new ballot on the list. It now makes a new one.

**Not chosen.** A reinstatement could bring the held ballot back, and then no order of events would matter. But an order could then fill a pool and give receipts, and a voter who was told that her ballot is withdrawn would have it counted after all.

**What remains.** A liar can list any ballot that was made before the officials signed, also one that it took while the code was cancelled. The check then says truly that this ballot does not count. An order without a list excuses every held ballot, as all do under manifest 5.

**Tests.** `voter.TestDroppingABallotThatWasHeldAfterAReinstatementIsProven`, `voter.TestAReinstatedVoterNeverSendsTheBallotThatWasWithdrawn`, `ballotbox.TestAReinstatementMustListEveryBallotThatWasWithdrawn`, and `TestAClerksReinstatementListsTheWithdrawnBallot` on real processes.

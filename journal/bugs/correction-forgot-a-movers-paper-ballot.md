# A correction forgot the paper ballot of a mover whom her new town had cancelled

**Found by** a model that had not written the code, on real processes, with no fault.

**How it showed.** A resident voted on paper at A, and moved to B. B cancelled her by mistake. After a correction she was on no roll, B admitted her as a newcomer, and she voted online on the same question.

**Cause.** A dropped her because her last town had cancelled her. B dropped her for the cancellation before it had looked where she came from. So no file said that she had a ballot. The same held if she had left B for a town that never admitted her.

**Fix.** A town follows a resident's way back unless another town has admitted her and so answers for her. Its `left-out.csv` then says that she is on paper elsewhere, and `admit --new` refuses her.

**Cost.** Such a resident cannot get the ballots of the corrected vote's other questions, unless she is reinstated before the withdrawal. To keep her on the roll of A would allow that, but the import would then refuse every list from which a dead mover has been removed. That cost [was a bug of its own](correction-shut-out-a-cancelled-mover.md).

**Test.** `correction.TestAMoversPaperBallotFollowsHerIntoACorrection`.

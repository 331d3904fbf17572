# A withdrawn vote told voters that their ballots were held

**Found by** a model that had not written the code, on separate processes.

**How it showed.** After `withdraw`, a held voter got the majority's statement again, and was told that she need not come back.

**Cause.** A withdrawal leaves lodgements in their pools, and the line answered from the pool.

**Fix.** `Box.Held` leaves out withdrawn lanes, for the line and for enquiries alike. The pool stays, so old logs replay to the same seals. It costs nothing.

**Test.** `voter.TestNoBallotIsCalledHeldOnceAnOrderHasWithdrawnIt`.

# A withdrawn ballot's statement could be copied over a later one

**Found by** a model that had not written the code, by reading.

**Cause.** In a file of receipts any held statement replaced another of the same code and question. So `verify OLD --evidence FILE` overwrote that of the ballot which counts.

**Fix.** Only a vote, whose wallet knows which is the later, replaces one held statement with another. Any other copy is refused.

**Cost.** None that is known.

**Test.** `voter.TestAWithdrawnStatementIsNotCopiedOverALaterOne`.

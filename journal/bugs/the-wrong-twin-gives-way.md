# The wrong one of two twins gave way, or both did

**Found by** trials with real processes, run by models. The second had been in the journal as 6 starts of 60.

**How it showed.** A replaced machine came back after both its peers had restarted, and silenced its replacement. Twins that started together both stopped for good.

**Cause.** Each peer admitted whichever process it met last, and forgot at a restart. Nothing said which had begun later.

**Fix.** Each process takes a number above all that its peers know of. Every message spreads the numbers, and the log keeps them. Only the lower gives way.
A process that hears of a higher number whose holder is gone ends after 10 s, so that its next start recovers. It cannot simply go on: the other may have acknowledged entries in its name.
That can also befall a replica without a twin, at the cost of one restart: if its clock went back between two starts, and the second missed the only peer that had heard the first. Storms show it about once in 5,000.

**Tests.** `replica.TestProcessThatWakesBehindItsTwin`, `replica.TestOneOfTwoTwinsThatStartTogetherGoesOn`, `replica.TestTwinsMakeNoSecondMajority`.

# A withdrawn ballot stayed "not known yet" for ever

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Her held ballot was withdrawn, she was reinstated, and she shuffled on another device. The first wallet never got a final answer.

**Cause.** It ignored a seconded "has already voted", as if that could be said of its own lodgement. A door seconds it only for a run.

**Fix.** That refusal is final.

**Cost.** None.

**Tests.** `voter.TestAWithdrawnBallotIsNotSavedOnceAnotherDeviceHasShuffled`, which fails without the fix.

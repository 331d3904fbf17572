# An added door that kept failing held its office open

**Found by** two models that tested the close as separate processes.

**How it showed.** A door that restarted every few seconds put the total off until the hard stop, and every non-voter was called uncounted. With the old process left running beside its replacement, 40 voters in line also lost their vote.

**Cause.** Each start and each broken link of an added door was trouble for the whole office. Two processes of one door broke each other's links for ever.

**Fix.** An added door reports only overload and pauses, and those count for one way back after last call at most. A broken link counts as a silent door does.
Each process has a rank, from its start. A replica that hears a higher one between two calls of a lower tells the lower, which gives way on a majority's word. It then stays out until it is restarted.

**Test.** `TestAnAddedDoorThatKeepsFailingCostsNoMoreThanASilentOne`.

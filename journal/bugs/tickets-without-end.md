# Two replicas exchanged tickets without end

**Found by** seed 30008009 of `replica.TestStorm`, in a sweep that a model ran.

**How it showed.** A million messages in nine simulated seconds.

**Cause.** A process that twins had outdated twice kept the first one's tenure. A peer that had never admitted it answered each of its tickets, unless it named the latest, and it answered each answer.

**Fix.** An outdated process's ticket is never answered. Its other messages still are, so it learns that it is outdated.

**Test.** `replica.TestOutdatedProcessSetsOffNoEndlessExchange`.

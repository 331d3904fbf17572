# A new leader held back the followers that it needed

**Found by** a model that had not written the code, on real processes. The budget for refills had caused it.

**Cause.** A follower's refill is paced only while the office can do without it. Until a leader's first entry counts, its last note is its claim, which every follower seemed to have reached. So each seemed to be spare, and an office of five with two followers behind a queue saved nothing.

**Fix.** A follower counts as working only if it also has all that the leader has applied. That costs nothing.

**Test.** `replica.TestNewLeaderHoldsBackNoFollowerThatItNeeds`.

# A candidate and a follower each asked only once

**Found by** a model that tested the new rule for witnesses on real processes. Neither bug was released.

**How it showed.** After `vouch`, an office with all its replicas running elected nobody. And a town with one dead replica and one slow clock never closed.

**Cause.** A candidate with a majority waits for witnesses and no longer campaigns, so it never asked again for the last vote, which a vouched office needs.
A follower with a slow clock stores a close on its witnesses' time, and did not ask those that already owed it an answer.

**Fix.** Both ask again. Where an official's word excuses the witnesses, the follower leaves the check to its peers, who must all agree.

**Tests.** `replica.TestVouchedOfficeElectsWhenItsLastReplicaComes` and `TestAFollowerWithASlowClockAsksItsWitnessesAgain`.

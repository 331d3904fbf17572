# `cancel` said that nothing had changed, and the letter was cancelled

**Found by** a model that had not written the code.

**How it showed.** An order that came just after a close was refused by both followers, and carried out by the leader.

**Cause.** Each replica refuses from its own state, and a majority's refusal was taken as final.

**Fix.** After a majority's refusal the client asks all again. Unless all refuse, it waits 4 s and takes the answer of that time.

**Tests.** `TestFollowersThatLagRefuseNothingForGood`.

**Cost.** While a replica is down or lying, a refusal takes 4 s.

**Still open.** Followers that lag by more than that can still refuse what is carried out later. Only a refusal that goes through the log would end that.

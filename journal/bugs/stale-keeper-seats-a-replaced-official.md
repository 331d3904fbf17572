# A replaced official's key still amended a server

**Found by** a model that had not written the code, on separate processes.

**How it showed.** With one keeper office cut off during the replacement, `amend sign` and `rebuild` took the old key on some attempts.

**Cause.** They believed the first office that answered, and a keeper that had not heard answered with no board.

**Fix.** Only the office's own answer ends the wait. Otherwise the latest board of all that answer in time counts.

**Cost.** The command waits its full time if the office itself is down.

**Tests.** `succession.TestAKeeperThatHasNotHeardSeatsNoReplacedOfficial`.

# The monitor advises `certify` for a vote that a withdrawal has voided

**Rank 3.** It takes plain use.

**Promise.** R6. The monitor should advise only what will work.

**Steps.** B withdraws, and the total has no outcome. Once the returns are in, the monitor says "Check the result of rail, and run referendum certify". That is refused, since the vote was withdrawn. In the control B does not withdraw.

**Cause.** Probably `monitor/returns.go`, whose advice goes by the returns and the certificate, and not by whether the decision is void. This was not traced.

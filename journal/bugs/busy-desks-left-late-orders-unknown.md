# Busy desks left the late orders unknown

**Found by** the model that wrote the desks, and listed as open since then.

**How it showed.** While desks scanned cards after the online close, no two replicas showed the same list. An audit noted that the late orders were not known, and `archive` exited with 3.

**Cause.** Each replica signs its list as it is when asked, and orders come between the answers.

**Fix.** The reader takes the length that a majority of the answers did not exceed, and asks each replica to sign the list as it was at that length. An honest replica had no more during the audit, so a liar cannot shorten the list. Nor does an old list with a majority's signatures pass any longer beside longer ones. Replicas sign such a part only until the paper polls close, since it could later pass for the whole.

**Test.** `audit.TestBusyDesksLeaveTheLateOrdersKnown` fails without the fix.

**Cost.** One more path in the API, and a second reading of a list that is growing.

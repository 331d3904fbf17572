# Devices that woke one after another held a calm office

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Eight voters' devices slept in mid-vote, and woke 13 s apart. The office sealed 90 s late.

**Cause.** Each late return passed for an outage, and began the wait in which the next came. That came with [another fix](short-cut-loses-voters.md).

**Fix.** After the closing time, a return during such a wait does not prolong it.

**Cost.** Devices that wake later are listed as not served, as they were before.

**Tests.** `line/testdata/returns.txt` fails without the fix. A model that had not written the fix added it.

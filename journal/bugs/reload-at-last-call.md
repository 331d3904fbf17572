# A reload just before last call costs the final batch

**Open, with no test, and no mend was tried.**

**Found by** a model that tested the page in Chromium against separate processes.

**How it showed.** A voter in line reloaded 0.3 s before last call, on a round trip of 100 ms. She joined again before the others had their receipts, and the seal listed her as not served.

**Cause.** A visit with a ticket is dated from its own start, which was after last call. The office holds or repeats the last run only for a visit that began before. The device cannot simply claim an earlier start: the office would take that wait for a sign of a blackout.

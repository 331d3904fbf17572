# A reload just before last call cost the final batch

**Found by** a model that tested the page in Chromium against separate processes.

**How it showed.** A voter in line reloaded 0.3 s before last call, on a round trip of 100 ms. She joined again before the others had their receipts, and the seal listed her as not served.

**Cause.** A visit with a ticket is dated from its own start, which was after last call. The office held or repeated the last run only for a visit that began before, and took the page's goodbye as final.

**Fix.** A join says that it comes from a page, and the close then dates it by its ticket. If a page says goodbye near last call, the final batch waits for as long as a reload takes. The device could not simply claim an earlier start: the office would take that wait for a sign of a blackout.

**Cost.** The office cannot tell a reload from Stop or a closed tab. Each holds the final batch until 3 s and ten round trips after it, at most twice for a credential. `vote` is not waited for, since nothing starts it again by itself.

**Test.** `simulation.TestAReloadAtLastCallCostsNoVote`.

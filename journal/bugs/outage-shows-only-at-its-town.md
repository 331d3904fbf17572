# A result gave zero as the most who were kept out, after an outage

**Found by** a model that had not written the code, in a browser on real processes.

**How it showed.** A town was paused from 65 s before its close until 20 s after it, and ten voters gave up. The vote ended 166 to 164. The result said "Could not count: 0, at most may have been kept out", and the record had "None" under those not served. Only the town's own page told of the interruption.

**Cause.** The town had stayed open long enough afterwards, so its seal had no mark, and nothing else of its evening went up the tree. The page printed the seal's `uncounted` with words that fit only a number above zero.

**Fix.** From manifest 7 on, each seal names the towns beneath that list an interruption of a second or more. The page, the text, the record, JSON, CSV, the NIST report and both recounts state them. A zero is no longer shown as a bound. `beyond_doubt` takes every non-voter of such a town as possibly kept out.

**Test.** `web.TestAnInterruptionShowsInEveryFormAboveItsTown`.

**Cost.** One line in each seal above for each such town, and two more columns at the end of the CSV. Under manifest 6 only the town's page and the record show an interruption, since the seals above must replay unchanged. The eCH-0252 delivery has no word of it.

# One slow voter voided a firm deadline, and no seal showed it

**Found by** a model that had not written the code, on real processes.

**How it showed.** One punctual voter got through 5 s after the deadline. Every latecomer then counted until the closing time, under a seal with no interruption. The next leader did not know of her, and refused them again.

**Cause.** The deadline had its own list of excuses: one straggler, a faint sign, a silence that was not yet judged, and doors that had yet to report. None of them is on the seal.

**Fix.** Only an interruption that the seal lists waives a deadline. One or two stragglers are no sign, as they are none for the close. Three are a faint sign, which the next leader inherits. A faint sign is listed at the moment when it lets a voter in. While the office has yet to learn whether it was interrupted, such a voter is told to ask again.

**Cost.** A punctual voter on a second device is now refused after an outage that left only one or two stragglers. In a city three are likely, and its deadline is then still waived, but the seal and the results say that it was interrupted.

**Test.** The last three cases of `line/testdata/deadline.txt`.

# A hidden tab joined late, and a household was cut from its batch

**Found by** a model that timed the page of 0.7.0 in a hidden tab, and on a device slowed sixfold (`household-cut-from-batch`).

**How it showed.** A hidden tab with ten questions took 66 s to join. Of four voters on one slow phone, two or three were cut as too slow.

**Cause.** The client slept 1 ms between slices of work, which a hidden tab stretches to 1 s. Each vote declared the time of one answer, though all share one thread.

**Fix.** The client yields through a message channel. A page with several votes declares the work of four, eight and so on, and those in line join again when that grows.

**Tests.** "a hidden tab joins without timers" and "a household declares its work" in `page.TestBrowser`.

# An office that woke from a suspend closed at once

**Found by** a model that stopped a town's processes over the close, and held back their monotonic clock as a suspend does. No real machine was suspended.

**How it showed.** The town closed a second after waking. Up to 40 punctual voters lost their vote, most in no count.

**Cause.** Every sign of a pause is a gap on the host's steady clock, and Go's does not count a suspend.

**Fix.** On Linux that clock now includes suspends, so one is a pause like any other (`server/steady.go`).

**What we weighed.** To take every leap of the time of day for a pause would also cover a virtual machine that is saved, and has its time set afterwards. But the office's time runs on the steady clock, so one wrong clock could then move it.
A leap that the kernel does not count is still a majority of wrong clocks.

**Test.** `TestTheSteadyClockCountsASuspendAndNoStepOfTheTimeOfDay`.

# An office that was down at its closing time closed at once

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The voters' network failed over last call, unseen. It was back long before the closing time, but the office had crashed by then. It restarted just after the closing time, closed at once, and refused 26 of 26 punctual voters under a clean seal.

**Cause.** The hearing was final 5 s after last call, and each new leader inherited it. Time that the office lost later counted for nothing, although those minutes are what covers an unseen outage.

**Fix.** Trouble of the office's own after last call is followed by one untroubled way back for the slowest line (`line/recovery.go`). Until then the lane is not heard: it takes voters' word, and a close at the hard stop is marked. Liars get in for that long too, so [counts are kept back](../embargo.md).

**Tests.** `TestAnOfficeMakesUpItsOwnOutageHoweverLate`, and the others of `simulation/recovery_test.go`.

**Cost.** A failover at the closing time delays every count of that question by 24 s, where it cost one town 2 s. Trouble that ends half a minute before the closing time costs nothing.

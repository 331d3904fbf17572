# A seal called non-voters uncounted although all who came had voted

**Found by** a model that held seals against its own record of requests.

**How it showed.** After a restart of 1 s near last call, or with a few refused latecomers after a failover, an office with a short overtime met its hard stop before it was calm.

**Cause.** A new process took itself to have been down since the opening. And latecomers who kept asking passed for voters whom an outage had kept out.

**Fix.** Near a close each replica notes in the file `served` when its door was last serving. A missing, old or torn note only makes the wait longer.
Only voters who are admitted in time, before the closing time, can speak of an outage. We first thought of logging the time every second, which costs nine witnesses a sync each.

**Under overload.** The stricter checker then failed `faults/overload-32`: all were served, and the office was never calm. We first blamed a large office's way back, but it is not large.
A replica called it trouble whenever one connection waited half a second in its lobby, or its gate was not fully open, and that went on for as long as it was busy with runs.
It now takes a wait of 2 s, or a dial that was dropped. Where dials do fail within a way back of the hard stop, *uncounted* is right, and the checker allows it.

**Tests.** `TestARestartCostsOnlyTheTimeThatItTook`, `TestAnOutageAfterTheRollCallLeavesNobodyUncounted`, `TestRefusedLatecomersAreNoSignOfAnOutage`.

# A seal called non-voters uncounted although all who came had voted

**Found by** a model that held seals against its own record of requests.

**How it showed.** After a restart of 1 s near last call, or with a few refused latecomers after a failover, an office with a short overtime met its hard stop before it was calm.

**Cause.** A new process took itself to have been down since the opening. And latecomers who kept asking passed for voters whom an outage had kept out.

**Fix.** Near a close each replica notes in the file `served` when its door was last serving. A missing, old or torn note only makes the wait longer.
Only voters who are admitted in time, before the closing time, can speak of an outage. We first thought of logging the time every second, which costs nine witnesses a sync each.

**Tests.** `TestARestartCostsOnlyTheTimeThatItTook`, `TestAnOutageAfterTheRollCallLeavesNobodyUncounted`, `TestRefusedLatecomersAreNoSignOfAnOutage`.

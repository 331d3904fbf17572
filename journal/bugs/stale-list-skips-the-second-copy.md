# An old list skipped the keeper that had the second copy

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town and its parent were restored. Thirty ballots vanished, which a running keeper 200 ms away had.

**Cause.** The best log at hand left that keeper out. The entry that took it back had counted at the parent alone, as it can with two keepers, or under an order. The town went on before the far keeper's first answer.

**Fix.** A restore ends a keeper's process. So one that a leader has found current has lost nothing for as long as it runs, and it says so in each answer. A reading skips a left-out keeper only on such a word, if one keeper is listed or the office knows of its loss. Otherwise it waits for that keeper, or for an order. Any other starting majority waits 1.5 s for it.

**What failed.** The wait of 1.5 s alone lost the ballots if the keeper was down for longer. Demanding an order after every known loss stopped a restored office that lacks a replica, which can take none.
Demanding the keepers' word at every start ended every such loss. But no federation with a dead town then came back from a power cut, and the kept disks of earlier releases did not open.

**What remains.** Of keepers B, C and T, B is left out. The office and T are backed up, and nothing more is written before C fails. Officials give C up by order, and B is taken back. Both backups are restored, C is back, and B is silent. Every machine that answers then has the bytes of a power cut at the time of the backups. See *office-and-keeper-lost-together*.

**Cost.** An office that is down to one keeper, and restarts together with it, needs the other or an order. So does a rebuilt office beside a dark keeper, if another keeper has restarted meanwhile. An answer has 8 bytes more.

**Tests.** `replica.TestStartWaitsForAKeeperThatMayHaveBeenTakenBack` and `TestRestoredKeeperIsNotAssuredBeforeItIsRefilled` each fail with a planted bug that takes the rule out. `TestOldListSkipsNoKeeperThatWasTakenBack` has the first finding.

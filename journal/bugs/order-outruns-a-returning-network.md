# An order took effect before a mended network had brought every keeper back

**Found by** a model that had not written the code, by reading.

**How it showed.** A restored office was cut off from all its keepers. Its status called them silent, and advised `leave-out`. The officials named one. When the network was back, the others answered first, and the office dropped what the named one held. That was in the simulator. A whole server takes an order only once another keeper answers, so there the command must still be running.

**Cause.** A named keeper has 3 s to answer, which were counted from the start of the process. They had run out during the outage.

**Fix.** During a start they begin anew with each keeper's first answer. An office that hears no keeper now points to its own network, and advises no order. Nor does one whose line is full, which used to call running keepers silent.

**Tests.** `TestOrderSkipsNoKeeperThatOnlyTheOfficesOwnOutageHasSilenced` lost its entries without the fix. `TestOfficeThatHearsNoKeeperAdvisesNoOrder` and `TestKeepersWhoseAnswersQueueOnTheOfficesOwnLineAreNotCalledSilent` failed too.

**Cost.** A start by order ends up to 3 s after the last keeper has come up. A keeper that takes longer than that is still skipped.

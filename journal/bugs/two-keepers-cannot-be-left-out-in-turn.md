# Two lost keepers could not be left out one after the other

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town waited for two keepers. The orders came over a minute apart, and it never started.

**Cause.** A replica forgot an order after a minute, and could log neither until it had both.

**Fix.** An order lasts as long as its occasion. It skips a keeper only while that is silent or blank, and a leader drops it once the keeper is back. The command says that the office keeps the first order.

**Cost.** None. The first command still ends with an error, since nothing is logged yet.

**Tests.** `replica.TestOfficeThatCannotStartKeepsOneOrderUntilTheNextComes`, `TestOrderSkipsNoKeeperThatIsBack`, `TestOrderEndsOnceItsKeeperIsBack`.

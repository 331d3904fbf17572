# A plan of version 1 to 3 got a last call of 8 s

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The voters' network failed across the close. Those who had lodged a ballot had left, so the office saw nothing. It closed on time, and punctual voters lost their votes.

**Cause.** The [ten minutes](../ten-minutes.md) that cover such an outage were the default only from version 4 of the plan. An older plan got lodging without them.

**Fix.** The default is ten minutes under every version.

**Test.** `setup.TestEveryPlanHasTenMinutesAfterLastCall`.

**Cost.** An old plan without `last_call` now tells voters a deadline that is 9 min 52 s earlier. One whose vote lasts under ten minutes is refused until it sets `last_call`.

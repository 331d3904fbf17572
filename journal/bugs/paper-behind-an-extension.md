# An order for paper slipped in behind an extension

**Found by** a model that ran the officials' commands against real processes, under faults.

**How it showed.** A town's uplink failed over the closing time of one of two questions. An extension of that one waited for the witnesses, and a clerk cancelled for paper in the other alone. Both took effect. The resident had neither a code nor paper for the extended question, and was in no count. With slow witnesses and no outage, `cancel` said that nothing had changed, and the code was dead.

**Cause.** The leader judged the order by what it had applied, and proposed it behind the extension. An extension reaches only the orders that stand before it.

**Fix.** The leader remembers the extensions that it has proposed. While one is on its way, it proposes no order for paper that leaves that question out. Every replica then refuses the order, and the clerk runs it again for both. A new leader has applied all earlier entries before it proposes any. The log's rules are as they were.

**Cost.** Such an order is answered only when the extension counts, which it had to wait for anyway.

**Test.** `simulation.TestAnOrderForPaperDoesNotSlipInBehindAnExtension`.

# Two signs at a door reached no seal

In each case the voters' network stayed down until the close, and the town closed on punctual voters with no mark.

| Sign | Found by | Cause | Fix |
| --- | --- | --- | --- |
| Dials get stuck, since the way loses all packets over 1,000 bytes | A model that had not written the code, on real processes. 0.11.0 loses the same ten voters | We first blamed the ring, whose packets are short. But the doubt had been ended by four voters whose own short frames passed. The ten never got as far as a join, and a door noticed stopped packets only after one | A connection that ends before its join, with a packet that the kernel has seen stay lost, weighs as a dropout does. Two since the last voter are a faint sign, which no ring ends |
| One voter hangs up or falls silent behind a proxy | `TestLongOutages`, once it asserted that every sign is owned up to: seeds 24, 49 and 107 of 200 | One whose packets stop is a sign, but a proxy hides that | A door says which voters may be behind a proxy. It knows that from its peers' dials, or from an address that two finished voters have shared. One of those is a sign. So is one who hangs up promptly on her answer, which in seed 107 had passed for a goodbye |

**Cost.** Each can cost a needless mark, if nobody is heard afterwards: for a last dropout behind a proxy or a shared address, and for two stuck dials, which an outsider can also make. Neither holds a total. Somebody who only connects and says nothing, as a scanner does, causes no stuck dial.

**Tests.** `TestDialsThatGetStuckMarkTheSeal`, `transport.TestOnlyALostPacketMakesADialStuck`, and `TestLongOutages`. On real processes the seal now has its mark whether the long packets are lost on the way to the voters or from them.

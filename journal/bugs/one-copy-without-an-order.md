# An office with two keepers saved at one of them without an order

**Found by** a model that had not written the code, on real processes.

**How it showed.** In a federation of three, one town was off while five residents of the other got receipts. That town and its parent were then restored. The five ballots were gone, two of those voters voted again, and the audit passed.

**Cause.** `Rule.spared` gave up the second copy after 3 s of silence if the office had only two keepers.

**Fix.** Only an order lowers the demand, at every size.

**Tests.** `replica.TestOfficeGoesOnWithoutOneOfTwoKeepersOnlyByOrder`. Every test of that package now also checks that no entry counts at one keeper without an order.

**Cost.** In a federation of three, one failed office stalls the other two until their officials give an order. See [two-copies-at-every-size](../two-copies-at-every-size.md).

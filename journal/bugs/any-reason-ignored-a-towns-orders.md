# Any reason let `certify` take a town's unread orders for none

**Found by** a model that had not written the code, on real processes.

**How it showed.** Under manifest 5, the same `certify --reason` was run again while a village was off. It replaced "carried" with "undecided", without a word.

**Cause.** The fix for dropped ballots that give way to paper took any reason as leave to do without that village's orders, although it had been given for another town's failure.

**Fix.** The reason must name the village's id. That costs nothing.

**Test.** `TestNoReasonForSomethingElseTakesATownsLateOrdersForNone`.

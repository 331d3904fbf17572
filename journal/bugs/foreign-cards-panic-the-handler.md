# Another town's registration made a handler panic

**Found by** a model that had not written the code.

**How it showed.** Two towns had delegated one desk key. A registration from one's public record, posted at the other, gave an index out of range.

**Cause.** `ComesTooLate` was asked before the order's office was checked, and did not look at it.

**Fix.** It looks at the office too, so the order is refused as any other of that town.

**Cost.** None that is known.

**Tests.** `ballotbox.TestAnotherTownsRegistrationIsRefused`.

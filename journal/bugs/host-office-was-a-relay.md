# The office that ran a town's machines could be its relay

**Found by** a model that had not written the code, with the officials' commands.

**How it showed.** A town said `office --operator B`, since its neighbour B ran its machines. B ran its own, and so named no operator. `freeze` gave the town a relay at B, and could have made B its holder. The reverse slip was in `amend request`: if a town's operator had the name of an office that somebody else ran, the town could move to no spare host of that operator.

**Cause.** `amend request` took an office's id or name for an operator's, and `freeze` did not. `amend request` never looked at the town's own operator.

**Fix.** `Manifest.Operators` gives an office that runs itself, and all who name it by its id or its name, one operator. A move to an office's own operator is always allowed, since that one has its secrets already.

**What is left.** Any other spelling, such as "the IT department of B", still passes for a third party, unless B gives it too.

**Cost.** `freeze` can refuse a small federation that has too few offices in other hands, as it does when both name the operator.

**Tests.** `federation.TestAnOfficeThatRunsAnotherIsNotItsRelayOrHolder`, `setup.TestATownMovesToASpareHostOfItsOwnOperator`.

**What the first fix missed.** If a canton and its city share a name, a town that gave that name parted the city from another town that had given the city's id. A model that had not written the fix found that by reading. Such groups are now merged, which `federation.TestOperatorsThatShareANameAreOne` shows.

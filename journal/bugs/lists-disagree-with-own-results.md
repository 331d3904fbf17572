# Lists of results still disagreed with an office's own

**Found by** a check of the [earlier fix](two-states-of-one-office.md) on real processes, which a model ran. The third case came from reading the code.

**How it showed.**

1. `waits_for` called a silent town `not_sealed`, where its own result said `unknown`. So it did with a town whose seal had not reached its parent.
2. Under a province that was recorded as failed, a town that the province had itself left out was `excluded` like the others, with figures. The rows added up to more than the province's count.
3. With four levels, and a province and its region silent, the province's list missed that a town was failed, although the town's own result had that from the region's seal at the top.

**Cause.** Three places worked out a state, each from what it had at hand. The earlier fix mended one, and gave a late seal figures in a list, which the record and the NIST report then each had to take out.

**Fix.** `Reader.area` alone gives a state, from a count, an error and the nearest failure. `waits_for` asks each office that it names, and a list starts from the nearest seal above.
An office that is recorded as failed has no figures in a list, as in 0.7.0, so the rows never exceed their parent.

After the close, a result without a count now costs one request a second to each replica that it waits for, where only the first few offices were asked. `results` waits 5 s for a silent one, where it waited 4.

**Test.** `results.TestEveryListAgreesWithTheOfficesOwnResults` compares all lists in 300 random federations of four levels. `TestASealThatHasNotReachedItsParentIsNotCalledMissing`.

**What we dropped.** A column that names the failure would have kept the figures, and every program that adds up by `state` would have stayed wrong.

**What is left.** A list can know more than an own result that could not be read: from a seal above, or before the close, when it asks no town. `gaps` and `failure` name failures, and say `failed` without asking for a late seal.

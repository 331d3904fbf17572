# A recount showed a late envelope while the district was down

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The first return had gone to the district. While that restarted, the town's own office took a recount with one more ballot.

**Cause.** A book that was not read passed for an empty one.

**Fix.** The command refuses a recount at the town's own office if it cannot read any return that this would supersede.

**Cost.** Such a recount waits for the district. One that passes by a silent town, or whose town has an earlier return at its own office, is still held only against the books that answer.

**Tests.** `canvass.TestNoRecountIsMadeOfAReturnThatCannotBeRead`, which fails without the fix.

# Lists were wrong about some who had died or moved

**Found by** a model that had not written the code.

**How it showed.** A resident who was not served and then died stayed on `list not-served`, and was not on `list died`. A mover who had used a question "has not voted" at her new town.

**Cause.** Only paper replaced an earlier part, and a spare's questions were those of its class.

**Fix.** Every cancellation but that of a lost letter replaces it. The questions that a departure lists count as not asked.

**Cost.** None that is known.

**Tests.** `TestAMoverIsNotAskedWhatSheHasUsed`, `TestTheDeadAreNotListedAsNotServed`.

## A mover who is missing from `list not-served`

A storm's checker expects all whom the sealed log lists, whatever orders came after the close. The list is right to differ. On real processes, a resident who was not served and then moved left it, and stood on `list moved` and on her new town's `not-voted`. That town gave her the paper ballot. The seal still counts her, and the reference now says so.

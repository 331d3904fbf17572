# Lists were wrong about some who had died or moved

**Found by** a model that had not written the code.

**How it showed.** A resident who was not served and then died stayed on `list not-served`, and was not on `list died`. A mover who had used a question "has not voted" at her new town.

**Cause.** Only paper replaced an earlier part, and a spare's questions were those of its class.

**Fix.** Every cancellation but that of a lost letter replaces it. The questions that a departure lists count as not asked.

**Cost.** None that is known.

**Tests.** `TestAMoverIsNotAskedWhatSheHasUsed`, `TestTheDeadAreNotListedAsNotServed`.

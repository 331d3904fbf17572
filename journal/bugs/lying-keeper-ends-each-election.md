# A lying keeper ended each election of a restored office

**Found by** a model that had not written the code, on real processes ([seed 101](../upkeep-check.md)).

**How it showed.** A restored town started anew through 12,000 terms, and elected nobody.

**Cause.** One keeper's replica had the note of an entry that never counted. It named that to each candidate, which ended in order to fetch it, and to no starting replica. The simulator shows just that. The first run's cause was only guessed, and that run was not repeated.

**Fix.** After eight terms without an entry, a candidate takes such answers for lost, if they come from a minority of their office and the other keepers make a reading. That is as safe as any lost message.

The terms that a start by order leaps over [do not count](order-passes-for-fruitless-elections.md).

**Cost.** The office still loses those eight starts, which take up to about 20 s.

**Tests.** `replica.TestKeeperThatTellsOnlyCandidatesOfANoteStopsNoRebuild` failed without the fix.

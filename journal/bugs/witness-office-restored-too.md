# An entry was lost with the one witness office that knew of it

**Found by** a model that read the rule for witnesses. Another model found that the argument against any mend held only for small federations.

**How it showed.** In the simulator, replicas 0 and 1 and one witness office knew of an entry. Then 0 was away, 1 had an old disk and that office was restored, each of which the guarantees allow. The office went on without the entry. On real processes 23 ballots with receipts were lost so.

**Cause.** A note and a reading shared a sound witness in one office only. That is enough to notice the office's own restore, which is then the only one. But a recovery that misses a peer also relies on witnesses, and then the restored office may be theirs.

**Fix.** What all replicas have agreed to needs one witness office, as before, since any majority has a sound copy. Anything else needs two, and so does a recovery that misses a peer. An office that is left out is no longer needed for a majority of each, which keeps the commonest stall away.
Two offices for the note alone were not enough: if a majority of each holds it, the one office that is read in full may be the restored one.

**Cost.** An office that lacks a replica stalls while it reaches only one witness office. So does one that restarts without a replica just as all but one witness office lose one, or at its first start. That is about one storm in 400, and `replica.TestStorm` allows it beyond its default seeds.
An entry waits for the slowest replica or the second witness office, whichever comes first. Federations of two or three offices [keep the bug](../limits.md).

**Tests.** `replica.TestEntryOutlivesTheRestoreOfAWitnessOffice`, `replica.TestEveryReadingMeetsEveryNoteInEnoughOffices`, and `replica.TestStormInEveryOffice`, whose restores now overlap other offices' bad disks. `replica.TestModel` has no witness that forgets, so it does not cover this.

# Three ways for a correction to pass a roll's record

**Found by** a model that tried to break [the fixes](restored-record-of-a-roll.md) [for corrections](late-correction.md), on real processes. In each a resident who was handed paper votes online too, and the audit passes.

| how it showed | why it passed |
| --- | --- |
| The organiser's folder is put back from before the first freeze, and a correction moves a village to another box | With no line for the rolls the manifest was frozen as a first one, and `init` asked no home |
| `roll confirm` takes a correction in time. The first manifest runs on and opens. Then `init --secrets` makes the correction's replicas | The record could not tell a first `init` from the replacement of a replica |
| The roll's folder is put back from a snapshot, or from a copy made with `cp -al` | Both keep the old file's time of birth |

**Cause.** A correction with the same rolls is safe only if no cancellation was given, and none will be. We asked one file for that. But an old file has the bytes of one that saw none, and the first manifest's replicas never read it.

**Fix.** A roll serves one manifest, so a correction needs new rolls, and the old codes are dead. A record now holds only what is true before any replica exists, and no line of it changes. So a backup from any time at which a clerk could cancel is as good as the original.
Nor does one record decide. Every office notes all rolls of the manifest beside its keys, as the organiser does, and any one refuses. A town saves nothing without its holders.

Homes, times of birth, pins, deadlines, `roll confirm`, version 5 of the manifest and version 2 of `.served` are gone, before any release had them. A clerk can again cancel before the opening at any desk.

The cost is that a typing error which `--preview` did not catch has every town import and hand in again, which 0.7.0 did not ask. Letters that were printed already had the wrong fingerprint anyway. Clerks cancel again on the new roll. An office's record grows by 152 bytes for each town of a vote.

**Test.** `setup.TestAnyOneRecordRefusesASecondManifest`, `TestARecordThatIsPutBackStillRefuses`, `TestAnOldReplicasDirectoryRefusesItsRolls` and `referendum.TestASmallFederationNeedsNoTree`.
Another model checked the replaced tests with eleven planted faults, and five passed, which now have cases: a village's root, a link, a refusal that spends other rolls, an early cancellation and a record that cannot be written.

**What we dropped.**

- To keep corrections, and take no cancellation before the opening. A lost letter could then vote in the first second of every vote, and a correction that was made in time could still be started late.
- To allow a correction until the first `init`. The organiser's record then guards nothing, and offices that set up on new machines have none.
- To have the old replicas give up their vote, by an entry that witnesses hold. That is sound, but it is a new protocol, and they may be broken or never made.

**What is left** is in [limits.md](../limits.md): the loss of every record, and *moved-village-keeps-its-roll*.

# Three ways for a correction to pass a roll's record

**Found by** a model that tried to break [the fixes](restored-record-of-a-roll.md) [for corrections](late-correction.md), on real processes. In each a resident who was handed paper votes online too, and the audit passes. **Open.**

| how it shows | cause | not yet tried |
| --- | --- | --- |
| The organiser's folder is put back from before the first freeze, and a correction moves a village to another box | With no line for the rolls the manifest is frozen as a first one, and `init` asks no home | Refuse an unmarked manifest wherever a record has another for the roll |
| `roll confirm` takes a correction in time. The first manifest runs on and opens. Then `init --secrets` makes the correction's replicas | The record cannot tell a first `init` from the replacement of a replica | Note a confirmation apart from an `init` |
| The roll's folder is put back from a copy made with `cp -al` | A link keeps the old file, and with it its time of birth | To empty the old file would spoil the backup |

**Tests.** In `setup`, `TestAnOrganiserWhoseRecordIsLostUndoesNoCancellation`, `TestACorrectionThatWasConfirmedInTimeUndoesNoLaterCancellation` and `TestADiskThatIsRolledBackAllowsNoCorrection`. All are expected to fail.

# The backup that the guide advises could not be served

**Found by** models that followed the guide to backups.

**How it showed.** An office was backed up after the last seal, and started once more. Restored, it said "These disks are old" and served nothing. A backup of one replica's directory was refused as a lost majority.

**Cause.** Recovery stopped at any log that ended before the witnesses' note, or at two empty disks, whatever the log held.

**Fix.** A replica that cannot recover replays its effects. If they give every seal of its office, it serves those, which are final, and does nothing as a holder. It needs the `effects` file for that.
With `vouch`, one disk is enough if a reading of the witnesses shows that it lacks nothing.

**Tests.** `TestABackupMadeAfterTheLastSealServesIt` and `replica.TestOneDiskServesOnAnOfficialsWordIfItHasAllThatWitnessesKnowOf`.

**A wrong guess.** The first version waited for the keyring to report each count, which it does only at a replica that is ready.

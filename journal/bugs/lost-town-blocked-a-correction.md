# A lost town blocked a sound town's correction

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A town with a mover to or from the lost one could never import its roll, and was told that it was unreachable itself.

**Cause.** All offices shared one deadline, which the lost one used up.

**Fix.** Each has its own.

**Cost.** The import takes one timeout for each silent office. Its script passes only with the paper voter who moved to the lost town in `--newcomers`, since the import no longer takes her questions in silence.

**Tests.** `correction.TestALostTownUsesUpNoOtherTownsTime`, which hangs without the fix.

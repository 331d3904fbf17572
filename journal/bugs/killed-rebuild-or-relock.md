# A second run did not finish a killed rebuild or relock

**Found by** a model that had not written the code.

**How it showed.** After a `rebuild` was killed, the next refused the directory as not empty. A `secrets relock` that was killed between replacing the backup and writing zeros left the old bytes on the disk, where no later run could reach them.

**Fix.** A rebuild takes up a directory that holds nothing but what it would write itself, byte for byte, and drafts of that. A directory with a log, or with any other file, is refused as before.

`relock` and `destroy` now keep a name for the old file until it is zeros. They write the new file beside it, rename the old one to `NAME.being-erased`, put the new one in its place, and then erase the old. Either command first finishes what it finds of that.

**Not taken.** A hard link would keep the old bytes in reach with one rename less, but backups live on memory sticks, whose file systems have none. To write the zeros first would let a kill cost the only copy.

**Cost.** A kill between the two renames leaves the file under the name `NAME.being-written` until the command is repeated.

**Tests.** `TestAKilledRebuildCanBeRepeated`, `TestARebuildTakesUpOnlyWhatItWouldWriteItself`, and `TestARepeatedRelockErasesWhatAKilledOneLeft`, which stops the first run after each of its steps.

**Checked by** a model that had not written the fix. A `relock` that was killed while it wrote the new backup left a hidden draft with all the secrets, which neither a second run nor `secrets destroy` erased. Both now do (`TestDestroyErasesTheDraftOfAKilledRelock`).

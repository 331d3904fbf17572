# A killed relock or destroy could still not be repeated

**Found by** a model that had not written the code.

**How it showed.** A `secrets relock` that was killed between its two renames left no file under the backup's name, and a second run ended with "no such file". A `secrets destroy` that was killed after the first of two backups failed in the same words ever after, with the second backup whole and no record.

**Cause.** The argument parser demanded that the backup exist, before `relock` could finish the renames. The [earlier test](killed-rebuild-or-relock.md) called the package, and so passed the parser by. And nothing remained of a destroyed backup, so `destroy` could not tell it from a mistyped path.

**Fix.** The parser takes any path. Before `destroy` moves a backup, it writes a tombstone, `NAME.erased`, which names the office and the manifest. A missing backup counts as destroyed only if its tombstone is there, and is of this vote.

**Not taken.** To pass over every missing path would sign "no copy left" after a slip of the keyboard. To remove the tombstones at the end would add steps at which a kill breaks the repeat.

**Cost.** A file of one line stays where each backup was.

**Tests.** `TestAKilledDestroyOfABackupCanBeRepeated` stops the first run after each step. The test of the guide to replacing an official runs `relock` on what a kill leaves.

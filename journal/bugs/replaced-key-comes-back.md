# The next vote could name a replaced key

**Found by** the project's own list of known issues, as *replaced-key-comes-back*.

**How it showed.** `freeze` took an entry with an official who had been replaced, unless the file `officials.served` lay in one of its folders. That file is written where `replace-official` runs, which need not be the organiser's machine. A server's replaced key was refused only in a correction, and only if `manifest.amendments` lay beside the old manifest.

**Cause.** `freeze` went by local files, although it is told which vote came before, and that vote knows.

**Fix.** Each replacement of an official makes a cutoff, which travels among the amendments and has the board. So one list shows both kinds of replaced key, and `setup.checkKeys` holds every entry against it, for `--follows` as for `--replaces`. An archive has that list. Given a manifest, `--follows` already learned it while asking for totals, and `--replaces` now asks the top office and its keepers.

**Cost.** `freeze --replaces` waits up to 5 s if some of those are silent.

**Test.** `TestALaterVoteLearnsOfAReplacedOfficialFromTheLastOne` replaces an official on real processes, deletes both files, and freezes with each option. It fails if `freeze` does not ask. No test gives an archive, or a server's key under `--follows`.

**Still open.** With a bare manifest, no office running and the files lost, `freeze` has nothing to learn from. To refuse then would stop the correction of a vote that never ran. The marked test has that case.

# A keeper with too small a disk kept three offices from ever starting

**Found by** `faults/overload-32`, on a machine with 35 GB free.

**How it showed.** The province never had a leader, so no total came. The city, one of its keepers, had empty copies and logged nothing.

**Cause.** The city keeps more than that disk for its own log, so it refused even a copy's first note, and gave no answer. That did no harm until a first start had to hear every keeper.

**Fix.** A copy's first 64 KiB of notes are always written. The keeper then says that it takes no entries, and is left out.

**Wrong guesses.** A deadlock in the mixer's window, and the blank keeper that was not asked again.

**Cost.** Up to 64 KiB for each copy on a disk that is nearly full.

**Test.** `keeper.TestAKeeperThatIsShortOfItsOwnRoomStillAnswersAClaim`.

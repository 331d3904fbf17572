# An extension waited for a follower that had no route to its leader

**Found by** a model that had not written the code, in the fourth storm of broken routes on real processes.

**How it showed.** The district's leader had no route to one follower, and officials reached only the two followers. `extend` gave up after 80 s, saying that the district had not noted the extension. Where a town reached only such followers of its holders, it never carried the order out.

**Cause.** Both take the word of a majority, and a stranded follower's log does not grow. [The lead moved](stranded-follower-held-up-officials.md) only for errands, and an announcement is none. The simulator's storms of broken routes have no extension.

**Fix.** An announcement, and another replica's message about an extension, count like an errand once their sender repeats them after a second. See `Notify` and `aboutExtension` in the package `office`.

**Cost.** One handover at each such office. The extension then takes about 6 s.

**Tests.** `TestAnExtensionIsNotedWhereAFollowerIsStranded` and `TestATownExtendsWhereItsHoldersFollowersAreStranded`.

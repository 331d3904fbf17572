# The command's first dial skipped the waiting room

**Found by** a model that had not written the code, by reading.

**Cause.** Nothing waited for the first look, and the command starts only when its voter casts.

**Fix.** A vote waits for that look, for half a second at most. The page has looked long before.

**Cost.** The command is slower by one request to the billboard, also at a calm town. On a line where that takes over half a second, its first dial still skips the room.

**Test.** `voter.TestAVoteWaitsBrieflyForItsFirstLook`.

# The waiting room held voters at an idle town

**Found by** a model that had not written the code. After a stall of 160 s, a voter waited 35 s at a town whose line was empty.

**Cause.** The leader called at most four seconds of turns in a second, even if nobody answered. Opening the room only for full links had hidden that case, and left the cause.

**Fix.** The pace has no cap. It doubles every second or two while nobody comes, so a long lag takes little longer than a short one.

**Cost.** A crowd behind a long stretch of empty turns is called all at once, and must be taken back.

**Test.** `room.TestARoomSoonEmptiesAtAnIdleTown`. Voters were held for 33 s before, and are for 10 s now.

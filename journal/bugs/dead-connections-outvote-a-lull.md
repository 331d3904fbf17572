# Dead connections outvoted those who told of an outage

**Found by** the close's oracle, in village seed 2000880. It had been filed as *outage-without-a-trace*.

**How it showed.** Packets stopped for 2 s. A punctual voter paused for longer than the office stayed open, and was in no count.

**Cause.** Three newcomers told of the lull, and ten connections that had outlived it counted against them. None had: all ten voters joined by other doors within a second.

**Fix.** Such a connection counts no more once its voter has joined by another.

**Test.** That seed, in `TestVillagesThatMisreadASign`, failed before.

**Cost.** An office now waits one way back after such a short outage. Voters in line can take back their own evidence against a liar, as they could by leaving.

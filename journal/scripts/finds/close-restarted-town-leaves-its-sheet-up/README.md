# After a power cut the last sheet holds newcomers at an idle town

**Rank 3**, since it ends within 2 min. It breaks WR8 (a new leader goes on from the last sheet) and WR10 (the billboard is empty unless a town is full).

**Steps** (2.5 min). A crowd opens a town's room, and a stall of 50 s gives it a lag of a minute. All three replicas are killed, and are back 2 s later. The whole crowd is served. 22 s after that, one newcomer runs `vote`.

**Expected:** she is served at once. **Got:** "The office is busy" for 59 s, with nobody in line.

**Cause.** `door.posted` is only in memory, so no replica inherits the sheet, and an office that is not full posts none. Since e0983bf5 the billboard shows a sheet with a lag for its whole life of 2 min, where it was 20 s. A leader that inherits nothing could post one sheet without a lag, once it has been in office for a few seconds and is not full.

`CONTROL=1` has no restart, and `MODE=leader` kills only the leader. She then waits 0 s. The script exits 2 now and then, when no room opens.

**Runs.** 3 of 3 on f50483ea and a620dc02 (18, 41 and 59 s). 0.11.0 passes. **After b9be3da3** it passes (1 s). A newcomer who comes within 20 s of the last sheet is still held: 28 s, with `time.sleep(8)` in place of 22.

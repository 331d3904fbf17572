# Half the voters' network is down, the other half answers the ring, and the town closes with no mark

**Rank 1. New in 666da62f**: 0.11.0 waits, and counts all. It breaks C17 and C38.

**Steps** (3 min). Half of a town's voters are on each of two networks. One is cut outright, 19 s before last call, with twelve of its voters in line. On the other, 34 more vote, two a second, and then nobody. Ten more on the dead network begin before last call, and stay. It returns 10 s after the closing time.

**Expected:** twelve missing voters take 48 others, and only about 25 came, so the town waits. **Got:** `their network works`, 32 of 32. It closes on time, refuses all 22, and has no mark. Ten are on no list.

**Cause.** A door keeps its *last* 32 farewells, and the ring waits for a quiet. So 16 s after an outage all farewells are from after it, and are by construction on the network that works: the guard of an eighth sees no silent device, however large the dead network is. Each of those voters has also been counted already by `noteThrough`, and `missing.forgetStopped` counts her again. The docs' "fewer than an eighth of them" reads as a small network, and is any network here.

**To mend it,** count only farewells from before the first loss (`m.fell`), or let no ring end a `missing` once anybody has got through since (`len(m.through) > 0`).

`CONTROL=1` has nobody vote on the other network. The town then waits, and counts all.

**Runs** (a620dc02). It showed in 2 of 2 runs, and the control passed.

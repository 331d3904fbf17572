# A town that starts with slow clocks still counts latecomers, although most of its keepers are right

Rank 2 (a wrong total; slow clocks and one ordinary fault). It is what is left of `slow-clocks-at-a-start`; by its code 0.11.0 has it too.

**Promise.** C3, TM1, and issue 76 point 4: "goes by a majority of its keepers, or says that it cannot tell and makes the time up". In both cases it does neither: no alarm, nothing in `waiting`, no mark for it in the seal.

| Case | Steps | Cause |
| --- | --- | --- |
| default | Four offices. Keeper C is down and left out. A restarts 40 s slow. Two of its three keepers are right and answer | `overrules` wants three. guarantees.md line 308 excuses only "fewer than three keeper offices, or most of them silent or slow", and neither is so |
| `CASE=stagger` | Seven offices lose power. A and one keeper boot first, both 40 s slow. The five right keepers boot 8 s later, and only then can A start | `isEarly` calls `Clock()` during recovery. Dark keepers are not awaited, so own + one keeper make the time `Firm` before the office is ready, and five of six can never take it forward. Line 308 may be read to excuse this, but they all answer when the office starts to serve |

Ten voters who begin 6 s after the closing time are counted in each. `CONTROL=1` (no keeper down; the right keepers boot first) refuses all ten.

**Mend.** Let no time become firm before the recovery's reading is complete (`followLeader` also sets `firmTime` whether or not the leader's is firm). Where most answering keepers are later but too few to overrule, raise an alarm and mark the seal.

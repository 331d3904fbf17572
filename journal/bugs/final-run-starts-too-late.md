# With little overtime a final run started too late, or with too few

**Found by** CI: `faults/stale-line-note` served 58.4%, and its floor is 60. A model then ran it 20 times, on this code and an older, and 6 runs missed the floor. We had taken it for [mended](final-run-staked-on-short-overtime.md) after six good runs, and CI had passed three times since.

**Causes.** The first question's final batch waited for eight who had dropped out of the batch before. An outage came 3.6 s after last call, and lasted nearly to the hard stop, so some 45 who had been in line all along lost that question.
And as voters came back from it, a batch started each time that 30 were there. One dropout voids such a run, and most of them were void.

**Fix.** The rule for holding a run now covers its start too: with no room left for a failover, a final batch waits for no single voter. And one that lacks its margin for dropouts then waits until it has had its floor for 0.75 s.
It first waited for as long as voters kept joining. Another model then had three keep rejoining, on real processes, and they held a town's only batch until it was too late.

| code | runs | served, % |
| --- | --- | --- |
| before | 12 | 54.9 to 85.3 |
| with the first rule | 10 | 64.6 to 85.8 |
| with both, as first written | 20 | 68.9 to 93.8 |
| with both | 18 | 70.0 to 92.4 |

Each run had two cores, on a busy machine.

**Cost.** With so little overtime, a voter who is away at last call can miss the final batch, and the seal lists it. With the default, both rules begin only about 10 s before the hard stop.

**Tests.** `TestAnOfficeWithLittleOvertimeStartsItsFinalRunWithoutThoseWhoAreAway`, `TestAnOfficeWithLittleOvertimeStartsNoBareFloorWhileVotersAreJoining`, `TestVotersWhoKeepRejoiningDoNotHoldABareFloor`.

# A rehearsal opened before its voters had made their ballots

**Found by** `faults/overload-32`. It served everybody on a quiet host, and 55 to 67% when the host stole processor time. In the two such runs whose output we have, the simulated voters lagged by 3.6 and 4.7 s, and in quiet ones by 0.1.

**Cause.** The voters make their ballots before the vote, in a time that was guessed at 2.5 ms of a core for each. With twelve options one takes 2.15 ms, and 3 of the 32 cores are the office's, so a tenth was to spare.
Whoever was left made 64 drafts during the vote, which is 69 ms, at 800 voters a second. That takes up to 55 cores.

On eight cores, with the office's three left alone, these are single runs:

| Voters who had their ballots | The city's voters with receipts |
| --- | --- |
| Half | 2,127 |
| All | 6,855 |

The voters lagged in both, since eight cores are too few. We could not run it on 32 under steal, so that this was the cause there is inferred.

**Fix.** If under 95% have their ballots, the rehearsal sets up again before its first voter, with half again the time that their rate calls for. The first guess now counts the options. No scenario, limit or seed has changed, and no vote is run twice.
A model that had not written this saw that a new set-up could hide a failure. So there is none after a crash, after an office gave no keys, or once a voter may have come, and the report notes a repeat.

**Cost.** `overload-32` opens 15 s later. A slow machine loses the first set-up, and may then wait for up to six minutes, twice.

**Test.** `TestOnlyVotersWhoLackedTimeHaveARehearsalSetUpAgain` has the decision. A test on real processes failed without the fix and passed with it, but needed keys within a second, which a busy machine does not promise. It was removed.

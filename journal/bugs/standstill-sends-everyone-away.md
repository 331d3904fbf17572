# After a standstill of a few seconds, everyone gave everyone up

**Found by** CI, in the scenario `checks/shared`. A model traced it.

**How it showed.** 42% of the voters were served, against a floor of 95, and 32 who were punctual were in no count. The simulated voters of that scenario, and of another that ran beside it, were both 3.3 s late. So the whole machine had probably stood still.
With every process stopped for 3.7 s, the same scenario served 86 to 99% in six runs on a busy machine, and three of them missed the floor. We never saw a run as bad as CI's, nor a voter in no count.

**Causes.**

1. Each party blamed the others for the time that it had lost itself. On waking, a voter found its door silent, a door found its leader unheard, and a leader found its majority gone, before any had read what was waiting. Over a thousand voters then dialled again at once, behind those who had come meanwhile.
2. The scenario had no room for that. It used 5.8 of its 6 cores at the peak, where 0.7.0 used 4.7. The fixes of this release write five times as many entries, each with its witnesses. Once the cores were full, dials ran out, and were made again, until the hard stop.
3. Two fifths of the simulated voters' work was making ballots, for which real phones have their own processors. A rehearsal does that [before the vote](../generator.md), but only from 20,000 ballots up, however few its cores. This one has 16,000.

**Fix.** A voter, door or leader whose own timer is a second late gives nobody up for 0.75 s. Such a leader has its voters join again on the connections that they have, [unless they are far](woken-leader-recalls-a-slow-voter.md). A voter does so once for each silence, so a tab whose timers are always late still leaves a dead door. The time is made up at the close as before.

**A change that we undid.** We also had ballots made beforehand from 600 for each core, which brought the peak down to 5.0 cores. Another model found the checks as strict, but the conditions easier, in some 26 scenarios. So the threshold is 20,000 again.

With that change and the fix, three runs with a stop 13, 16 and 19 s after the opening each served over 99%. With the change alone, one of two runs missed the floor. The fix alone has not been measured with a stop, and four of five runs with only parts of it missed the floor. Causes 2 and 3 remain.

These runs alternated on a quiet AMD EPYC, each on six cores. There the old code kept the floor too. The stop came 16 s after the opening, and those runs had no `--watch`.

| code | stop | `service_s` p99 | `total_s` | replicas' CPU, ms a voter |
| --- | --- | --- | --- | --- |
| before | none | 7.1, 7.5, 7.1 | 17.9, 17.5, 17.7 | 16.7, 17.8, 15.7 |
| after | none | 8.8, 7.2, 6.5 | 18.2, 17.6, 17.5 | 16.5, 17.0, 16.3 |
| before | 3.7 s | 12.4, 27.5, 11.7 | 28.7, 29.3, 28.6 | 15.6, 22.5, 14.1 |
| after | 3.7 s | 7.4, 7.7, 8.2 | 25.2, 25.3, 25.5 | 14.5, 15.4, 14.6 |

"Before" is c91aff6d. "After" is 47c2b985, which has that change and a dozen other fixes too. One of its stopped runs stranded 34 voters, and the seals listed them.

**Cost.** After a standstill of its own, a party is up to 0.75 s later to leave a peer that is really gone. A door that is paused and cut off together can so keep a voter for 3.75 s, where a close allows 3 s and the voter's way to another door.

**What is left.** The replicas still use about a third more processor than 0.7.0's here. A machine that is much slower, or stands still again and again, will fail the scenario. A voter whose device is too busy to get a join out by the roll call is in no count, and no office can know of it.

**Wrong guesses.** We looked for one costly function, and for needless elections. The profile was flat, and 0.7.0 had as many terms. The voter's patience alone did nothing: the leader and the doors then sent the same voters away.
A leader that simply kept its line for that time failed two older tests: it stranded five voters after a leap of its clocks, and stayed open too long after a pause of 20 s. One that went on sending them away missed the floor in one of two runs.
Running a scenario again when the machine has stood still would have hidden all this, so the suite does not.

**Tests.** `TestAStandstillOfAllSendsNobodyAway` fails without any one of the three parts. `TestAVoterWhoStoodStillSoonGivesUpADeadDoor` bounds the cost.

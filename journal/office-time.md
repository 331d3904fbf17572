# Other offices have a say in an office's time

**Problem.** A model that had not written the code set the three clocks of one town a day ahead for 5 s, on real processes. The town closed for good, 12 hours early, and the monitor said that all was well. An office's time was the latest that a majority of its own clocks had reached. Its keepers' clocks were read with every answer, but decided only while its own differed. Three machines of one office usually share one time server, so they are not three independent witnesses.

## What cannot be undone and goes by a clock

| Step | Where it takes the time |
| --- | --- |
| Opening, last call, close and hard stop; the dates of tickets and seals | The leader's `Replica.Clock`. Doors and followers have the leader's word |
| The end of paper hours, orders of extension, returns | The same |
| A holder's share of a count, and the end of the embargo | The same, at the holder or the town |
| Recording an office as failed | The same, at the parent |
| The end of the day for notices | The same. The results' server stopped asking by the replicas' raw clocks, and now needs its own clock to agree |
| Showing receipts and dockets, which is withheld while voting goes on | It went by the machine's clock, and now goes by the office's time, if the replica has ever known that |
| Destroying secrets | It went by the clock of the official's machine. It now needs [the towns' own word](what-an-archive-cannot-show.md) that their notices have ended |
| `recover`, and `secrets destroy --abandon` | They still read the clock of the official's machine. But the first also needs a closing that the town has signed by its own time, and the second is an override that names the question |
| Numbers of processes and terms that are drawn from the clock | They only have to grow, and each is also made greater than the last one known. A fast clock costs nothing |

So nearly everything already had one source, and the fix is in that source.

## Options

| Option | Verdict |
| --- | --- |
| Ask the keepers before each such step | Each step needs its own gate, and a forgotten one is a bug. It adds a round trip to every close, and does nothing for clocks that are set back, which admit latecomers |
| Never go beyond the keepers' time | One keeper office whose clocks are set back would hold a town open, where it is the only keeper |
| A plain majority of offices | A town and one of its two keepers on one time server would still close the town |
| Keepers answer with their office's time, not their clocks | Every office would hold every other, and no correction could ever spread |
| Believe a step only after it has lasted a minute | A longer fault still closes the town |
| A vote of the own clocks, the running time and each keeper office (chosen) | One rule, in `internal/node/clock`. While all agree, the time is exactly what it was before, so a calm close is no later |

The running time is the office's last time, carried on by the steady clocks, which no time server sets. It is what lets an office ride out a step while no keeper answers, and what breaks the tie with a single keeper.

## Wrong guesses

- We first gave the running time a vote from the start. But if a slow keeper answers first after a restart, the earlier time wins one to one, and would then have held out against the office and its other keeper. The running time now has a vote only once two voters have agreed on it.
- We first counted only answers of the last 2 s. An idle leader asks every 30 s, so the keeper that shares the fault could answer first and decide alone. An older answer now still defends the running time.
- Those older answers then held on to a steady clock that ran fast, since it had carried them along too, and `TestFastTimeSourceDoesNotCarryTheClockAlongWithoutWitnesses` failed. Where the office's own time agrees with the running time, the two are now one candidate.

## What remains

- If an office and most of its keepers are wrong alike, it goes by them. Nothing that it can reach knows better.
- If the steady clocks of most replicas run fast alike, two keepers put the time right with each answer, which an idle leader asks for every 30 s. One keeper alone is outvoted.
- After a start, an office never goes beyond its own clocks. With a single keeper it takes the earlier of the two times after a pause too, so it is late if either is slow.

The monitor compares each office's phase with its own clock, and raises the alarm in all of these cases once an office has opened or closed at the wrong time.

**Tests.** `clock.TestDecide`, `TestWrongClocksOfAWholeTownOpenAndCloseNothing`, `TestWrongClocksOfTwoOfficesCloseNoTown`, `TestClocksThatAreSetBackAdmitNoLatecomer`, `TestWrongClocksOfAParentRecordNoTownAsFailed`, `TestWrongClocksOfATownLiftNoEmbargo` and `monitor.TestAnOfficeWhoseStateContradictsTheTimeRaisesTheAlarm`.

## The check by a model that had not written the code

It crossed four upsets (a failover, a restart, a pause of all replicas and one of the leader) with one to three keepers, and with clocks that were a day ahead at the town, at one keeper, at both of those or at two keepers. The wrong offices answered 100 ms before the others. In 10 of the 44 cases the town closed although some office knew better.

| What closed the town | Cause | Now |
| --- | --- | --- |
| One fast keeper, and a restart or a pause of a town whose own clocks were right | The own time could stand only if a keeper agreed with it, so the keeper's time won unopposed. On real processes, 22 of 22 residents were refused after a pause of 3 s. Release 0.10.0 passed that script | The own time also stands if a keeper is past it, and the tie goes to the earlier |
| Two fast offices and a pause | A pause threw the running time away, although it is still right after one | One poll is held as after a pause and one as after a leap, and the earlier time wins |
| The town and one of three keepers fast, and a restart | The first answer made the time firm, which then outvoted the other two | A time does not win while the keepers that are awaited could elect an earlier one |

Two cases were left. In both a town with two keepers restarts while two of the three offices are fast. If the town is one of them, nothing that it can reach outvotes them. If they are the two keepers, the town closed for good, where 0.10.0 stayed open. We first accepted that, because such a town hears just what a town with slow clocks and right keepers hears, which takes one fault and not two. But that weighed how likely the two faults are, and not their harm. An early close loses votes and cannot be undone. A late one admits latecomers who have seen no count, and ends when the clocks are set. So **keepers may now hold the time back, and never take it forward.** A town that restarts with slow clocks is late, as it was in 0.10.0. Since then, [most of the keepers can overrule a start](bugs/slow-clocks-at-a-start.md).

We then took out each older rule in `replica/clock.go` in turn, to see which the vote had made needless.

| Rule | Without it | Now |
| --- | --- | --- |
| After a gap, clocks that differ give no time until a keeper has answered | The vote gives no time then either | Deleted |
| Keepers say which of two differing clocks of the office is right, forward and back | `TestWitnessesSayWhichOfTwoClocksIsRight` fails | Kept |
| One fast steady clock does not carry the time along | Both `TestFastTimeSourceDoesNotCarryTheClockAlong` tests fail | Kept |
| A late message does not take the time back at once, and an election does not either | No test of the clocks fails. But the vote ignores differences of under 2 s, and these rules act from 0.2 s | Kept |

The rule for an office without any keeper never ran, since a federation has at least two offices and one keeper is always listed. It is deleted.

**Two slow keepers do take a right town's time back.** That looks the same as steady clocks that have run fast, and is the safer reading. A step back of an hour that passed left no mark on the seal, and the town closed on time. One that lasted held the town open, and its neighbour's count stayed in until the clocks were set. A close is an entry of the log, so no step back undoes it.

**Raw clocks.** A replica that never learnt its office's time still goes by its own clock to show receipts and dockets, as it did in 0.10.0. It may be the last of its office, and then has the only proof of what was saved. The paper voters of each town in a shared box also need a close in the applied log, and a replica that restarted alone with a fast clock showed none.

**Not explained.** A script that fills a town's line of 1 Mbit/s once found no ready leader for 20 s on a busy machine. With all servers paused for 3 s we saw that once more, in the first 3 runs of this code, and not in 29 further runs that would have shown the replicas' statuses. Release 0.10.0 did not show it in 17 runs, which is too few to tell the two apart. Neither an election nor a replica's readiness reads the voted time, so we know of no way in which it could be the cause.

**Tests.** `TestFastClocksOfSomeOfficesCloseNoTownThatIsUpset`, `TestSlowClocksOfBothKeepersLeaveNoTraceOnceTheyAreSet` and `TestNoCountIsOutWhileSlowKeepersHoldATownOpen`.

# Joins are kept in guestbooks, outside the log

## The problem

A seal lists the voters who asked in time and were not served. It takes them from the log, and only the leader put them there. That gave two wrong answers.

- *failover-forgets-last-joins*: a door gave its ticket at once, and the join then took about 50 ms to reach the log. A failure in that time lost it. So did a time without a leader, or a lost message from the door to the leader.
- *leader-hides-unserved*: a lying leader could leave a join out of the log, even if an honest door had passed it on.

Logging each join is also costly. In a twelfth of the closing rush, joins were 81% of the entries of release 0.10.0.

It was mended in two steps. First each door kept its own joins while the leader still logged them all. That ended the first bug, narrowed the second, and cost one more sync. Then the entries went.

## What was built

Each replica has a **guestbook**, a small file of joins. One rule holds at all times: a waiting voter's join is in the log, or synced in the books of a majority. A close counts only with the **seconds** of a majority, each of which is one replica's signed list of its book. The two majorities share a replica. [protocol.md](../docs/protocol.md#the-guestbook) has the steps.

The leader gets each join anyway, and sends it to the followers that lack it. At first it sent it only to as many as a majority needs, which [lost joins that 0.10.0 kept](#the-check). The figures below are of that design, unless they say otherwise. A book checks another server's join only when it needs it: to log it, to hand it on, to list it, or because a different request of that voter has come. Most are never checked a second time.

The file holds what the log's entries of waiters hold: a credential's signed request, and no token. It needs no backup, and a rebuilt replica starts with an empty one. It holds no secret, so `secrets destroy` has nothing to do with it.

## The options

`TestWhatAVoterCosts` counts the events of all the simulated machines for one voter. The village has a voter every 3 s, and the town has ten a second. Messages include the heartbeats of the other offices.

| | Village: entries, syncs, messages | Town: the same | Outlasts a power cut that ends one disk |
| --- | --- | --- | --- |
| Release 0.10.0's way: an entry for each join | 1.93, 14.0, 102 | 0.93, 2.99, 7.5 | Yes |
| Books, and still an entry for each join | 1.93, 15.0, 102 | 0.93, 3.99, 7.5 | Yes |
| **Books only: all replicas sync each join** | 0.93, 11.3, 91 | 0.06, 3.16, 5.6 | Yes |
| Books only: a majority syncs each join | 0.93, 10.3, 90 | 0.06, 2.25, 4.5 | Yes |
| Books only: the door alone syncs it | 0.93, 9.3, 89 | 0.03, 1.25, 3.5 | No |

The third row is what stands. The fifth was a trial of a few lines, which the history of this folder has as a patch. The fifth is the cheapest, but for 2 to 4 s a join is on one disk. To send it to the others without a sync would not help, since a power cut takes their memory. So two syncs are the floor for a join that shares them with no other.

On real processes, four cores ran the commit before the entries went and the one after it, in turn and twice each. The **slice** is every twelfth town of `rush.json`, measured from 12 to 32 s. The villages have a voter every 3 s each, and are measured from 16 to 40 s. Both spans lie in the minute before last call, so they include the pulses. Equal runs can differ by 15% in CPU, so the villages' gain in it is not established.

| For one voter | Slice, before | After | Villages, before | After |
| --- | --- | --- | --- | --- |
| CPU, ms | 5.48, 5.17 | 4.23, 4.43 | 51.4, 58.6 | 50.0, 52.2 |
| Entries | 0.61, 0.61 | 0.15, 0.14 | 4.7, 4.8 | 2.3, 2.2 |
| Syncs | 4.35, 4.34 | 3.17, 3.09 | 34.8, 35.3 | 29.9, 29.9 |
| Messages | 8.5, 8.5 | 6.5, 6.3 | 184, 187 | 171, 170 |
| Context switches | 51, 52 | 42, 41 | 504, 516 | 465, 469 |
| Packets | 50, 51 | 47, 46 | 383, 391 | 356, 359 |
| `service_s.p99` | 1.15, 1.14 | 1.14, 1.14 | 8.34, 8.35 | 8.34, 8.34 |

These figures are from before the third replica synced each join too, which the check found necessary. That costs a town 0.9 more syncs for a voter, and the CPU was not measured again by itself.

In the slice the books still make 1.47 syncs and about 0.5 messages for a voter. Their writes are 5% of the CPU, without the waking, and no other part of a join's path in the node is over 1%. Nearly all of a small office's voters use the leader's door, so we were wrong to expect that most joins would need no message. `fdatasync` was no cheaper than `fsync` in a loop of such writes (303 and 239 µs against 296 and 311).

**A door's syncs can be shared,** which is [guestbook-shared-syncs.patch](guestbook-shared-syncs.patch). They are then at least 50 ms apart, unless a voter who waits for one is called or hangs up, so only tickets are held back. The slice's syncs fell from 3.03 to 2.51 in both pairs of runs, and at 100 voters a second the simulation's fell from 1.33 to 0.57. The p99 stayed at 0.93 s, and the CPU was 4.36 and 4.38 ms against 4.17 and 4.81. It is not in, because `TestStorm` fails with it. That test wants runs in a quarter of its lanes, and its first 40 seeds then have them in 12 of 63, against 19 or 20. Over 200 seeds it is 105 of 296 against 113, and the storms themselves pass. So this looks like chance, since every sync moves the simulator's random numbers. The patch can go in once somebody else has judged that count. The random closes have not been run with it.

## The seconds

An earlier design had the followers complain of a leader that kept joins out of the log, and replace it. That took both of them and 12 s, so it did nothing for a voter who came just before the close. The seconds replace it. A leader that ignores joins now stays in office, and its close lists them all the same.

| Option | Why not |
| --- | --- |
| A follower signs only a close that lists all its joins | An honest close can cross a join on its way, and then needs another round trip, with no bound on their number. A second that carries its own list always takes one |
| Followers send their seconds unasked at the closing time, which would add no round trip | An office that stays open after an outage would close on lists that are minutes old |
| A follower refuses to sign the seal | The close is in the log by then, so the office would stall for good |
| A follower refuses to store such a close | The entry that mends it would wait behind it |
| A close without seconds counts, and marks its voters as uncounted | A key that is replaced between the seconds and the entry would then mark an honest close. The leader now just asks again |

A second names its term and closing time, and a follower gives none before that time. A liar can still collect them at the closing time, and so hide whoever comes later. It could as well have closed then, which is *leader-withholds-service*. Under manifest 5 the log of a vote may hold a close without seconds, which must still count, so there a liar can leave them out.

## What went wrong on the way

At first the leader's call for ballots went ahead of the ticket, so that it need not wait for the disk. `TestTheNextLeaderServesAVoterWhomTheLastHadMet` then lost two voters: their devices had said that they had joined, and they left without a ticket. The call now waits behind the ticket.

The new syncs also moved the simulator's random numbers, and `TestNoOutageOfAddedDoorsCostsAPunctualVoterTheVote` then met an older fault of the close. All added doors and a replica pause for 20 s, and a voter truly reports a lull of 3.6 s. When the doors wake they report their pause, and the list then has one interruption of 21 s. The doors shut 47 s later, which is 2 s past the test's limit.

We first blamed the merging of the two reports. But that is by design, and costs at most the longest way back, which is 40.2 s there. The other 6.8 s came from the joins that had lain unread in the paused doors. Each seemed to have a round trip of 20 s, and the leader lengthened the way back for so slow a line. It now ignores a round trip that overlaps the trouble of the door that measured it. That alone did not help in 7 of 15 seeds, since the joins came ahead of the door's report. So an added door now reports as soon as it has a leader again (`TestAPausedDoorDoesNotPassForASlowLine`).

Taking the entries away showed three more faults.

- A leader whose book could not be written kept its joins only in memory (`TestAVoterWhoseDoorCouldNotWriteIsServedOrListedAsBefore`). A failed write now has the joins logged, or handed to the other replicas, at once.
- A new leader had learnt from the log who had joined since the last pulse, and expected them. Each record now has its time, and the leader asks the books.
- Village 8000370 of the random closes lost seven voters, because its voters now drew other doors. The network was down for 29 s, and the first 27 to get through came for receipts that they had missed. Only the very first of such voters was believed about the lull, and after the closing time it takes three. The old run had passed because three newcomers happened to be among them. Each such voter is now believed, once.

A run at full size then had a seal that lacked eleven voters, in a town whose leader had lost its link to one follower. We cannot show that they were at that follower's door. But the simulation of that case lost them: a replica without a leader handed nothing in, and the other two closed without it. It now hands its joins to whomever it reaches (`TestADoorWithoutALeaderHandsItsJoinsToThoseThatItReaches`).

## The check of the first step

The complaints that this table mentions are gone. A model that had not written the change read it, and tried it in the simulation and in tests of the book alone. It did not try it on real processes. It found and mended the following.

| What was wrong | The rule now |
| --- | --- |
| A slow disk held a voter's invitation for up to 500 ms, which is more than a run allows her. Other frames let the ticket out before the sync | All frames wait behind the ticket, and for at most 50 ms |
| The file started afresh only when the book was empty, which at a busy door it never is. It would have kept every join of the day | A record's slot is used again. After 600 voters at ten a second the file has 125 records, and 596 without that |
| One lying follower could hand in a latecomer's request after the doors had shut. The leader logged it, and a logged waiter is served | The leader logs none while the doors are shut, and only lists it |
| A slow log had every waiting join sent to all replicas every 2 s, and so added work to an overload | A join is handed in only if it is still lacking after the entries that were waiting have been applied |
| An honest leader proposed a join once, and never one that it believed to be logged. Under manifest 5 a voter's ninth request pushes out her eighth, so by our reading one voter could have had that leader unseated | The leader proposes a join for as long as it is missing. Followers complain only under manifest 6, and only before the closing time |
| A book took no join after the closing time, and an added door kept none | Books take them, since the leader now judges whether the doors have shut. An added door sends its joins to all replicas |
| A liar could fill its close with copies of one request, and so leave no room for the log's waiters | Such a close says that voters are uncounted |

An honest leader can still be unseated if both followers keep applying entries, and yet stay over 10 s behind it. That costs one election, at most every 12 s. We did not produce such a run.

## The check

A model that had not written the second step checked it.

**Against release 0.10.0.** The same simulations ran on both. Five voters join and give up, and the faults come 100 ms after their last ticket.

| Faults | 0.10.0 | With a majority's books | The rule now |
| --- | --- | --- | --- |
| Two disks are lost, with or without a power cut at the third | Lists them | Loses them if those two had the join | Every replica syncs each join |
| One follower has just been cut off, and the leader fails for good | Lists them | Loses them if the leader had picked that one | The same |
| One disk is lost, and another machine stays away | No close until it is back | The same, and then lists them | |
| A town of ten voters a second loses all its disks | Lists a voter from the next ballots on, which was 3.5 s in that run | Only after 14.5 s in that run | The leader logs those who wait just ahead of each entry with ballots |
| An idle town loses all its disks | The keepers have a join after 10 s | After 12 to 14 s | Those 10 s count from the join |

A third copy without a sync would have been cheaper, but a power cut takes it. So a join again costs as many syncs as in 0.10.0, and what the books save is the entries.

| For one voter, in `TestWhatAVoterCosts` | Village: entries, syncs, messages | Town: the same |
| --- | --- | --- |
| A majority's books | 0.93, 10.32, 80.9 | 0.06, 2.22, 3.78 |
| All books | 0.93, 11.32, 82.1 | 0.06, 3.13, 4.69 |
| And joins go ahead of ballots | 0.95, 11.38, 82.2 | 0.07, 3.16, 4.75 |
| And the 10 s count from the join | The same | The same |
| In place of that, all unhurried entries wait for only 6 s | The same | 0.07, 3.21, 4.90 |

**Other finds.**

| What was wrong | The rule now |
| --- | --- |
| A replica that could send but heard nothing handed in its joins under an old term, and the others dropped them. The seal had no mark | Joins are taken in any term |
| An honest follower's second left out all joins beyond 3,500, and the seal had no mark | It hands the rest to the leader first, whose close lists all that its book has by then |
| One voter's word on a lull counted twice: as a newcomer's, and again when she asked for her receipt. One liar so outvoted a connected voter | Each place on the roll counts once. Liars who have voted can still use their credentials for this, as those who have not could before |
| A later check found by reading that a replica dropped the join of a voter whose spare letter or reinstatement its log still lacked, as after a power cut or while it is cut off. She had a ticket all the same | Only a replica that has a leader asks whether a voter is entitled |
| The same check found that an added door which was cut off from only the leader went on giving tickets, and handed its joins to nobody. In the simulator the seal listed none of its ten voters | It sends them to the replicas that it reaches, and keeps them for the next leader |
| The liar in the tests of an early close sent one without seconds, which could not have counted anyway | It has seconds |

**What held.** We struck between the motion and the second, with three and five replicas, under manifests 5 and 6, and with two closing times. The faults were an extension, a failover, a restart, an empty, full or hanging disk, and a clock that was an hour off at a follower that the close needed. No close stalled. Nor did one whose motions or seconds were lost for 20 s. By our reading, every entry that is judged passes `LacksSeconds`, no other kind of entry closes a lane, and seconds that were examined before an amendment are examined again. A lying follower cannot block a close or list a forged request. It can have a latecomer listed.

The file has one thing that the log lacks, which is the time of the last joins to the millisecond. A record stays until its slot is used again. Like the log, the file is in no locked backup, and `secrets destroy` leaves it.

**On real processes,** six towns each had one follower's door struck from 12 s before last call until after the close. In each, 30 voters could reach all doors, and all of them were served. Another 20 could reach only that door, and gave up after 3 s.

| The door was | Of those 20 |
| --- | --- |
| Cut from its leader | All were listed |
| Cut from all servers for 4 s in every 5 | 3 were served, and 17 listed |
| Stopped for 1.9 s in every 1.93 | None got a ticket, and none was listed |
| Cut from all servers, both ways or one way | All got tickets. None was listed, and the seal had no mark |

The last row is [a limit](#what-no-rule-can-mend), since to the others such a door is a dead replica. It could also be what happened to the eleven voters at full size, if their devices got through to no other door. One run was made of each case.

We did not try added doors beyond the existing tests, an amendment at the close, or books of tens of thousands on real processes.

## What no rule can mend

**A join that reaches no disk.** In one run, a voter's join arrives at a door, the office loses its power before any write ends, and she never comes back. In the other, nobody comes and the power goes at the same moment. The disks are the same afterwards, so the seals are. What holds is that she has no ticket, so to her the office was simply down, and it serves her if she goes on trying (`TestAJoinThatReachedNoDiskGotNoTicket`). The same argument covers a join that has reached only a machine that stays away until the close, a disk that fails, or the memory of an added door that dies with the office. In those cases she may have a ticket. Withholding it would list nobody more, and a disk at an added door would only shorten the time in which this can happen.

**A join that only the liar has seen.** In one run, a voter reaches the lying leader's own door, which drops her join, and she gives up before her device tries another door. In the other, nobody comes. No honest machine gets a different byte, so no rule of theirs can list her. What holds is that she is served if she goes on trying (`TestALeadersDoorCannotKeepOutThoseWhoGoOnTrying`).

A model that had not written these two arguments has checked them, and both hold. They are now limits in [guarantees.md](../docs/guarantees.md#limits).

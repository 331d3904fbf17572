# Fewer events for an entry and for an idle second

## The problem

With [six keepers](spare-keepers.md) and [their reports in every certificate](liar-beside-an-old-disk.md), a voter of `rush.json` cost 7.4 to 8.2 ms of the servers' CPU, against 6.0 in 0.10.0. Nobody had measured each cause alone. The aims were 3.0 ms for that voter, and 15 ms for one in a village.

## Method

The *village* is 16 towns with one voter in three seconds each. The *slice* is every twelfth town of `rush.json`, each at its own rate. Both are measured in the last minute before last call, in which a leader also logs pulses and calls its neighbours.
The builds had counters of messages, syncs, timers and checks of signatures. All figures are for one voter, over all replicas.

The runs had four cores of a machine on which eight other jobs ran. A sync took from 1 to 65 ms, and equal builds differed by a fifth in CPU. **So only the counts tell the changes apart.** With about 130 voters, those of a village vary by up to 8%.

## Each cause alone

These are villages, one run each, side by side. All but the first have [joins outside the log](guestbook.md).

| Build | Messages | Syncs | Signatures made | Checked | Packets |
| --- | --- | --- | --- | --- | --- |
| 0.10.0 | 147 | 24 | 12 | 46 | 310 |
| Four keepers, which need no reports | 147 | 25 | 14 | 45 | 312 |
| Six keepers, without reports | 171 | 30 | 12 | 52 | 366 |
| Six keepers, with reports, in two runs | 168, 182 | 29, 32 | 29, 32 | 80, 87 | 357, 360 |

So six keepers cost a sixth more messages and a fifth more syncs. Their reports cost 18 signatures and 30 checks.

The counts also showed that an entry reached keepers 18 times, where the rule needs 8 and the lazy feeding of the others adds 3.

## Each change

Each row has those above it, and one run.

| Change | Messages | Syncs | Timers | Single checks | Packets |
| --- | --- | --- | --- | --- | --- |
| Before, in two runs | 168, 182 | 29, 32 | 55, 55 | 80, 87 | 357, 360 |
| A pulse just behind an entry gets no note of its own | 178 | 31 | 52 | 85 | 373 |
| No empty append at each heartbeat while a pulse waits for its note | **166** | 32 | 53 | 88 | 350 |
| The timer that watches a write ends with it | 162 | 30 | **38** | 84 | 343 |
| A certificate's reports are checked together | 158 | 30 | 37 | **51** | 335 |
| A neighbour that has just been heard is not called | 155 | 31 | 37 | 53 | 340 |
| Where entries are sparse, brisk beats end with the last voter | **133** | 30 | **28** | 50 | 295 |
| So do the quicker heartbeats. The keepers' clocks are worked out once for each answer | 128 | 29 | 26 | 50 | 279 |
| A pulse just ahead of an entry shares its note | **112** | **22** | 26 | **33** | 258 |

The third row also moves a follower's alarm at each message, so that it never rings while the leader lives. Eight reports take 0.08 to 0.11 ms together, and 0.05 ms each by themselves. That is with AVX-512 IFMA, and the gain is smaller without it.
The calls fell from 49 to 40 in the village, and from 1.0 to 0.6 in the slice, whose keepers answer often anyway.

## All together

The two builds differ only in these changes. The slices ran in turn, and the villages side by side.

| | Slice, before | After | Village, before | After |
| --- | --- | --- | --- | --- |
| CPU, ms | 4.11, 4.71 | 4.22, 4.24 | 47.6, 49.4 | 36.1, 37.8 |
| Context switches | 40, 41 | 36, 37 | 466, 471 | 362, 380 |
| Messages | 6.3, 6.3 | 4.8, 4.9 | 169, 166 | 108, 114 |
| Syncs | 3.09, 3.08 | 2.72, 2.78 | 29, 30 | 22, 23 |
| Packets | 46, 46 | 44, 45 | 357, 354 | 244, 255 |

So a village cost about a quarter less. That no longer holds in full: [the check](#the-check) took the idle beats out again, about half of the saved messages came back, and the CPU was not measured anew. **The slice's gain in CPU is within the noise,** and its p99 was 1.14 s in all four runs. `rush.json` itself was not run.

`silence.json` was cut to four towns and its first three faults, and ran once with each build. Those who met a fault had a p99 of 1.58 s before, and 1.72 s after. One pair on that machine cannot tell those apart.

`simulation.TestWhatAVoterCosts` guards the counts, now also with six keepers and up to last call.

## What it costs

**A village replaced a silent leader later, so those two changes were [taken out again](#the-check).** The figures above for a village include them.
A leader is brisk for 3 s after every entry, and its followers then wait 0.4 s for it, and otherwise 1.5 s. The changes ended that with the last voter, if entries usually came 1.5 s apart or more. We had expected a voter who arrives just after the fault to spend much of that time at the silent door anyway.

**A shorter outage can pass for a silence.** A neighbour was called each second, and is now called once it has been unheard for a second. So its signs of life may be 2 s apart, and an outage of 1 s can make up the 3 s. That was possible before too, but only when the leader's turns fell badly. It can only put a close off. While a round trip takes 0.2 s or more, a link is broken or a silence is being judged, the calls go as before.

## Wrong guesses, and what failed

- **The second note of each entry** was first put down to a pulse that follows the entry. That does happen, but mending it gained nothing that could be measured. The usual cause was the pulse before it: the new entry ended that pulse's wait, a moment before a majority had signed the entry itself.
- **We also suspected late quorums,** after which a note goes to all 18 keepers. A counter found none in a calm village.
- **Dropping every empty append** that tells a follower nothing broke four tests of liars. Such an append names the hash of the log's end, and so shows a follower that it has been given another chain. Only those for a waiting pulse are dropped.
- **Checking a note's two signatures together** took 0.07 ms, which is no clear gain.

## What was not built

The gains are computed from the counts.

| Idea | Gain | Why not |
| --- | --- | --- |
| Feeding the other ten keepers only by bytes, or every 30 s | 0.6 of 9 keepers' syncs in a town, and 2 of 11 in a village | A spare keeper that has died would go unnoticed for longer, and a third death in that time stops the office |
| Asking one follower for a receipt's signature | 2 messages and a sync an entry | The receipt would wait for that follower's disk, and not for the quicker of two |
| One commit path for the log, the proofs and the receipt | About 3 syncs and 4 messages an entry | A follower signs a receipt only once its entry has counted. To sign it with its acknowledgement, it would sign what may never count |
| Calling only half of the neighbours | 20 of a village's messages, in its last minute | A cut from just most of them would be seen a second later |
| Brisk beats 167 ms apart | 4 messages a second in a busy office | A late beat would unseat more leaders on a full machine |
| A pulse that rides with the next entry | 4 messages and 3 syncs a second in a town, in its last minute | Not tried |

A village's voter still takes about 40 calls, 31 heartbeats and other messages of Raft, and 22 to and from keepers. The aim of 15 ms is not in reach of these changes.

## The check

A model that had not written these changes read them, and aimed at them in the simulator.

**A village's voters felt the slower failover.** Voters came at random, and the leader was paused after a minute. The table has the time to a receipt for one more voter, who came within half a second of that. Each row is of the same 150 seeds.

| Build | One voter in 3 s: mean, median | One in 10 s |
| --- | --- | --- |
| 0.10.0 | 1.35 s, 1.11 s | 1.66 s, 1.78 s |
| Idle between voters | 1.75 s, 1.77 s | 1.82 s, 1.83 s |
| Without those two changes | 1.33 s, 1.08 s | 1.64 s, 1.76 s |

No gain in CPU may slow a failover that a voter feels, so they are now [a patch](idle-between-voters.patch). By the table of each change, that gives back about 27 of a village's 112 messages, and 56 of its 258 packets. The CPU was not measured again.
`TestAVillageReplacesALeaderThatFallsSilentBetweenVoters` guards it.

**A busy town never timed its neighbours.** Only the answer to a call gives the round trip, and a town that heard all its neighbours each second called none. It then took far relays for near ones, and could start its last run too late for the hard stop.
Messages now stand in for calls only while some call has been answered in the last 3 s (`TestNeighboursThatKeepTalkingAreStillTimed`). A cut is seen as before, since that goes by when a neighbour was last heard.

**The old test of the hard stop was wrong.** Release 0.10.0 fails it with 11 of 12 seeds, and passes only with the one that it had. The new one now also demands that each saved ballot had reached a door by the hard stop.

One false report is found in every place among up to 18 (`TestOneFalseReportIsFoundAmongAnyNumber`). Reading found no fault in the shared notes, the dropped appends, the timers or the remembered clocks.

`silence.json` was cut to four towns with 50 voters a second each, and ran in turn with 0.10.0 on four cores of a busy machine. These are the values of `service_faulted_s.p99`.

| Seed | 0.10.0 | This release |
| --- | --- | --- |
| 1 and 2, while other jobs shared those cores, and before the mends above | 2.32 s, 1.54 s | 1.29 s, 3.53 s |
| 4, 5 and 6 | 1.77 s, 1.59 s, 1.26 s | 1.56 s, 1.82 s, 1.22 s |

The cores were full in the run of 3.53 s. So few runs show no difference. In the run of 1.82 s, six voters lodged late and took up to 4.7 s, which we did not trace.

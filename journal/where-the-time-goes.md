# Where the time goes

There were two runs at full size. The first came before the work on speed, and [the second](#the-second-run) after it.

## The questions

These were written down before any machine was borrowed. One machine carries a twelfth of the federation, and there the voters, the replicas and one disk share everything.
The last runs at [full size](full-size.md) were of 0.9.0. They gave the total's time, but not that of its steps, and a voter has since come to cost about 1.7 times as much.

1. When have half, 90% and all of the 1,953 offices finished each phase of `lanvale-rush.json`, and how far is that from the hardware's limit?
2. Until the 90%, do the servers compute, send, sync or wait? All 1,800 towns mix and count in the same second, and 0.9.0's links then stalled for an unknown reason.
3. Who holds the total back, now that the close follows one rule, and that the embargo makes every count wait for the last town?
4. Where are the slowest 1% of the voters: in the capital, in villages, or on certain machines?

0.9.0 kept 58 machines of eight cores 70% busy, and collapsed on 40. So the smallest cluster that should answer these has about 88 for the servers.
The voters get 52, since 45 were once saturated. There is one run, with a seed that has not been used.

## The run

It was of 9353c82b with [the timeline](../internal/lab/rehearsal/README.md#the-timeline) added, before any work on speed, and with seed 91107. It had the full size: 5,859 replicas on 88 virtual machines of eight AMD cores with IFMA, and 4.1 million voters on 52 more. It took 213 core-hours.

**The run failed.** 91.1% voted, and the total came after 151 s. In 0.9.0 those were 99.9% and 31 s, on 58 machines.
The machines' hosts took 17% of the servers' time, over 30% on 15 of them, and 64% on the worst. We did not record that for 0.9.0, so **the two runs do not show how much of the difference is ours.**
The report also calls the run void, since 23 of the voters' machines were at some time over 90% busy while over 5% of their voters went unserved. So read it as one run of a federation in which a sixth of the machines are slow.

## The table

The job took **308.8 s** from the opening to the federal total. Its limit is **158.4 s**, of which 158 s are the scenario's fixed hours.
Times are in seconds. The shares are of all 704 cores, from the 90% of the phase before to that of this one, and the rush's begin at the opening.

| Phase, and what it counts from | Limit | Offices: half, 90%, last | Machines: half, 90%, last | Long tail | Computing | Kernel | Tunnel and others | Disk | Idle | Stolen | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Opening, from the command | 3 | 10.7, 12.8, 17.8 | 14.4, 16.5, 17.8 | 5.0 | 11% | 12% | 24% | 1% | 39% | 13% | **Slower machines,** for 148 of the last 196. M1518 was on machine 24, which had 45% stolen |
| Rush, from last call | 1.0 | 2.0, 37.3, 185.9 | 82.5, 155.0, 185.9 | 148.6 | 18% | 14% | 16% | 3% | 32% | 17% | **Slower machines,** for 150 of the last 180, and 102 had an election. M0074, M0125 and M0089 each had replicas on both 77 and 79 |
| Close logged, from the closing time | 0.03 | 4.0, 30.5, 144.0 | 61.1, 114.1, 144.0 | 113.6 | 12% | 10% | 16% | 2% | 44% | 16% | **Slower machines,** for 154 of the last 180. M0089's seal says that it was down from 75 to 119 s. It closed 114 s after its hard stop |
| Last mix | 0.14 | 9.1, 37.5, 146.6 | 81.1, 129.6, 146.6 | 109.1 | 8% | 9% | 12% | 1% | 46% | 24% | 141 of the last 180 had closed late |
| Sum recorded by the holders | 0.2 | 10.1, 38.7, 146.7 | 81.3, 131.4, 146.7 | 107.9 | 7% | 8% | 11% | 1% | 50% | 24% | 175 of the last 180 had mixed late |
| Embargo over | 0.2 | 144.7, 144.7, 146.7 | 144.7, 144.8, 146.7 | 2.0 | 4% | 4% | 8% | 0% | 69% | 15% | **Waiting for others:** nearly all towns waited for M0089's close |
| Count | 0.24 | 144.8, 145.0, 150.6 | 145.2, 145.3, 150.6 | 5.6 | 16% | 11% | 12% | 3% | 43% | 16% | **A slower machine:** M0125, on 59, 77 and 79, took 5.9 s where most took 0.1 s |
| Seal | 0.26 | 144.8, 145.0, 150.6 | 145.2, 145.3, 150.6 | 5.6 | 13% | 10% | 11% | 3% | 48% | 16% | The same |
| Provinces' totals | 0.30 | 145.1, 145.3, 150.7 | 145.3, 146.8, 150.7 | 5.4 | 7% | 6% | 9% | 1% | 63% | 14% | **Waiting for others:** P125 for M0125 |
| Regions' totals | 0.33 | 145.4, 147.7, 150.8 | 145.4, 147.7, 150.8 | 3.0 | 4% | 3% | 7% | 0% | 74% | 12% | R05 for P125 |
| Federal total | **0.37** | **150.8** | 150.8 | | 3% | 2% | 5% | 0% | 79% | 11% | For R05 |

| Single requests | Limit | Typical | Slowest 1% |
| --- | --- | --- | --- |
| `service_s` | 0.44, and 1.0 for the slowest 1% | **1.30** | **never:** 326,277 of 3.7 million were not served |
| The same, for those who came in the rush's first ten seconds at the full rate, and in its last | The same | 0.98, and 5.8 | never |
| `service_faulted_s` | | 43.4 | never |
| `leave_s` | 0.81 and 10.4, to fill batches | 2.88 | 96.6, of those who were served |

A machine has finished once every office with a replica on it has. Each has about 67, so nearly every machine has one of the last tenth.
"Kernel" is the kernel's time for the replicas. In a profile of machine 61 at the peak, 22% of that was sockets, 25% the disk, 36% waking and sleeping, and 17% the rest. So **sending** took about 4% of the cores there, and the tunnel that carries the packets 11% more.
Of the replicas' whole CPU there, 26% was cryptography.

**How the limits were counted.** They are calculations. A voter's is that of [the model](roofline.md) in which no office is ever late. The close's is its chain of steps at offices that have nothing else to do, with round trips of 4 and 20 ms, and 28 ms for each entry. The opening's is the replicas' own CPU in this run, spread over all cores.
Neither the processors nor the disks set a limit. A voter needs about 1.2 ms of CPU with durable joins, so 30,000 a second need 36 of the 704 cores. The close's 270 CPU-seconds, as estimated from one machine, are 0.4 s of them.
In the rush the replicas took 8.6 ms for each voter who came, which is seven times that floor.

## The answers

**1 and 2. The machines waited, and by our reading for the network.** Up to the 90% of the rush, the cores were idle for a third of the time and on disk for 3%. A turn waited 0.09 ms for its replica, a job 4.5 ms for a processor, and a sync took 3.4 ms.
Voters who were served spent 17% of their wait on company, 46% until they were first called, which includes dialling, 6% on further runs, and 31% from their last call to the receipt.

For each voter who came, the servers sent or took 200 packets, sent 56 kB, flushed a disk 4.2 times, and switched threads 240 times. Those figures include the redials.
The tunnel took 11 µs for a packet, and on no machine did it get more than about one core. We infer that it carries some 90,000 packets a second. The mean machine offered it 68,000, which leaves no room for a host that takes a third.
On such machines TCP sent up to 10% of its segments again, against under 1% on sound ones. The gates saw queues 85,000 times and losses only 95 times.

**The trouble then fed itself.** Arrivals were level from 30 s on, yet the median service grew with every twenty seconds. Links timed out 41,000 times, and were dialled again. There were 835 elections for 196 killed leaders.
558 gates dropped 42 million dials, four fifths of them for the network. Nine machines had under 30% stolen and still tipped over, among them 67 with 6%. Two minutes after the last arrival the servers still took half as many connections a second as at the peak.

| Replicas on one of the 24 machines that had 30% stolen, or sent 2.5% again | Towns | Those with unserved voters | Close logged: half, 90%, last |
| --- | --- | --- | --- |
| none | 676 | 11 | 0.2, 24.4, 67.8 |
| one | 760 | 33 | 4.1, 30.1, 83.7 |
| two | 320 | 99 | 30.1, 60.7, 144.0 |
| three | 44 | 26 | 35.8, 90.7, 135.5 |

**3. One town holds all counts back.** After M0089 had closed, 90% of the towns sealed within a second, and 90% of the provinces within 1.3 s. So counting and adding up are near their limit, even when all do it at once. Behind that town stand three more delays.

| Delay | Measured |
| --- | --- |
| A town whose leader is killed 0.1 s before the close makes that up, even if the next one leads 20 ms later | Four fifths of those 90 closed after 24 to 30 s. The built-in town does the same on an idle machine, so **no run of this scenario with this code can have its total in under 24 s** |
| The last mix | It took the 703 towns that closed on time 3.7 s at the median and 11 s at the 90%, against a limit of 0.12 s. The cores were a third idle, and servers dialled each other six to eight times as often as in the rush. It is not traced further |
| A wait of 3 to 6 s before the close | 265 towns had it, and most of their seals list no interruption. It is not traced |

M0089 had one leader from 47 s after the closing time, and still needed 97 s to log the close, while the links to its followers broke again and again.

**4. On certain machines.** The unserved were in 169 towns. The worst were M0011, M0013 and M0037, which each had a replica on a machine with over 35% stolen.
The capital's three machines were sound, and it served 1,300 a second until its leader was killed. It then had 87 s of backlog and dropped 1.6 million dials, as [once in 0.9.0](full-size.md#the-second-try).

## What the checker found

No audited total was wrong, as far as the audit got. 2,034 sealed logs had exactly the counts that their voters meant. For six more, some voters' machines could not read the batches in time.
The late total left the audit 30 s, so 312 of the 1,800 towns were not audited. All 365,416 voters whom the report calls `lost` were on machines that had not finished. **So the run does not show that every receipt is in the total.**

| Violation | Trace |
| --- | --- |
| **11 punctual voters of M1732 are in no count, and its seal has no mark** | Its leader was on machine 46, which had 55% stolen. The link to one follower was down for most of the time from 21 s before last call until after the close. Those voters were told *unheard* 77 s after the close. Their histories were not kept, so we do not know whether they had reached that door. In the simulator, a door that is cut from its leader in that way gave the same result |
| 7,156 punctual voters of seven towns are in no count | Those seals say `cut-short`, and give their non-voters. The checker accepts only "could not count". In the histories that we read, dials went unanswered until after the hard stop. At M0752 no gate dropped any, so that town saw little of it |
| 37,753 voters never had an answer | Those whose histories we read were at towns on the slowest machines, and still dialling when the time ran out |
| Two voters of M0667 were listed as not served, with time to spare | They ran on a voters' machine that had collapsed |
| M1282 said that it could not count, and the checker saw no cause | Its seal says that it was down from 1 to 12 s after the closing time |

The run also showed two faults of the rehearsal, which are mended. A machine whose voters had used up all the time skipped its audit without saying so. And the timeline judged a machine's speed only by a signature, which takes no longer when the host steals time.

## Wrong guesses

- We sized the cluster by CPU, and the cores were a third idle. Stolen time and, by our reading, packets were the limit.
- We expected the count of 1,800 towns at once to be slow. It took 0.3 s.
- We kept only a sample of the unserved voters' histories, and the one town that mattered most was not in it.

## What follows

1. **Send fewer packets for each voter.** That is what runs out first here, and each redial and repeated message adds to it when there is least room.
2. **Let an overload end.** A slow machine should cost its own offices time, and they should recover once it does. Leaders could move off such a machine, and gates should open when the crowd has gone.
3. **Shorten the close's tail,** since the embargo makes it everybody's: first the 24 s after a leader's death, then the last mix, then a close that misses its hard stop.
4. Only then does less CPU for a voter shorten any wait on this hardware.

## The second run

### Its questions

These too were written before any machine was borrowed. Since the first run, joins need no entries, a voter costs fewer messages, [a machine whose link is full gives way](slow-machines.md), and the close waits less.
Each of those was measured on a few cores with made-up faults. The first run failed on its hosts' stolen time and on the tunnels' packets, and one machine has neither.

1. Does the collapse end? That is, do slow machines still lose their towns' voters, and do they recover once the crowd has gone?
2. What binds now: packets, processors, disks or waiting?
3. Who holds the total back?
4. Is every receipt in the total? The first run's audit did not finish.
5. Are there punctual voters who are in no count, under a seal with no mark?

There is one run, with the same scenario, the same 88 and 52 machines, and a seed that has not been used. Fewer machines could not be compared with the first run. It is reported whatever it shows.

### Its result

It was of 39db7ca0 with seed 91211, and took 146 core-hours. **It passed every check, and missed both targets for speed.** 99.95% voted, `service_s.p99` was 5.89 s against a target of 1.2 s, and the total came after 31.2 s against 3 s.

The machines were borrowed anew, and **their hosts took less this time, so not all of the gain is ours.** The rows from the stolen time to the flushes are of the span from 40 to 140 s.

| | First run | Second run |
| --- | --- | --- |
| Voted | 91.1% | 99.95% |
| `total_s` | 150.8 | 31.2 |
| Stolen from the servers: in all, and from the worst | 16%, 65% | 12%, 52% |
| Servers that had 30% stolen | 15 | 7 |
| Stolen from the voters' machines | 16% | 12% |
| Servers that sent 2.5% of their segments again | 18 | none |
| For each voter: packets, and kB sent | 202, 57 | 162, 56 |
| For each voter: switches of thread, and flushes | 242, 4.3 | 215, 3.1 |
| The replicas' CPU in the whole run, for each voter who came | 12.0 ms | 6.0 ms |
| Dials dropped | 42 million | 0.85 million |
| Elections, with 196 killed leaders | 835 | 251 |

The first run's costs include its collapse, so they overstate what the changes save on a calm machine. One pair of runs cannot give each change's share either.
Nor is the result better than [0.9.0's](full-size.md#the-figures), which had a p99 of 1.20, 1.23 and 7.95 s and the same 31 s on only 58 machines, with an unknown share stolen.

### Its table

The job took **189.2 s** from the opening to the federal total. Its limit is **158.4 s**, of which 158 s are the scenario's fixed hours. The columns and the limits are counted [as before](#the-table).

| Phase, and what it counts from | Limit | Offices: half, 90%, last | Machines: half, 90%, last | Long tail | Computing | Kernel | Tunnel and others | Disk | Idle | Stolen | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Opening, from the command | 2.4 | 8.1, 9.7, 12.7 | 10.5, 12.1, 12.7 | 3.0 | 12% | 13% | 26% | 1% | 40% | 7% | A slower machine, for 40 of the last 196, and nothing seen for the rest. The last three each had a replica on machine 38 |
| Rush, from last call | 1.0 | 0.6, 1.1, 4.6 | 2.2, 2.5, 4.6 | 3.5 | 11% | 10% | 14% | 2% | 49% | 13% | **More work,** for 85 of the last 180. The last was the capital, whose gates still dropped dials |
| Close logged, from the closing time | 0.03 | 0.13, 1.6, 30.1 | 24.7, 30.1, 30.1 | 28.5 | 17% | 11% | 23% | 3% | 36% | 11% | **A fault,** for 90 of the last 180: their leaders were killed. They and six others [waited for voters](#who-held-the-total) for 24 to 30 s |
| Last mix | 0.14 | 2.4, 4.9, 30.9 | 25.0, 30.6, 30.9 | 26.0 | 12% | 11% | 17% | 2% | 48% | 9% | 110 of the last 180 had closed late |
| Sum recorded by the holders | 0.2 | 2.9, 5.1, 31.0 | 25.1, 30.7, 31.0 | 25.9 | 9% | 8% | 11% | 1% | 64% | 8% | 176 of the last 180 had mixed late |
| Embargo over | 0.2 | 30.2, 30.2, 31.0 | 30.2, 30.7, 31.0 | 0.8 | 3% | 2% | 6% | 0% | 81% | 8% | **Waiting for others:** all towns waited for the four that closed at the hard stop |
| Count | 0.24 | 30.3, 30.4, 31.0 | 30.6, 30.8, 31.0 | 0.6 | 14% | 12% | 10% | 4% | 39% | 20% | M1424 had closed late |
| Seal | 0.26 | 30.3, 30.4, 31.1 | 30.6, 30.9, 31.1 | 0.6 | 12% | 11% | 10% | 4% | 45% | 18% | The same |
| Provinces' totals | 0.30 | 30.5, 30.8, 31.1 | 30.8, 30.9, 31.1 | 0.3 | 5% | 6% | 8% | 1% | 66% | 14% | **Waiting for others:** P112 for M1424 |
| Regions' totals | 0.33 | 30.9, 31.1, 31.2 | 30.9, 31.1, 31.2 | 0.1 | 3% | 2% | 5% | 0% | 78% | 11% | R04 for P112 |
| Federal total | **0.37** | **31.2** | 31.2 | | 4% | 3% | 6% | 0% | 75% | 12% | For R04 |

| Single requests | Limit | Typical | Slowest 1% |
| --- | --- | --- | --- |
| `service_s` | 0.44, and 1.0 for the slowest 1% | **0.59** | **5.89** |
| The same, for those who came in the rush's first ten seconds at the full rate, and in its last | The same | 0.62, and 0.56 | 19.1, and 1.38 |
| The same without the voters of [two machines](#the-slowest-voters), which we chose afterwards | The same | 0.59 | 1.88 |
| `service_faulted_s` | | 1.67 | 6.54 |
| `leave_s` | 0.81 and 10.5, to fill batches | 1.27 | 10.3 |

In a profile of machine 61 at the peak, 26% of the kernel's time for the replicas was sockets, 28% the disk, 29% waking and sleeping, and 17% the rest. So **sending** took about 3% of the cores there, and the tunnel 9% more. Cryptography was 25% of the replicas' CPU, which for a voter is five times its floor.
A turn waited 0.04 ms for its replica, a job 0.6 ms for a processor, and a sync took 2.1 ms.
Voters spent 62% of their wait on company, 13% until they were first called, 2% on further runs, and 23% from their last call to the receipt.

### Its answers

1. **No server collapsed.** Machines 62 and 87 had 52% and 46% stolen, where 33% had been enough in the first run. No server sent over 1.3% of its segments again from 40 to 140 s, and the median service did not grow. 41 leaders left a machine whose link was full, 23 of them 87. Two of the voters' machines did collapse, and recovered under the full load once their hosts took less.
2. **In the rush the servers were half idle, and packets bound only at single machines:** the capital's leader, and those two. At the close packets bound at most machines, by our reading.
3. **Towns that make up an interruption hold the total,** and no longer towns that cannot log their close.
4. **Every receipt is in the total.** All 1,953 offices were audited. None of the 6,257,059 saved ballots was lost.
5. **The checker found no punctual voter who stayed and was neither counted nor listed.** The first run's M1732 did not recur. But its cause was a collapse, so this run does not test that case.

### The slowest voters

Of the slowest 1%, which are 37,342 voters, 67% were in towns whose voters all ran on machine 131 or 94. Another 20% were in M0014, whose voters ran on 130 and 131. Those two machines had 4% of all voters.
Their hosts took about 60% for a time. Their tunnels then dropped up to 13,000 packets a second, and the voters on 131 dialled four times as often as those elsewhere. 94 had recovered by 70 s, and 131 by 130 s.

That is a fault of the rehearsal's machines, but it is also what a town's voters would meet behind one full line. The worst town was M0026, with a median of 13.7 s. Its own machines had at most 15% stolen, yet its seal says that it was `full` and `down` for 95 s. It served everybody who stayed.

The capital had 9% of the slowest, and one of its nine voters' machines was 94. Its leader's tunnel dropped 1,100 to 4,000 packets a second throughout the peak, while it carried 70,000 to 125,000. So a tunnel can carry more than the 90,000 that we inferred, but drops some from well below that.

### Who held the total

1,663 of the 1,800 towns closed within 2 s, and 96 took over 24 s. From 7 s after the closing time until 22 s, the servers were 80% idle. The total came 1.2 s after the last close.

| Towns | Closed after | Why |
| --- | --- | --- |
| All 90 whose leaders were killed 0.1 s before the closing time | 24.1 to 30.1 s | The rule owes voters a whole way back after any time down. 80 closed within 25 s, and those had been down for 0.09 s at the median. The last three had a replica on machine 46, which then had half of its time stolen, and were down for about 6 s |
| M0047, M0181 and M0335 | 25.1 to 28.7 s | Each had a replica on machine 76, which had half of its time stolen at the close, and was down for 1 to 2 s with a change of leader. In M0047 that change was **a handover by the new rule for full links.** A new leader does not know whom the last one awaited, so it waits in full. We cannot tell whether the town would have closed sooner without the handover |
| The capital | The hard stop, 30 s | Its gates dropped dials until 4.2 s after last call, and a large office's way back outlasts the hard stop |
| M0324 and M1050 | The hard stop | Each lists a `reported` interruption that began within 4 s of last call and never ended. Neither had a fault or an election. The logs do not say which sign it was, and it fits [lost goodbyes](late-seals.md) or a few dropouts who left together |
| Five towns with a replica on machine 87 | 5 to 11 s | Each lists a `reported` interruption that ended 3 to 9 s before last call. By our reading that one door dropped dials, as [foreseen](slow-machines.md#what-is-left) |

So the total would have taken 31 s even if no leader had been killed at the close.

**The last mix is slow only when all do it at once.** The 1,506 towns that closed within a second and had a sum to record took 2.0 s for it at the median, and 3.8 s at the 90%. The 80 that closed after 24 s took 0.35 and 0.62 s.
In the five seconds after the closing time the mean server sent or took 76,000 packets a second, against 55,000 in the rush. 54 of the 88 tunnels dropped over a hundred, servers dialled each other six times as often as in the rush, and the cores were 44% idle.

### What the checker found this time

There was no violation. These are the things that it allows, and that a reader should know.

| Finding | Trace |
| --- | --- |
| The capital's seal says that it could not count its line | By our reading of the rule, that follows from its late drops. All 182,553 of its voters who stayed were counted, yet the mark makes the result allow for its 810,000 non-voters |
| 1,988 voters dropped out and were not served | 395 of those whose histories we kept had come back in the last 1.7 s before the closing time, got in after their town's close, and were told *unheard*. In each of the 498 towns of which we kept unserved voters, the seal lists at least as many as not served |
| 154 voters were stranded | They were in six villages that never reached the floor, and are listed |
| 25,418 of 3.7 million enquiries failed | Nine in ten were from the two machines above |
| The capital kept no copies for nine other offices | From the start, its replicas logged that the rest of their disks of 32 GiB was kept for its own log. The first run's logs say the same. By our reading those offices had a keeper fewer, and the report does not show it |

### What stands in the way

| | Obstacle | The measurement that shows it |
| --- | --- | --- |
| The total, from 31 s to about 12 | **The way back, which is a rule and no work.** Among 1,800 towns some always have an interruption near the close, and the embargo makes that everybody's wait | 96 towns closed after over 24 s while the servers were 80% idle, and six of them had no leader killed at the close. The next one closed after 10.9 s |
| The total, from there to 3 s | One door's dropped dials, and then the burst of the last mix | The five towns on machine 87. The mix takes 2.0 s with all others, and 0.35 s without. The 33 questions whose districts had no town that waited 24 s had their totals after 2.1 to 7.2 s |
| `service_s.p99`, from 5.9 s to 1.9 | The voters' machines, whose redials fill a tunnel when its host is slow | The same run without those two machines |
| `service_s.p99`, from 1.9 s to 1.2 | By our reading, packets and slow hosts at single servers. It is not traced further | A voter still costs 162 packets, and the capital's leader dropped some throughout. Those who came in the last 30 s had 1.2 to 1.4 s |

The typical voter is within 1.4 times the limit, and so is the whole job, but only because its hours are fixed. The slowest 1% are at six times theirs, and the total at 84 times. More processors would shorten neither.

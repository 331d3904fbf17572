# The full size, while machines lose power

## The questions

These were written down before any machine was borrowed. [The last run at full size](where-the-time-goes.md#the-second-run) had 704 cores for its servers, which were half idle, and it lost only single replicas.
No run has had fewer than 464 cores and held, and none has lost whole machines. One machine cannot show either: it carries a twelfth of the federation, and has one disk and no network.

The scenario is `lanvale-rush.json` with one fault more: a tenth of the servers' machines lose power from 60 to 120 s, at the peak. Its own kills stay, two of them within that minute.

1. Do at most 400 cores carry 40,000 ballots a second through that, and serve 99.9% of the voters with no order from an official?
2. Is `service_s.p99` at most 1.5 s for those who met no fault? If not, what binds?
3. Are the others served within 15 s of the power's return? Some fifty offices will have had no majority for a minute, and six hundred replicas must catch up under the full load.
4. Is every receipt in the total, once those machines have lost what they had not synced?
5. Does the total come within 30 s, when leaders die at the close?

**The machines.** In the last run the servers used 260 cores, and the tunnel of each machine carried about 100,000 packets a second at most, whatever its cores. Fifty machines of eight cores would each need more than that.
So the servers get 95 machines of four cores, and the capital three of six to itself: 398 cores. We expect them to be two thirds busy before their hosts take any time.
The voters used 166 cores, and two of their 52 tunnels overflowed, so they get 60 machines of six cores.

Ten machines lose power. They are drawn by the run's seed from all but the first twelve, which hold the four largest cities. A disk that can lose power has only 8 GiB here, which is too little for those.
Each run has a seed that has not been used, and is reported whatever it shows.

## The first run

It was of 62a50f54 with seed 91309, and took 120 core-hours. **It failed: the processors were full.** No receipt was lost, every total was exact, and no office needed an order.
The report also calls it void, since seven of the voters' machines were at some time over 90% busy while over 5% of their voters went unserved. Those ran the voters of cities that were turning them away.

**We made a mistake in the set-up.** The ten machines were cut off by 60.4 s, and lost their unsynced writes by 67.5 s. Their replicas started again at 120 s, but their network came back only at 127 s.
So the outage lasted 67 s, and the report counts its last seven as no fault. That changes no verdict.

| | Target | Result |
| --- | --- | --- |
| Ballots a second at the peak | 40,000 | **36,131.** That is 44,700 before the outage, 36,500 in it, and 22,200 in the 18 s after it |
| Served | 99.9% | **97.5%,** and 98.45% of those who stayed. M0003 served 54% |
| `service_s`: median, p99 | 1.5 for the p99 | 1.77, **never** |
| Those who met the outage, from its end | 15 s | **Over 1% of 458,938 never** |
| Receipts in the total | All | All 6,082,317 |
| `total_s` | 30 | **49.9** |

The job took **207.9 s** from the opening to the federal total, against a limit of 158.4 s. The columns and limits are [as before](where-the-time-goes.md#the-table), with the opening's scaled to these cores, and the shares are of all 398 cores.

| Phase, and what it counts from | Limit | Offices: half, 90%, last | Machines: half, 90%, last | Long tail | Computing | Kernel | Tunnel and others | Disk | Idle | Stolen | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Opening, from the command | 4 | 12.7, 14.7, 18.1 | 15.9, 17.6, 18.1 | 3.4 | 17% | 15% | 37% | 1% | 26% | 5% | Nothing seen. Two towns are left out, whose three log files were lost with the power |
| Rush, from last call | 1.0 | 2.0, 13.8, 81.7 | 36.7, 41.0, 81.7 | 67.9 | 24% | 16% | 32% | 1% | 18% | 10% | **More work on full machines.** The last were M0003, M0007 and M0006 |
| Close logged, from the closing time | 0.03 | 8.4, 29.4, 32.2 | 30.1, 30.5, 32.2 | 2.8 | 19% | 13% | 28% | 1% | 31% | 8% | All of the last 180 were making up an interruption |
| Last mix | 0.14 | 9.1, 29.7, 49.6 | 30.9, 34.9, 49.6 | 19.9 | 9% | 8% | 17% | 1% | 55% | 9% | **M0002 mixed for 19 s,** M0009 for 10 and M0023 for 9. [See below](#three-late-mixes) |
| Embargo over | 0.2 | 32.3, 32.4, 49.7 | 32.4, 35.0, 49.7 | 17.3 | 14% | 9% | 20% | 1% | 47% | 8% | All waited for M0007's close, and those three for their sums |
| Count and seal | 0.26 | 32.5, 32.7, 49.8 | 32.9, 35.1, 49.8 | 17.1 | 24% | 15% | 28% | 2% | 22% | 9% | The same three |
| Provinces' totals | 0.30 | 32.8, 33.0, 49.9 | 33.0, 35.1, 49.9 | 16.8 | 16% | 11% | 22% | 2% | 40% | 8% | **Waiting for others:** P002 for M0002 |
| Federal total | **0.37** | **49.9** | 49.9 | | 4% | 3% | 9% | 0% | 76% | 6% | For R02 |

### What bound

**The processors.** These are the 85 machines of four cores that kept their power.

| | Busy | Stolen | Idle | Machines with at most 12% idle |
| --- | --- | --- | --- | --- |
| Before the outage | 71% | 8% | 21% | 17 |
| In it | 80% | 12% | 8% | 74 |
| In the 20 s after it | 82% | 13% | 5% | 81 |

- Only 40% of the cores went to the replicas in the rush, and 32% to the tunnels and the rest of the machines' own work. In a profile before the outage, handshakes were 16% of the replicas' CPU, and no other thing took more. So no small change would close the gap.
- A turn waited 6.5 ms for its replica and a job 142 ms for a processor, against 0.04 and 0.6 ms on 704 cores. The gates dropped 47 million dials, 92% of them for the processors.
- **The shortage fell on the cities, whether or not they met the outage.** Linux shares a full machine among threads, so a village gets all that it needs. Seven in ten of the slowest 1% were in M0003, which lost no replica. The 1,295 towns that lost none list 44,585 voters as not served, the 446 that lost one 16,708, and the 59 that lost their majority 3,447.
- **The return cost more than the loss.** The ten machines were 1% idle for 20 s. Half of their 614 replicas had caught up 12 s after the network's return, and the last after 61 s.
- Packets bound only at the capital, whose machines were over half idle while their tunnels dropped 1,900 a second each. It served everybody, after 92 s of backlog.

### What the checker found

| Violation | Trace |
| --- | --- |
| Three towns said that they could not count, and the checker saw no cause | **A returning replica deposed their leaders,** at 169 s. See below |
| Nine voters who began in the last 45 ms before last call were told *closed*, and four of them are in no count | By our reading **the machines' clocks differed, and by the servers' those voters were late.** The median voters' machine verified 47 of 49 totals 36 to 54 ms before the servers' logs say that they were sealed. In the run on 704 cores that was 2 ms at most. On one machine, a town that was cut off over last call served all of a crowd that began in its last moments |

The capital again kept no copies for others, for want of disk. So did a replica each of M0007 and P001, on disks of 8 GiB. Those disks were under a fifth full, and stopped nobody.

### A server that starts before its network

A starting replica waits for a peer that the others still hear, since to do without it takes a new term, and so deposes the leader. That wait ended 5 s after the start of the process.
Here the network came 5 to 7 s after the start, and the links then came up seconds apart. So a replica did without its second peer, copied the log for up to a minute, and only then forced an election.
There was an election within 3 s of 363 of the 614 recoveries. That includes the offices that had lost their majority, and needed one.

Our mistake caused that, but after a real loss of power a server may well be up before its switch. The wait now counts from the first answer of each round. `TestAReplicaThatStartsBeforeItsNetworkDeposesNoLeader` fails without that.

### Three late mixes

A model that had not run the rehearsal read its logs and samples. The logs have no line for each batch, so **the cause is inferred, and not proven.** Times count from the closing time.

It was no single slow mix, and no want of processors. All three cities closed at 30 s. From 34 to 37 s their leaders' machines were mostly idle, and sent 1 to 4 MB a second. Between 37 and 39 s all three began again.
M0002's leader then sent about 80 MB a second for twelve seconds, which we take for a backlog of batches. The other two had worked theirs off within two seconds.

A mixer repeats no question while any long message of its office is slow, and for 5 s after that (`Mixer.isUnderWay`). On full machines some message is always slow. So one question that is lost stops its lane, whose transcripts enter the log in order.
The other offices' counts and seals ended the last burst of traffic at about 33 s, and 5 s later is when the three went on. The leaders of M0002 and M0009 had lost their links to replicas of their holders, at −88 and −58 s, and at 0 s. For M0023, which had an election at −1 s, we found no lost question.

The simulator shows that mechanism, in 0.10.0 too. A batch whose mixer is killed takes 1 s on a quiet line, and 25 s if other messages are slow for 20 s. It is *lost-mix-waits-for-a-quiet-line*. A broken link to the mixer should end the excuse at once. That was not built, so near a release.

### Wrong guesses

- We expected the cores to be two thirds busy, and they were 71%. But we left no room for the lost tenth and for the hosts together.
- We took the nine voters for a door that dates them late when it is busy. Their histories show doors that answered within milliseconds. We then blamed the rehearsal's steady clock, which the second run refuted.

## The second run

Its questions too were written before any machine was borrowed. It is of the candidate for 0.11.0, with the same shape of cluster and a new seed. We expect the processors to bind again, since nothing has made a voter cheaper.

1. The first run's outage was too long, and its return deposed sound leaders. With the network back on time and that fault mended, does the return still halve the rate, and how many recoveries end in an election?
2. Do seals still say that they could not count where the checker sees no cause?
3. Do the machines' steady clocks really fall behind their time of day? This time both are recorded.

### Its result

It was of ba167329 with seed 91417, and took 164 core-hours. The outage was as planned, within a second. **The servers collapsed,** and the report calls the run void, since all of the voters' machines were overloaded too.

**The machines were slower this time.** None had AVX-512, and a signature took 36 µs in place of 26. At the same early load the servers were 14% busier, and so were the voters' machines. So they were full before the outage, and the two runs cannot tell the two commits apart.

| | First run | Second run |
| --- | --- | --- |
| Ballots a second: before the outage, in it, and in about 20 s after it | 44,700, 36,500, 22,200 | 41,000, 21,900, 12,400 |
| Of the 85 small machines that kept their power, those with at most 12% idle before it | 17 | 66 |
| Voted | 97.5% | **69.9%** |
| `service_s`: median, p99 | 1.77, never | 8.88, never |
| Those who met the outage, from its end: median, p99 | 0, never | 62.7, never |
| `total_s` | 49.9 | **66.5** |
| Towns whose seals say that they could not count | 107 | 794 |
| Offices audited in time | All 1,953 | 1,924 |
| Offices that needed an order | None | None |

The job took **224.5 s,** against a limit of 158.4 s.

| Phase, and what it counts from | Limit | Offices: half, 90%, last | Machines: half, 90%, last | Long tail | Computing | Kernel | Tunnel and others | Disk | Idle | Stolen | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Opening, from the command | 4 | 14.2, 16.1, 18.5 | 17.1, 18.2, 18.5 | 2.4 | 17% | 17% | 39% | 1% | 22% | 5% | Nothing seen. One town is left out, as before |
| Rush, from last call | 1.0 | 10.6, 57.1, 196.5 | 182.2, 194.1, 196.5 | 139.4 | 24% | 14% | 35% | 1% | 14% | 12% | **Full machines.** Voters came back for their receipts long after the close |
| Close logged, from the closing time | 0.03 | 30.3, 35.9, 50.4 | 40.7, 47.6, 50.4 | 14.5 | 25% | 14% | 40% | 0% | 7% | 14% | Full machines. Half of the towns stayed open until the hard stop |
| Last mix | 0.14 | 34.0, 42.7, 66.2 | 53.2, 59.2, 66.2 | 23.5 | 26% | 13% | 39% | 0% | 9% | 12% | Full machines. M0018 closed at 47.6 s, and mixed for 18.5 s |
| Embargo over | 0.2 | 50.6, 50.6, 66.3 | 53.6, 59.3, 66.3 | 15.7 | 28% | 12% | 38% | 0% | 11% | 11% | All waited for M0610's close |
| Count and seal | 0.26 | 51.0, 51.6, 66.4 | 54.0, 59.4, 66.4 | 14.8 | 28% | 13% | 38% | 0% | 10% | 11% | They had mixed late |
| Provinces' totals | 0.30 | 52.2, 56.0, 66.4 | 54.2, 60.3, 66.4 | 10.4 | 26% | 12% | 36% | 0% | 19% | 7% | **Waiting for others:** P018 for M0018 |
| Federal total | **0.37** | **66.5** | 66.5 | | 18% | 8% | 30% | 0% | 40% | 3% | For R06 |

### Its answers

1. **The return still cut the rate, by 44%,** so the deposed leaders were not the main cause of that. There was an election within 3 s of 137 of the 627 recoveries, against 363 of 614. The network was on time too, so the run does not show the fix's share. Half of the replicas had caught up after 31 s, and the last after 92 s.
2. **Yes, in 58 towns.** Each lists an interruption that ended 6 to 30 s after the closing time, on machines that were full. Such a seal admits more than the checker can confirm, and hides nobody. They are not traced further.
3. **No.** No steady clock moved against its time of day by a millisecond. But the voters' machines again verified totals up to 43 ms before the servers had sealed them, so the two groups' clocks differed.

No audited total was wrong, and no punctual voter of an audited town was in no count under a seal without a mark. **But the run does not show that every receipt is in the total.** The report calls 18,795 voters `lost`. All ran on the one machine whose audit ran out of time, with 29 offices and M0002's batches unread.
143,922 voters, by the violations that were kept mostly of some thirty cities, still had no answer 155 s after the hard stop. Their own machines were 73 to 94% busy in the meantime, so we cannot say how much of that was the servers'.

The capital and one replica of M0005 kept no copies for others, for want of disk. We made no third run, since it would have asked nothing new.

## The third run

Its questions too were written before any machine was borrowed. The first two runs were overloaded, which hid the outage's own targets, and the second did not finish its audit. So this one asks what the same outage does when there are enough cores.

1. Are 99.9% of the voters served, with no order from an official?
2. Is `service_s.p99` at most 1.5 s for those who met no fault?
3. Are the others served within 15 s of the power's return?
4. Is every receipt in the total, on the candidate for 0.11.0?
5. Does the total come within 30 s?

It has the shape of [the run without an outage](where-the-time-goes.md#the-second-run), so that the two can be compared: 88 machines of eight cores for the servers, and 52 for the voters. **Those 704 cores are far over the target of 400, so no result of this run meets that target.**
Nine machines lose power from 60 to 120 s. They are drawn by the seed, 91523, from all but the first twelve. There is one run, and it is reported whatever it shows.

### Its result

It was of 49a38cc9, and took 218 core-hours. **It failed, and worse than the first run on 398 cores: 85% voted, and the federal total never came.** The rehearsal gave up 186 s after the closing time.
The report also calls it void, since it counts 34 of the 52 voters' machines as collapsed.

**We repeated the first run's mistake in the set-up.** The nine machines were cut off by 61.7 s, and lost their unsynced writes by 68.3 s. We had not allowed for those steps delaying all later ones by as long.
So the replicas started again at 120 s, and their network came back between 127 and 128 s. The outage lasted about 68 s, and the report counts its last eight as no fault. The rate had fallen by a quarter before then, but the mistake may have made the return worse.

**The machines were much slower than in the run without an outage.** All were AMD EPYC, model 17, with AVX-512. So these were not the "enough cores" that we had asked about, and **the two runs cannot tell the outage, the hosts and the two commits apart.** A loss of speed since 39db7ca0 is not ruled out.

| | Without an outage, 39db7ca0 | This run |
| --- | --- | --- |
| A signature, on the median machine | 24 µs | 33 µs |
| Stolen from the servers that kept their power, from 40 to 140 s: in all, and from the worst | 12%, 52% | **23%, 64%** |
| Those that had 30% stolen | 7 of 88 | 23 of 79 |
| Stolen from the voters' machines | 12% | 18% |
| Ballots a second | 46,000 | 32,500. That is 43,600 before the outage, 31,900 in it, and 20,700 in the 20 s after it |
| Voted | 99.95% | **85.0%** |
| `service_s`: median, p99 | 0.59, 5.89 | 1.46, **never** |
| Those who met the outage, from its end: median, p99 | | 0, **never** |
| `total_s` | 31.2 | **Never** |
| Handovers for a full link | 41 | 794, and 80 of them before the outage |
| The replicas' CPU for each voter | 6.0 ms | 12.0 ms |

The job **had not ended after 343.6 s,** against a limit of 158.4 s. The shares are of all 704 cores.

| Phase, and what it counts from | Limit | Offices: half, 90%, last | Machines: half, 90%, last | Long tail | Computing | Kernel | Tunnel and others | Disk | Idle | Stolen | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Opening, from the command | 2.4 | 11.1, 13.6, 19.8 | 14.8, 19.2, 19.8 | 6.3 | 11% | 12% | 23% | 1% | 39% | 13% | A slower machine, for 154 of the last 196 |
| Rush, from last call | 1.0 | 3.5, 52.9, 200.1 | 129.9, 194.4, 200.1 | 147.1 | 14% | 13% | 15% | 2% | 33% | 22% | **A slower machine,** for 167 of the last 180, and an election for 127 |
| Close logged, from the closing time | 0.03 | 18.6, 39.8, never | 81.9, never, never | | 12% | 12% | 16% | 2% | 37% | 22% | A slower machine, for 173 of the last 180. **Seven towns never logged it** |
| Last mix | 0.14 | 26.0, 56.9, never | 98.2, never, never | | 8% | 9% | 14% | 1% | 47% | 20% | 137 of the last 180 had closed late. Nine towns never finished |
| Sum recorded by the holders | 0.2 | 27.2, 59.2, never | 98.5, never, never | | 7% | 7% | 14% | 1% | 53% | 18% | 172 of the last 180 had mixed late. Eighteen towns never finished |
| Embargo over | 0.2 | Never | Never | | 5% | 5% | 10% | 0% | 66% | 14% | **Waiting for others:** for those seven closes |
| Count, seal and the totals above | **0.37** | **Never** | Never | | | | | | | | The same |

### Its answers

1. **No: 85.0% were served.** No order was given, and without one the federal question did not end in the time that we watched.
2. **No.** Over 1% of the 3.2 million who met no fault were never served.
3. **No.** Over 1% of the 476,352 who met the outage were never served. The outage stopped 614 replicas, among them the majority of 53 offices. Of those replicas 597 had caught up when the rehearsal ended, and half of these needed over 50 s from the network's return.
4. **Not shown.** With no federal total, no machine had time left for its audit. So the report counts all 3.4 million voters with a receipt as in no total, and calls 2.8 million `lost`. Those are unchecked, and neither shown to be lost nor to be safe. No violation that was kept concerns a total's counts, but many machines' lists were cut.
5. **No.** Of the 49 questions, the federal one and two regional ones had no total.

### What bound

**By our reading it was lost packets on slow hosts, and no want of cores.** The servers that kept their power were 33% idle before the outage, 25% in it and 24% after it, and only seven were nearly full.

| Machines that sent at least 2.5% of their segments again | Servers, of 88 | Voters', of 52 |
| --- | --- | --- |
| Before the outage | 6 | 9 |
| In it | 30 | 49 |
| In the 20 s after it | 42 | 52 |
| From 102 to 172 s after the closing time | 14 | 48 |

At most 6 of the servers' tunnels and 18 of the voters' counted over a hundred drops a second, so we do not know where most of those packets were lost. Segments to the machines without power count here too, but cannot explain the last two rows.

**The overload did not end once the hours were over.** Voters without an answer went on dialling, and the slowest machines stayed slow. All seven towns that never closed had a replica on machine 24, whose host took over 60% from before the outage to the end.
Each had another on machine 26 or 27, which sent a fifth and a seventh of their segments again until the end. So each had at most one replica on a sound machine. We did not trace them further, and a fault in the code is not ruled out.

### What the checker found

It could judge a seal only where a local question had its total in time.

| Violation | Trace |
| --- | --- |
| Over 25,000 voters, of at least 59 towns, had no answer when the time ran out | The report counts 198,840 as unanswered. See above |
| 573 punctual voters of M0441, M0550 and M1251 are in no count | **All three seals say `cut-short`,** so the result allows for their non-voters. The checker accepts only "could not count". We kept 486 of their histories, and none had joined before the hard stop or its town's close. The gates of the first two towns dropped thousands of dials at some time, so the stronger mark may have been due. That is not traced |
| Four seals say that they could not count, and two that their wait was cut short, where the checker saw no cause | Not traced. Such a seal admits more than the checker can confirm, and hides nobody |

The capital, two replicas of M0006 and one of P001 kept no copies for others, for want of disk. One replica came back to a torn record at the end of its log, and reported no entry lost.

**Our wrong guess** was that 704 borrowed cores would again be half idle. We did not look at the stolen time before we began, although the opening showed 13% against 7%. We made no further run.

## What stands in the way

| Obstacle | The measurement that shows it |
| --- | --- |
| **A voter costs too much for 400 of these cores.** We estimate that the cost must fall by a quarter, to leave a fifth idle during the outage | The machines were 71% busy with all of them up. Without a tenth of them that is 80%, and the hosts take 12%. The replicas used 7 ms for a voter, against a floor of 1.2 ms, and the machines' own work took four fifths as much again, mostly for packets |
| **A full machine serves fewer, and does not only serve later** | Processors that were 14% slower served 40% fewer in the outage. No town had a waiting room, so everybody who was turned away kept dialling. A run with waiting rooms has not been made |
| **Cities bear a shortage that all cause** | M0003 served 54% in the first run, with no fault of its own. A replica takes a second processor only once it has had two thirds of a core, which a full machine may never give it. We did not try to change that, since three cores could not show what it costs the others |
| **Machines that return catch up at the voters' expense** | In all three runs the rate fell by a third or more in the 20 s after the return. All of a machine's sixty replicas fetch their logs and copies at once, beside their voters |
| **More cores do not help where hosts are slow and packets are lost** | On 704 cores with 23% stolen, the servers were a quarter idle and served 85%. Some machines had not recovered three minutes after the closing time |
| **A few towns on bad machines hold the whole total** | In the third run 1,793 towns closed, and seven did not. Under the embargo, only nine villages counted the federal question |
| The total waits for the hard stop, and then for late mixes | An overload is an interruption, which a town makes up for up to 30 s. So no overloaded run can meet the target of 30 s |

Whether the outage's own targets hold on enough sound machines is still not known, since an overload hid them in all three runs. Only the first run, of 62a50f54, shows that every receipt is in the total after a loss of power at this size.

## Did the code get worse on slow machines?

The third run could not rule that out, so [slow-machines.sh](slow-machines.sh) compared 55083825 with the release's code, 2d88d733. The slow links had 1,300 packets a second. There were three rounds, in each of which both ran side by side on cores of their own. Every run passed its checks.

| | Runs | `service_s.p99`: least, median, most | Voted, at least |
| --- | --- | --- | --- |
| 55083825 | 11 | 27, 36, 58 s | 99.3% |
| 2d88d733 | 11 | 29, 38, 50 s | 99.5% |
| 2d88d733 without ffd6346a's change to the handover | 4 | 27, 44, 54 s | 99.4% |

The first round alone looked like a loss, with 38 to 50 s against 27 to 39 s, and the third looked like a gain. So these runs show no difference. They have eight towns and no loss of power, and cannot rule one out at full size.

One weakness does show in the third run's logs of M1723, whose three machines were all slow or losing packets. Twice a new leader handed over half a second after its election, because its link was full, and the next election took 16 and 59 s.
Where no replica has a sound link, a handover can thus cost more than it saves. That is not mended.

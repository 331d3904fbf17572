# The power cut on many machines

## The questions

These were written down before any machine was borrowed. At a third of the full size, 0.11.0 collapsed when two of 19 machines lost power for 60 s while a few others were slow.
[Single dials](single-dials.md) and [a budget for refills](refills.md) end that collapse on one machine, at a hundredth of the load. But there the links are pretended, a machine has a handful of replicas in place of a hundred, and nothing loses unsynced writes.

1. How short of packets must a few machines be for 0.11.0 to collapse, and what does today's code do on the same machines?
2. Why are the slowest towns slow, with a waiting room and without?
3. Does a third of the federation meet the targets for a power cut at the peak?
4. With fewer machines and a longer cut, does the service level off, and recover when the load falls?

One region at nearly the same density is the smallest federation that can answer 1, 2 and 4. It takes twelve machines of eight cores. Question 3 takes 37.

## The answers

1. One dark machine of seven and two that are short of packets collapse 0.11.0. On the same machines today's code served everybody in most runs, once the load had fallen.
2. The slowest are the large towns. They wait for keepers on machines with a queue, and their doors then turn nearly everybody away.
3. **No.** With a waiting room everybody was counted, but the service halved and the p99 was 173 s. **Without one, 92% were counted in one run and about 85% in another.** [The table](#the-deciding-runs) has every measure.
4. **No.** With six machines and a cut of 100 s [it collapsed](#fewer-machines-and-a-longer-cut), and did not recover.

The runs took 545 core-hours.

## The set-up

Voters come at the peak's rate from 30 to 180 s. Some machines are **dark** from 60 to 120 s: they are cut off, lose what they had not synced, and then start their replicas again.
Others are **capped** throughout: their link carries a fixed number of packets a second, in both directions together. All are virtual machines with eight AMD cores and a disk of 8 GiB, joined by a tunnel.

| | One region | A third |
| --- | --- | --- |
| Offices; voters a second; voters in all | 156; 2,932; 478,000 | 608; 9,551; 1,558,000 |
| Machines for servers; for voters | 7; 5 | 19; 18 |
| Dark | Machine 1, which has a replica of the city | 1 and 12 |
| Capped, where 0.11.0 usually needs about 50,000 and 60,000 | 3 and 6, at 70,000 | 4, 7, 10 and 16, at 80,000 |

There are two scenarios. **B** has no waiting room, a last call 8 s before the closing time, and 120 s of overtime. **C** has a waiting room, a last call of 240 s, and 60 s of overtime.
[scripts/power-cut](scripts/power-cut) plays them: `scenario.py` writes one, `link.sh` caps and cuts a link, `machine.sh` runs a machine's part, `collect.sh` gathers its results, and `figures.py` prints a run's figures.

- **The worst ten seconds** are those after the cut, and before the last arrival, in which the fewest got their receipts. They are a share of the mean of the 20 s before the cut.
- **The wait** is from a voter's arrival until she may leave, for those who never dropped out, in towns that kept a majority. It includes up to 10 s for a batch to fill, which `service_s` leaves out. In a run that was stopped early it is only of those who had finished, so it is too short.
- **Stolen** is the share of the servers' time that their hosts took in the rush, in all and from the worst machine.

**The caps did not take the hosts out of the result.** A host took up to 60% of a machine for minutes, which makes the same queue as a cap, and which machine that was changed from run to run. One build had 9% and 52% in two runs. So a single pair of runs shows only a large difference.

## One region

Two sets of twelve machines, a and b, ran side by side. We stopped each run once its service was known, so **none of these was audited,** and they say nothing of the total.

| Run | Build | Scenario, seed, set | Stolen | Worst ten seconds | Wait, p99 | Handovers | How it ended |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.11.0 | B with machine 5 dark too, 110101, a | 13%, 27% | 11% | over 225 s | 955 | 60% had a receipt at 345 s |
| 2 | 63bc5baf | The same, b | 11%, 22% | 8% | over 266 s | 195 | 56% had one at 345 s |
| 3 | 63bc5baf | B, 110102, a | 17%, 28% | 59%, of a service that had already fallen by a fifth | 195 s | 35 | All were served by 280 s |
| 4 | 0.11.0 | B, 110102, b | 11%, 23% | **10%** | over 179 s | 945 | **74% had one at 300 s** |
| 5 | 63bc5baf | C, 110103, a | 15%, 35% | 23% | 124 s | 36 | All by 260 s |
| 6 | About 014e00db: refills begin small, and doors reopen by degrees | B, 110102, b | 9%, 22% | 41% | 73 s | 118 | All by 220 s |
| 7 | The same | B, 110102, a | 19%, 40% | 35% | 150 s | 116 | All by 250 s |
| 8 | The same, with no handover for a full link | B, 110102, b | 10%, 27% | 34%, of a service that had already fallen to 57% | never | 0 | Over 6,600 met the hard stop |
| 9 | 014e00db, with handovers during a refill too | B, 110102, a | 17%, 27% | 21% | 176 s | 414 | All by 260 s |
| 10 | 014e00db, with no window and no brake | B, 110102, b | 14%, 40% | 12% | over 167 s | 239 | 54% had one at 255 s |
| 11 | 520b7a93, with the new waiting room | C, 110103, a | 17%, 47% | 14% | 263 s | 66 | All by 400 s |
| 12 | 520b7a93 | B, 110102, b | 17%, 36% | 49% | 93 s | 18 | All by 220 s |
| 13 | About a1525b38: spare keepers are paced | B, 110102, b | 23%, 48% | 9% | over 153 s | 19 | 82% had one at 245 s |
| 14 | The same | B, 110102, a | 11%, 23% | 52% | 135 s | 15 | All by 230 s |

"All" are those who stayed. Five more starts were void by our mistakes or were dropped soon after their opening: two had too little time before it, one lacked its program, one had two opening times, and one with caps of 85,000 made way for run 6.

**So one dark machine of seven and two caps of 70,000 collapse 0.11.0,** at the power's return. With two dark machines, 63bc5baf collapsed as well. We tried no higher cap, so a smaller shortage may be enough.

## Why the slowest towns were slow

**Single dials save few packets when last call is short.** In run 2 the voters sent 192,000 first packets a second, against 251,000 in run 1. That is about one a second for each waiting voter. The kernel sends a dropped dial four times on average, and a gate that drops it gives her no word.

**The slow towns are the large ones, and they wait for their keepers.** In run 6 the city's entries took 0.08 s to commit before the cut, 0.6 to 0.8 s in it, and 1.7 to 3.6 s after the return. Its leader's machine was half idle then, with a round trip of 10 ms.
The doors take long stays for their own overload. So the window of the returned door fell to 53 voters, and it dropped 99.6% of its dials on a free link.

**A leader answered late keepers with more copies.** We read the sockets of the city's leader in runs 9 and 10. In the cut it sent its log by itself to about 17 keepers, 13 to 14 MB/s in all. Five keepers on one machine each took 2 MB/s. Those sockets held up to 3.6 MB, behind which the next entry waited.
In run 8 the leader's machine sent as much at a twentieth of the service as at the whole. With the spare keepers paced, the city served 55 to 100% of its arrivals through the cut in run 14, against 11 to 26% in run 7 on the same machines.
But the second town then committed nothing for 50 s, since one keeper of a bare quorum was slow and the spares were a minute behind.

**Large towns never handed over.** Of 118 handovers in run 6, one was by the six largest towns. A refill under way holds a handover back, and run 9 confirmed that as the cause. But without that rule the lead bounced between machines that all had queues, and nothing was gained.

**Two controllers have to stay.** Without the handover, run 8 fell behind before the cut and never caught up. Without the window and the brake, the city of run 10 served almost nobody from 60 s on. Each is one run.

**A crowd that gets in can fill the leader's turns.** In run 11 the city's voters left the waiting room from about 165 s, since a voter heeds it only until two minutes before the closing time that is sure for her. Some 20,000 were then at its doors, and the city served 20 to 300 a second from 240 to 360 s with all other towns done.
Its leader spent 19.6 of every 20 s in turns, entries took 9 to 15 s, and five runs in six were void. Voters were told that there was no leader, and joined again every 3 s. In samples of the leader's stack, a third of the turns went on checking a logged request's signature anew for each such join.

## A third of the federation

All these runs were on one set of 37 machines, one after another.

| Run | Build | Scenario, seed | Stolen | Worst ten seconds | Wait, p99 | Handovers | How it ended |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 5746c55d, before spare keepers were paced | B, 110201 | 12%, 31% | 38% | 125 s | 82 | 99.998% were counted, and every receipt was in the total. There were 14 violations |
| 16 | 0.11.0 | B, 110202 | 15%, 54% | **23%,** of a service that had already fallen by a fifth | never | 1,249 | **63% had a receipt at 400 s,** when we stopped it. Two towns had not closed |
| 17 | About e3a7716d | B, 110202 | 17%, 62% | | | | **Void:** the tunnel was still delivering run 16's packets to five machines. It served 33 to 60% of its arrivals, and 73% had a receipt at 350 s |
| 18 | 7d6aea44 | C, 110203 | 17%, 47% | 58%, of a service that had already fallen by a fifth | over 154 s | 240 | 88% had a receipt at 240 s, when we stopped it. Machine 2 had started 15 s late, by our mistake. An earlier start was dropped for run 17's packets |
| 19 | 0.11.0 | C, 110204 | 15%, 29% | **14%** | never | 1,986 | **90% had a receipt at 560 s,** when we stopped it before its audit. Over 38,000 had been kept out |

**In run 15 the cut did little harm, and the return did.** The service was 84 to 101% while the machines were dark, and 38 to 52% from their return until the last arrival. Towns that had lost nothing waited as long as those that had lost a replica.
The first burst was short, at 58 MB/s for eight seconds. But from then on the servers sent each other 348,000 times a second in place of 205,000, for half as many voters, and their machines were only 8 to 25% idle. By our reading, leaders of small towns too then sent each entry to all their keepers, and more voters lodged.

Twelve of its towns closed only at the hard stop, for a reported interruption that never ended. Its violations were three false marks of a wait that was cut short, and six punctual voters who were listed and not served. Four of those had joined at a follower that had lost its leader, which the leader did not notice.

**In run 18 the city was behind from 20 s on.** Its leader's host took half of that machine's time, and the leader's turns took 55 to 90% of each second. Its link had no queue, so it did not hand over, although a follower's machine was half idle.

## The deciding runs

These had the same machines, caps and seeds as runs 16 and 19. Run 20 was of 1685617d. Runs 21 and 22 were of 16bb1c6f, which has later fixes to the close, the deadlines and the results. We made run 22 because run 20 had not finished its audit.

| Measure | Target | B: 0.11.0, run 16 | B: run 20 | B: run 22 | C: 0.11.0, run 19 | C: run 21 |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen in the rush: in all, from the worst | | 15%, 54% | 17%, 59% | 12%, 35% | 15%, 29% | 13%, 37% |
| Got a receipt, of all who came | | 63% | 84% | 90.5% | 90% | 100% |
| Counted, of those who stayed | 99.9% | Not audited | Not audited | **92.0%** | Not audited | 100% |
| Served in ten seconds before the cut, of 94,000 | | 74,000 | 66,000 | 76,000 | 82,000 | 84,000 |
| The worst ten seconds, as a share of that | 80% | 23% | **54%** | **46%** | 14% | **47%** |
| A town that lost its majority serves a voter, after the return | 10 s | 59 to 100 s | 7 to **11 s** | 10 to **17 s** | 26 to 173 s | 9 to **25 s** |
| `service_s`: median, p99 | 20 s | Never | **Never** | 6.5 s, **never** | Never | 5.3 s, **173 s** |
| The wait's p99, in towns that kept a majority | | Never | Never | Never | Never | 174 s |
| The last close, after the hard stop | 5 s | Over 92 s | **15 s** | **16 s** | 75 s | 0.05 s |
| Violations | None | Not checked | Not checked | **About 16,000** | Not checked | **One** false mark |
| Every receipt is in the total | Yes | Not checked | Not checked | Yes, of 1,407,593 voters | Not checked | Yes, of 1,556,789 voters |
| Packets for a voter: before the cut, and in all | | 135, 489 | 113, 264 | 124, 224 | 116, 434 | 113, 184 |
| Handovers for a full link | | 1,249 | 230 | 227 | 1,986 | 199 |
| From a town's close to its last mix, median | | | | 4.6 s | | 4.1 s |

We stopped runs 16, 19 and 20 at 400, 560 and 470 s, while voters were still waiting for an answer. The report calls run 22 void, since eight of the voters' machines were at some time over 90% busy while over 5% of their voters went unserved. Eleven machines were added for run 23 while run 21 was under way.

**Run 22 broke a promise.** It left 105,343 punctual voters in no count. The seals of 26 towns say that they could not count. The violations that the report kept name three other towns. M0217 and M0241 left hundreds out, and list an interruption until the hard stop, so they probably bear only the weaker mark of a wait that was cut short. M0056 closed at 242 s without seven voters who began in the last 0.04 s before last call. We traced none of these further.

**In every one of these runs the service had fallen before the cut.** So the shortage was larger than it took for 0.11.0 to collapse, and these runs show an overload with a power cut on top. We tried no higher cap.
Only run 15 kept up until the return. It had an earlier build, another seed and hosts much like those of run 22. The seed places the replicas, and 0.11.0 too fell early on the other two seeds. But **we cannot rule out that a change after 5746c55d, such as pacing the spare keepers, made things worse.** Playing both builds on seed 110201 would show it.

Ten towns of run 21 closed only at the hard stop, three minutes after the last voter had been served. In nine of them the last interruption was a reported one, and the six that we looked at never ended.

### Where the time goes

This is run 22, the last one. The job took **332.9 s** from the opening to the federal total, and its limit is **188.4 s**, of which 188 s are the fixed hours. The limits and the columns are counted [as before](where-the-time-goes.md#the-table).

| Phase, and what it counts from | Limit | Offices: half, 90%, last | Machines: half, 90%, last | Computing | Kernel | Tunnel and others | Disk | Idle | Stolen | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Opening, from the command | 3 | 10.5, 12.5, 15.7 | 13.7, 15.7, 15.7 | 15% | 11% | 31% | 3% | 22% | 17% | A slower machine, for 53 of the last 61 |
| Rush, from last call | 1.0 | 5.9, 82.2, 334.3 | 177.4, 334.3, 334.3 | 20% | 15% | 22% | 5% | 22% | 15% | All of the last 56 had an interruption, and 30 a slower machine. Some voters fetched their receipts only after the total |
| Close logged, from the closing time | 0.03 | 12.8, 107.4, 135.9 | 125.3, 135.9, 135.9 | 14% | 12% | 20% | 4% | 33% | 16% | The same. 48 towns stayed open until the hard stop. The last, M0041, had replicas on a capped machine, a dark one, and one that had 48% stolen |
| Last mix | 0.14 | 20.6, 107.8, 143.6 | 132.4, 143.6, 143.6 | 11% | 10% | 16% | 4% | 43% | 17% | All had closed late |
| Sum recorded by the holders | 0.2 | 22.8, 107.9, 144.2 | 132.6, 144.2, 144.2 | 11% | 9% | 16% | 4% | 45% | 16% | All had mixed late |
| Embargo over | 0.2 | 135.9, 136.0, 144.2 | 136.1, 144.2, 144.2 | 8% | 8% | 14% | 2% | 55% | 13% | Waiting for others: for M0041's close |
| Count | 0.24 | 136.0, 136.3, 144.7 | 136.6, 144.7, 144.7 | 19% | 14% | 17% | 6% | 29% | 15% | M0134 had mixed for 15 s, on that slower machine |
| Seal | 0.26 | 136.1, 136.3, 144.7 | 136.6, 144.7, 144.7 | 13% | 12% | 15% | 5% | 39% | 17% | The same |
| Provinces' totals | 0.30 | 136.5, 137.4, 144.8 | 137.1, 144.8, 144.8 | 7% | 8% | 12% | 2% | 56% | 15% | Waiting for others: P134 for M0134 |
| Regions' totals | 0.33 | 139.3, 144.8, 144.8 | 139.3, 144.8, 144.8 | 5% | 6% | 11% | 1% | 65% | 13% | R02 for P134 |
| Federal total | **0.37** | **144.9** | 144.9 | 3% | 5% | 10% | 1% | 68% | 13% | For R02 |

In run 21 the job took 481.0 s, against a limit of 420.4 s. Half of the towns had closed after 0.2 s and 90% after 0.5 s, and the last mixes followed after 4.4 and 6.3 s. All then waited for the ten that closed after 60 s.

## Fewer machines and a longer cut

Run 23 was B of 16bb1c6f on one region, with seed 110301. It had six machines for servers, of which one was dark from 60 to 160 s and two were capped at 70,000. Hosts took 18%, and 32% from the worst. It was not audited.

**It did not level off.** It served 54% of its arrivals before the cut, and 5% in its worst ten seconds. After the last arrival it served 160 to 840 a second, where 2,932 had come. At 400 s, 46% had a receipt, and eight of 142 towns had not closed.

Only about 500 of the city's voters got a receipt from 60 s on, although its leader's machine was half idle and had a free link. Five of its six keeper offices had their majority on the two capped machines, whose links stayed full of other towns' dials: 32,000 to 42,000 a second each. A new leader needed 70 s before it could serve.

## What stands in the way

| Obstacle | The measurement that shows it |
| --- | --- |
| **Without a waiting room, dials still grow with the crowd.** They cross the link before any gate | From 140 to 180 s voters sent 474,000 first packets a second in run 22, and 829,000 in 0.11.0's run 16. With a room it was 118,000, and the queues stayed under 0.3 s |
| **A town is as slow as the machines of its keepers,** and the largest towns keep each other's logs | The city in runs 6 and 23 |
| **After the return, servers send each other more for less** | In run 21 they sent 251,000 times a second in the cut, and 345,000 after it, for two thirds of the service. We did not count those messages by kind |
| A leader on a machine that lacks processors keeps the lead | Run 18 |
| Reported interruptions still last until the hard stop | Runs 15 and 21 |

## Our wrong guesses

- The limiter's own queue read zero while the link was full, and we first reported drops without a queue. The packets waited in the tunnel, for 0.1 to 2 s. `sample.py` now times a dial to a closed port.
- The gates dropped the sampler's dials, so runs 1 to 5 lack the metrics of just those replicas that were in trouble. It now dials as `monitor` does.
- The tunnel can hold minutes of packets for a machine that is too slow, where we had meant a cap's queue to last a second. So a collapse is deeper here than behind a switch that drops, and it leaks into the next run. That voided run 17. The first ten seconds of every other run show no such packets, and from run 18 on the caps were lifted between runs.

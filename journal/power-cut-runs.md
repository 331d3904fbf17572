# The power cut on many machines

## The questions

These were written down before any machine was borrowed. At a third of the full size, 0.11.0 collapsed when two of 19 machines lost power for 60 s while a few others were slow.
[Single dials](single-dials.md) and [a budget for refills](refills.md) end that collapse on one machine, at a hundredth of the load. But there the links are pretended, a machine has a handful of replicas in place of a hundred, and nothing loses unsynced writes.

1. How short of packets must a few machines be for 0.11.0 to collapse, and what does today's code do on the same machines?
2. Why are the slowest towns slow, with a waiting room and without?
3. Does a third of the federation meet the targets for a power cut at the peak?
4. With fewer machines and a longer cut, does the service level off, and recover when the load falls?

One region at nearly the same density is the smallest federation that can answer 1, 2 and 4. It takes twelve machines of eight cores. Question 3 takes 37.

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

## Our wrong guesses

- The limiter's own queue read zero while the link was full, and we first reported drops without a queue. The packets waited in the tunnel, for 0.1 to 2 s. `sample.py` now times a dial to a closed port.
- The gates dropped the sampler's dials, so runs 1 to 5 lack the metrics of just those replicas that were in trouble. It now dials as `monitor` does.
- The tunnel can hold minutes of packets for a machine that is too slow, where we had meant a cap's queue to last a second. So a collapse is deeper here than behind a switch that drops, and it leaks into the next run. That voided run 17. The first ten seconds of every other run show no such packets, and from run 18 on the caps were lifted between runs.

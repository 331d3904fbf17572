# The whole federation

## The questions

One machine of 32 cores carries a twelfth of the federation at its peak, and is 80% busy with that. All 5,859 replicas do not fit on it: they need more threads than its kernel allows, and more memory than is left beside their voters.
So three questions need many machines. They were written down before any machine was borrowed.

1. Does `lanvale-rush.json` hold 40,000 ballots a second for 120 s on 320 server cores, where 0.7.0 took 464? The targets are a `service_s.p99` of 1.2 s, the federal total within 3 s though leaders are killed, and five million proofs, on three seeds.
2. Does it stay exact when a provider fails at the peak? A tenth of the servers lose power, a region is cut off across the close, and the machines of three whole offices are destroyed and replaced. Only separate machines lose unsynced writes together in that way.
3. Does a city hold 6,000 voters a second on three replicas of eight cores through its leader's death? Those replicas alone take three quarters of one machine, and their voters take more.

The smallest cluster that answers them has 40 machines of eight cores for servers, about 48 for four million voters, and three small ones to destroy.

## One machine first

`wide.json` has 668 offices, mostly villages, and 400 voters a second. Each row is one run on 32 cores.

| Build | Result |
| --- | --- |
| 0.8.0 | It opened after 96 s, served 83.5%, and broke a promise. A voter cost 82 ms, and `monitor` took 3.0 to 3.8 s |
| 0a61a42f | Replicas died, since the kernel's 32,768 threads were used up |
| 378628f5 | It opened after 36 s and passed. A voter cost 67 ms, and the total took 23 s |
| 8d9ea736 | It passed. A voter cost 52 ms, and the total took 20 s |

A replica had 15 threads, though it cuts itself to one processor at its start. Packages allocate 4 MB as they initialise, so a collection starts threads for all cores before `main` runs.
The order of initialisation cannot be steered reliably, so a crowded rehearsal now sets `GOMAXPROCS` for each replica. That leaves 11. The slow opening was the rehearsal starting over, since its guess of the time ignored the manifest's size.

We took the slow close for the mixes' cryptography, which is a tenth of its profile. Up to 8,700 threads waited for the one disk, and keepers synced five times as long as the replicas themselves: when all disks are slow, each entry went to every keeper.
Leaders now [wait longer](wake-ups.md) in that case. `wide.json` was not run again after that change.

## The answers

All runs were of f287149e. They took 586 core-hours, of which about a fifth went on two starts whose opening time had passed.

| | `lanvale-rush.json` | `lanvale-rush.json` | a provider fails | the same at half the rate |
| --- | --- | --- | --- | --- |
| machines for servers; for voters | 40; 48 | 58; 48 | 58; 48 | 51; 36 |
| ballots a second, with a target of 40,000 | collapsed | 44,100 | 33,800 | 22,900 |
| `service_s`, p50 and p99, with a target of 1.2 s | | 0.72 s, **102 s** | 1.09 s, never | 0.63 s, 10 s |
| voted | | 99.08% | 87.58% | 99.87% |
| `total_s`, with a target of 3 s | none in 140 s | 32 s | 167 s | 24 s |
| every receipt is in the total | not checked | yes, of 6.2 million | not all audited in time | yes, of 3.1 million |

**1. No.** On 320 cores the servers were 70 to 80% busy at a fifth of the peak, since every village's first 30 voters lodge. They were saturated by 30 s. Writes then took over 1.5 s, so replicas stepped aside.
It never recovered: one server had sent six million handshake packets again, and its tunnel was still full of them at 300 s. That run's disks need about nine operations for a sync, and those of the later runs about three.
The tunnel takes a quarter of each machine, so 320 cores were 240 for the replicas.

On 464 cores, as 0.7.0 had, the median machine was 70% busy and the median voter took 0.72 s. But 16 offices, some with sound leaders and runs going on, answered hardly any dial from about 60 s until the hard stop, and 30,000 voters went unserved.
In the next run, the metrics of dozens of replicas showed windows of 48 to 170 voters and thousands of dropped dials. So [the gate](gate.md) takes other offices' traffic on a shared link for its own overload, and stays shut. We had expected CPU to bind first.
`monitor` ran at 60 s, and a first status makes each replica dial about twenty others, so that may have set it off. We ran only this one seed, since the gate has to be mended first.

The checker found two kinds of violation. Over 2,000 punctual voters of one such office were told *unheard*, with a seal that did not own up. And 43 jammers were told *blamed* without a verdict that the audit could read, since, by our reading, a leader signs that refusal before it proposes the verdict. Both have since been [addressed](owning-up.md).
No receipt was missing from the total.

**2. At half the peak, yes. At the peak it is not shown.** There the gates shut at 149 offices. One office had two replicas on machines that were killed, changed its leader again and again, and sealed only at 331 s. That is not traced.
The rehearsal's time ran out 13 s later, with hundreds of offices not audited. It counts their 550,000 voters as `lost`, and a separate audit did not end in the 85 s that we gave it. Its violations, as far as the report lists them, were all of service.
Two of that run's six machines kept their unsynced writes.

At half the rate, five of 51 machines lost power at about 50 s. Two towns and a province were destroyed, and each had its log back within 2 s of its start on a new machine. All 3,128,293 receipts were proven up to the totals.
One office said that it could not count, and one jammer's verdict was missing, so the rehearsal still failed.

**3. No.** The city served 2,300 voters a second, where it was offered 6,000. The median wait was 6 s even for voters who met no fault, and three of five enquiries failed, while its machines were at most 61 to 82% busy.
0.7.0 carried 7,400 on such machines, so this may be a regression. We suspect the gate again, but did not read its metrics. The voters' twelve machines were too few for the redials, so the run is void as a measure of capacity.

## The second try

The gate's window has since been [rebuilt](window.md). On one machine noise no longer shuts it, but there we make the noise ourselves. Two questions were written down before machines were borrowed again.

4. Was the gate the cause? Does `lanvale-rush.json` now serve everybody on the same 58 and 48 machines, and what binds next?
5. Does the city carry 6,000 voters a second with the new gate, and with twice the machines for its voters?

Their answers left two more, for one last borrowing.

6. Which sign makes a sound town wait until its hard stop, and so delays the federal total by half a minute? It strikes one town in 1,800, and no smaller run has shown it.
7. Was 0.7.0's city quicker only because it sent packets larger than any phone's line carries?

The two borrowings took 390 core-hours. [The figures](#the-figures) are below.

**4. Yes, on the evidence of two seeds.** With seeds 81411 and 81413 the p99 was 1.20 and 1.23 s, where it had been 102 s, and no promise broke. In the first no dial was dropped for the network. We also left out the `monitor` at the peak this time, and other fixes had landed, so the window's own share is not measured.

The third seed, 81415, on other machines, had a p99 of 7.95 s. After its leader was killed the capital dropped 980,000 dials for the network and 150,000 for its processors, and did not recover before the hard stop. It left 104 voters unserved, and its seal said that it could not count. Its machines, which it shares with other offices, were 26 to 69% busy meanwhile.
So **a window can still outlast the failover that set it off.** We did not find out whether the tunnel was really full.

The provider's failure ran again at the full rate, with seed 81412. Six of 58 machines lost power at 45 to 51 s, and started again at 67 s. Two towns and a province were destroyed at about 70 s, and replaced at 112, 151 and 193 s. A region was cut off across the close.
All 6,133,045 saved ballots were in the audited totals, so question 2 now has the answer **yes**. But 1.8% did not vote, and 33 offices said that they could not count. Four of the voters' 45 machines were saturated, which voids the run as a measure of service.
The checker found thousands without an answer, and 183 punctual voters unserved at offices that had time for them. The seals list 176 of those, and seven are in no count. All 183 were on the saturated machines.

**5 and 7. No, and probably yes.** With 24 machines for its voters, which were 12% busy, the city still served 2,300 a second. So we were wrong to blame the old gate, and wrong to blame the voters' machines. That run was not audited, since we stopped its servers too early.
Since 0.7.0 every connection is held to packets of 1,280 bytes, whereas these machines' tunnel takes 60,000 and pays for each packet. [Counted at one size](city.md), the busiest replica sends 11% more packets than that of 0.7.0. We did not record the size in the runs of 0.7.0.

A build without that limit, which is no use on real lines, carried all 6,480 voters a second until the leader was killed, at 57 to 71% of its machines. The other two replicas then ran out of processors.
It served 98.9% and passed every check, with a median of 0.64 s. But the p99 was 34 s, and 35 s for those who met the failover, against a target of 2 s and 22 s in 0.7.0.

**6. Lost goodbyes.** In five towns a few lodgers who had been served left with a packet unacknowledged, which the door took for a blackout. That is [still open](late-seals.md). The capital also waited until its hard stop in that run.
Of 1,710 offices without a fault, 1,652 closed within a second, and most sealed after 3 to 8 s: all 1,800 mix and count at once. So the total would miss its 3 s even without the stragglers.

## The figures

These are of 0.9.0. Each run had 1,953 offices as 5,859 processes on 58 machines, and four million voters on 45 or 48 more.
The runs were of a4bcd0ef, but for the third of `lanvale-rush.json`. That was of a62d39c6, with more logging and with later fixes to the close and the gate.

| | `lanvale-rush.json`, in which leaders are killed | a provider fails | target |
| --- | --- | --- | --- |
| ballots a second | 45,900; 45,800; 44,800 | 42,500 | 40,000, met |
| `service_s.p50` | 0.59, 0.59, 0.58 s | 0.73 s | |
| `service_s.p99` | 1.20, **1.23, 7.95 s** | **never** | 1.2 s, **met in one run of three** |
| `wait_s.p99` | 14.0, 14.0, 18.9 s | 63 s | |
| voted | 99.94, 99.94, 99.90% | **98.23%** | |
| `total_s` | **31, 31, 31 s** | 32 s | 3 s, **missed** |
| every receipt is in the total | yes, of 6.2 million in each | yes, of 6.1 million | met |
| the rehearsal's checks | passed | **failed** on service. Four of the voters' machines were saturated | |

Those servers have 464 cores. **The target of 320 is missed:** f287149e collapsed on so few.
When the provider fails, a tenth of the servers lose power, and the machines of three further offices are destroyed and replaced.

## What to do next

1. Tell a voter who has been served and has gone from one who is cut off. That alone would not give the total in 3 s, but it is most of the 31.
2. Let a window end as soon as the crowd of a failover has been served, and trace the capital in the third seed.
3. Make a village's entries cheaper, and the close's fewer. A lodger in a village costs ten times what the mean voter of the rush does.
4. Measure added doors again. Their figures are of 0.7.0, and probably of large packets too.
5. Let `monitor` ask again only the replicas that have yet to try their relays. It now asks all twice, and spends 18 CPU-seconds itself.

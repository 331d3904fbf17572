# How much one office carries

## The problem

A city of five million is one office. We wanted 12,000 voters a second from three replicas of eight cores, and the 21,000 of `city.json` with machines added.
Release 0.6.0 carried about 6,000, and collapsed beyond that.

**Three replicas now carry 8,400, which misses the first target. With eight [added doors](doors.md) they carry 23,000, but not through the death of their leader.**

The runs were on AMD EPYC VMs of eight cores, one for each replica and door, at about df22722. Voters had two ballots, and 90% were browsers. Each figure is of one run.
These machines allow a process 20,000 files, and their network passes through a tunnel that takes about two cores of a busy one.

**Those rates probably rest on packets far longer than any voter's.** See [the packets](#the-packets-of-a-voter).

## With no fault

Each run is a ramp. The rate is the highest that it passed at that p99, and the CPU is of the whole run.

| Machines | Voters a second | p99 of service | The office's CPU for a voter | What binds |
| --- | --- | --- | --- | --- |
| 3 replicas of two cores | 4,800 | 1.35 s | 1,370 µs | Processors |
| 3 replicas | 8,400 | 1.5 s | 1,720 µs | The tunnel, and the files: a voter whose idle connection is closed shakes hands again |
| and 2 doors | 9,700 | 1.4 s | 1,710 µs | The doors. Beyond that rate they closed connections, and their machines were up to 80% busy |
| and 5 doors | 14,000 | 1.3 s | 1,640 µs | The simulated voters' machines. The leader's was half idle |
| and 8 doors | 23,000 | 1.2 to 1.8 s | 1,620 µs | The leader's lock, which was held 85% of the time |

## The roofline of the leader

| Resource | For a voter | Limit, in voters a second |
| --- | --- | --- |
| Its lock | 40 to 53 µs | 23,000 to 25,000 by the fullest runs |
| Bytes in; out | 7.6 KB; 4.8 KB | 16,000 for each Gbit/s |
| Its machine's CPU, with the tunnel | 230 µs | 35,000 on eight cores |

From 14,000 a second we had put the lock's limit at 18,000. That was wrong: a voter took less of it at higher rates. To go beyond it, followers would have to coordinate runs.

## When the leader dies

It is killed for 10 s, and must then fetch what it has missed.

| Office | Voters a second | p99 of the others; of those who met the fault | Total after the close |
| --- | --- | --- | --- |
| 5 doors | 12,400 | 1.11 s; 1.82 s | 4.7 s |
| 8 doors, `city.json` | 20,250 | 1.2 s for the 34 s before; 3 to 30 s | 30 s |
| No doors, `surge.json` | 7,400, with three ballots and jammers | 5.35 s; 22.2 s | |
| 3 doors, `surge.json` | The same | 1.46 s; 5.36 s | 1.5 s |

All passed their audit but `city.json`, which has no verdict: we stopped its servers before its auditors had finished.

In `city.json` the new leader served about 18,000 a second for 10 s. A backlog grew at the doors, and voters spilled onto the follower. Then the old leader came back and took 9 s to recover its log.
From there the office served 14,000 a second, and had drained its backlog 18 s after the last arrival. A leader that is 85% busy has no room to make up for a failover. **So plan for about half of the top rate.**

In `surge.json` without doors, the two machines that were left served 4,400 a second. With doors, the death of a replica takes away little of the office's room for connections.

## Ballot checks

In the run with five doors, auditors checked 600,000 ballots at 77,000 a second once the first total was in, with a p99 of 14 ms. The second referendum closed in the midst of that, and had its total 0.17 s later.

## Beyond capacity

[gate](gate.md) has today's figures. In 0.6.0 we had expected one cause of collapse and found three. We thought that no rule at the door would cure the third, a network that fills before the processors, and were wrong. These are the other two.

**Too many jobs at once.** Each step of a run started a goroutine, and Go shares the processors among all of them. At an overloaded leader, beats
waited behind hundreds. Voters took the door for dead and left their runs. Now such jobs queue, one to a processor, and a queue holds newcomers in the lobby (44143c5).

**Limits that counted runs.** A run with 32 referenda has 16 times the bytes of one with two. So many started at once that their vectors overflowed a door's
link to the leader, which then dropped all that door's voters. The limits now count lanes (69f10eb).

`faults/overload-32.json --pin A=1`, on six machines:

| | runs issued | void | seconds from the close to the total |
| --- | --- | --- | --- |
| before (3e70576) | 157 | 69 | 20.2 |
| jobs queue | 172, 180 | 101, 47 | 20.4, 18.8 |
| and limits count lanes | 114, 117 | 2, 3 | 14.4, 13.0 |

The first change ended the voters' timeouts on silent doors, and by itself saved no runs here. On one busy machine it took the voids from 112 to 29, and the total from 38 s to 19 s.

## Who was told what in 0.6.0

- **The wait in the lobby** was in nobody's count, since a join is written before its dial. Once the line stayed long, 570 of 11,100 voters who had asked in time were told
  *closed*. The door now adds that wait to the ticket, and two runs had 20 and none.
- **A rehearsal gave up on 25 voters** who were in a back-off of 8 s, because it ended after 5 s without an answer. It now waits out the longest back-off.
- **A full door** refuses without a ticket, yet the client reported that it had joined. It no longer does. A voter who gets no ticket before the closing time is still not served.
- **Latecomers told *stranded*.** A door dates a ticket two and a half round trips back, and a stall at either end looks like a long round trip. We bounded the guess, and
  that cost voters on slow lines their place at last call, so it was taken back. The queue of jobs keeps the door's own stalls short. A voter whose own device stalls
  during the handshake still gets the benefit of the doubt, which a rehearsal with a starved generator can report as a violation.

## Voters' order of replicas

In 0.6.0 voters at first went through the replicas in one order. So all of a dead leader's share went to the same follower: 4,100 joins a second, where the others had 1,600.
With an order for each voter (dfff94e), the four had 1,290 to 1,440.

## Why one core does not carry twice as many

For 0.9.0 we wanted twice the capacity of 0.8.0 with a core for each replica. **It has not risen.** `referendum rehearse scenarios/one-core.json --pin M0001=1` on 32 cores without IFMA served about 1,700 voters a second at 5b6a6fef.
The office took 2,075 µs for a voter, against 2,016 in 0.8.0, in one run each.

This profile is of three replicas on one core of a busy machine, at 400 voters a second and without IFMA. That inflates whatever a turn or a wake-up costs.

| For a voter with two ballots | µs of 2,520 |
| --- | --- |
| The ballots' proofs, at each of three replicas | 573 |
| The transcript at each follower; the leader's steps of the run | 130; 159 |
| The TLS handshake, of which about 250 are its public keys | 467 |
| Writing to the voter, reading, accepting and closing | About 400 |
| All turns, at all three | 256 |
| Links, disks, the collector and the scheduler | The rest |

The curve and the handshake alone are over half, so no plumbing can halve the whole. With IFMA the first two rows come to about 270.

| Option | Gain | Outcome |
| --- | --- | --- |
| No look at the kernel's state of a connection that has just spoken | 19 µs in a profile | Kept |
| A large office's door batches joins from a quarter of the rate | Their checks fell from 55 to 35 or 45 µs, in profiles of different runs | Kept. The leader's own door had been too quiet to batch, and checked each join under the lock |
| A leader that is behind hangs up on every second newcomer, who then dials a follower | None | Built in 173e7aa2, and removed in 4102b47b. See below |
| The leader takes both followers' word for the proofs | 8% by the profile | Not built. It is a new rule of safety, and gains nothing just when a replica is dead |
| No ML-KEM | 4% by the profile | Not built, for the reason in [voter-cost](voter-cost.md) |
| The ticket waits for the invitation | One write, about 1% | Not built. A client prepares its rerun between the two |
| The leader's spot checks outside its lock | 3 µs by our count | Not built |

**Voters cannot know who leads,** so after a failover the new leader gets half of them, where 38% would be even. We expected it to gain by sending some on. But nine newcomers in ten are enquiries, whose wait in the lobby costs nothing,
and they go to another door after a second anyway. With a third of a core for each survivor and 320 to 350 voters a second, the worst p99 of any 2 s after the kill was 1.6, 2.4 and 2.3 s with it, and 2.4, 1.8 and 1.8 s without.
In a true overload, on two cores each, a build with it had a p99 of 10.4 s for those who met the kill, where 0.8.0 had 6.1 s.

So a failover is quick if the two that are left can carry the load, and otherwise the gate makes some voters pause for 16 s. `city-failover.json` needs about 10 of their 16 cores by this profile, before their network.

## The packets of a voter

At a4bcd0ef `city-failover.json` served 2,300 of 6,480 voters a second on many machines, where 0.7.0 had carried 7,400. The replicas' machines were 50 to 65% busy.
Each sent 85,000 to 105,000 packets a second from the start, which seems to be all that its tunnel carries.

We counted packets in network namespaces, at 200 voters a second with two ballots and 90% browsers, in builds that count a roll of 100,000 as large. Each column is one run of about 1,850 voters.
At a city's rate more notes would share a packet within the office.

| Packets for each of the office's voters | 0.7.0, MTU 60,000 | 0.7.0, MTU 1,500 | 9efcf956, MTU 60,000 |
| --- | --- | --- | --- |
| To the voter: data; bare acknowledgements; opening and closing | 5.9; 3.2; 2.1 | 15.0; 6.1; 2.1 | 16.1; 4.6; 2.1 |
| From the voter, likewise | 6.5; 7.9; 2.1 | 11.5; 16.6; 2.1 | 12.4; 17.5; 2.2 |
| Within the office, both ways | 4.2 | 11.0 | 12.1 |
| With relays, witnesses and keepers, both ways | 1.0 | 3.8 | 8.0 |
| The busiest replica, both ways | 13.4 | 28.0 | 30.1 |
| **Those that it sends** | **5.7** | **13.2** | **14.7** |
| The same each second, at 6,480 voters | 37,000 | 86,000 | 95,000 |

**The difference is large enough to explain the loss, and most of it is the size of a packet.** Those machines' network carries 60,000 bytes in one unless it is told otherwise, and we did not note its setting for 0.7.0.
That release sent what the path allowed. Today no packet has over [1,280 bytes](bugs/voters-long-packets-lost.md), so the MTU makes no difference: a smaller office's leader had 70.9 and 70.3 packets a voter at the two sizes.
With Ethernet's packets, 0.7.0 would by this count have been at the tunnel's limit too. Against that column the busiest replica now sends 11% more. The leader sends a third more, mostly four copies of its log for the keepers.

**A second run on those machines bore that out.** Both had an MTU of 60,000. This one was of a scratch build without the limit on a packet's size, and with the rule of the next section, which applies only after the close.
It carried 6,480 a second until the leader was killed, served 98.9%, and had a median of 0.64 s. The two replicas that were left could not keep up: the p99 was 34 s, and the total took 30.6 s. So the target is missed even with such packets.

We had suspected enquiries and beats, and were wrong. A voter opens 1.1 connections, as in 0.7.0, and in a calm office gets hardly any beat.

| A browser's packets with data | From it | To it |
| --- | --- | --- |
| TLS | 3 | 3 |
| The upgrade with the enquiry; the briefing | 1 | 2 |
| The join; the ticket and the roster | 1 | 4 |
| The answer; the receipts | 6 | 6 |
| The goodbye | 1 | |

With six to open and close, and one acknowledgement for each of six flights that get no prompt answer, the floor is about 39 of today's 55. Nearly all the rest are the voter's kernel acknowledging each packet, which no page can change.
A door sends 22.8, and its floor is 18.

| Option | Gain, by these counts | Outcome |
| --- | --- | --- |
| No limit on a packet's size | Over half on those machines, and about a tenth on Ethernet | Not taken. The limit mended two faults, and no phone has longer packets than Ethernet |
| No limit between replicas only | About half of what the leader sends, with jumbo frames as far as the keepers | Not built. They share the voters' port, whose limit is announced before the caller is known |
| Followers feed three of the four keeper offices | 3.2 of the leader's 14.7, but a follower already sends 13 | Not built |
| A reset in place of the door's last exchange | 1 of 55 | Not built. It may overtake the receipts |

So nothing was cut. A city of 6,480 voters a second needs about 200,000 packets a second at each replica, both ways together, and more while one is dead. Without that it needs [added doors](doors.md).

## A gate that stayed shut after the close

In that run 132,000 voters who were not served needed over two minutes to hear that the vote was over, and 1,017 never did. One replica had a window of 192.

Such a voter makes three visits: for her refusal, to leave her [notice](notices.md), and to have a second replica confirm it. A notice waits about half a second for its entry.
The window took whoever left after half a second without a receipt for one who had given up, and a quicker visit had no say. So visits could only shrink it, and they undid each trial. We have no trace of that replica, but real processes in network namespaces showed the same.

Now, while no referendum is open, the window has room for at least as many as were lately answered in a second. During the vote nothing has changed, or quick refusals of latecomers would widen a window that those in line need narrow.
In `TestACrowdThatWasNotServedIsSoonToldOfTheClose`, a model of a door with room had not told 44,000 voters after ten minutes, and now takes under 20 s. If visits take over a second at any load, the rule adds nothing.

A wider window must not choke a link that is still full. So 6,003 voters came within 25 s to replicas with 3,500 packets a second each, and the hard stop was at 34 s. Two builds ran side by side on four cores.

| Design | Voters who were done by 100 s | The window after the close |
| --- | --- | --- |
| Before, in two runs | 3,053; 2,366 | 8 to 105 |
| Each who is answered speaks for a size, as one who is served does | 1,155, in a record that may have been cut short | Up to 2,000 |
| **Room for a second's answers** | 3,672 | Mostly 60 to 150 |

The second design passed the model. But a stay begins only after the handshakes, which are most of such a visit, and one that fails has no say. A count of the answers falls with both.
The runs also differed in how many had been served before the close, so they show that the rule does no harm there, and no more.

We then lifted the links' limit at 35 s, in one run of each build by itself. Before, the windows were still 8 to 96 after 20 s, every gate still dropped dials, and 507 voters were not done at 65 s. Now all three gates had opened by then, and 6 were not done.

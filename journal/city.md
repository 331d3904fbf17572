# How much one office carries

## The problem

A city of five million is one office. We wanted 12,000 voters a second from three replicas of eight cores, and the 21,000 of `city.json` with machines added.
Release 0.6.0 carried about 6,000, and collapsed beyond that.

**Three replicas now carry 8,400, which misses the first target. With eight [added doors](doors.md) they carry 23,000, but not through the death of their leader.**

The runs were on AMD EPYC VMs of eight cores, one for each replica and door, at about df22722. Voters had two ballots, and 90% were browsers. Each figure is of one run.
These machines allow a process 20,000 files, and their network passes through a tunnel that takes about two cores of a busy one.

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

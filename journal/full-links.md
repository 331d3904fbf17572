# An office whose links are full

Superseded in part: [window](window.md) replaced the window's tuning.

It goes on from [gate](gate.md), and replaces that entry's tuning of the window.

## The problem

At three and ten times its capacity, an office should serve 80% of it, and then drain. **It now does if its processors or its bytes are the limit. If its packets are, it serves 60% at three times, where it served 19%.**

The runs are in network namespaces on five shared cores, with `tc` on each replica's link, both ways together, behind a queue of 1,000 packets. TCP used BBR. Voters had two ballots, 90% were browsers, and last call was the default ten minutes.
The office had a roll of 50,000, in a build that counts that as large. A surge lasted 40 s, or 35 s at 20 Mbit/s. A shorter one flatters the office, since browsers have shaken hands 5 s ahead.
Capacity is the rate at which the leader's link would be full, from steady runs at 190 and 200 a second. Each figure is of one run, and "before" has the gate and the client of d06f8cca.

| The limit | Capacity | Offered | Served before | Now |
| --- | --- | --- | --- | --- |
| 40 Mbit/s | 212 | 600 | 177 | 194, 208, 200 |
| 20 Mbit/s | 106 | 950 | 75 | 94, 91 |
| 8,000 packets a second | 240 | 720 | 46, 43, and under 25 at the end | 152, 149, 140. **Missed** |
| The same, with last call 8 s before the close | 240 | 720 | | 54. **Missed** |
| 0.3 of a core for all three replicas, for 27 s | About 160 | 400; 1,200 | | 169; 167 |

The window has been refined since these runs, as told below. The final one served 204 a second at 40 Mbit/s, through a surge of 70 s. We did not run ten times the packets, which the first dials alone would fill.

After 12 s at 600, the office with 40 Mbit/s had drained in about 40 s. In another run the machine's disk stalled for seconds, and it then took 20 s to get back to its rate.

## What fills a link

- **Dials.** Linux sends an unanswered one again each second. A voter's enquiry sent 11 packets, its first round 10, and each later round 10 or more. That came to 18,000 of the 24,000 packets a second.
- **Beats for joins that wait for the window.** Voters who connected before the gate shut all cast later. By our count 3,000 of them need 12,000 packets a second.
- **The leader's own voters.** Every voter puts about 19 KB on its link, and one at its own door as much again.

## The changes

They were measured in this order, each on top of the last, so some gains are not known apart.

| | 40 Mbit/s | 8,000 packets |
| --- | --- | --- |
| Before | 177 | 46 |
| The window allows a queue of 50 ms, the leader cuts deeper, and the pace goes by the lobby's length | 120 | 53 |
| Thrifty rounds, a beat every 2.5 s for held joins, and a window of at most 3 s of service | | 102 |
| A dropped enquiry counts as the first round | 183 | |
| At most 2 s of service, and a deeper first cut | 170, with a late start | 138 |
| The leader keeps to 1.2 s | 194 | 152 |

**The first step was a wrong guess.** The link was a third idle under a limit of 15 ms, since a run's messages are bursts. But with 50 ms the window grew to 870 with no sign of a queue. Runs were voided, and doors lost their leader's word.
We think that the backlog was in the senders' sockets. Little's law needs no such sign: more voters in hand than are served in 2 s only wait.
A hard limit of that kind would trap a small office, whose voters stay long because its window is too small for a batch. So it holds only above 128, or 256 after 30 s of calm.
Far relays make long stays too. Growing by 3% a second regardless gave stays of 9 s after a minute in the model. So a window tries a quarter more, and takes that back unless a tenth more are served.

**Thrift.** The close promises that a voter is back within `WayBack`, on a slow line and past a dead door. That takes two dials of 5 s in each round. But no office closes until `last_call` after a punctual voter began, and a client can time that without a clock of the day.
So until two minutes before then, a round is one dial of 3 s. In five minutes a voter sends 71 packets, where it sent 146. The price is that one who meets a dead door, or whose round trip is over 1 s, may need further rounds.

What is left is the first 9 packets of each newcomer. Shorter first dials would keep voters on slow lines out of a calm office for 16 s or more. A page that knew its round trip could do with 2 to 4. We did not build that, nor pauses of over 30 s, without which an endless overload still fills any link.

## Lodging under overload

We expected it to win on a thin link. In e9e399ba everyone lodges while a large office turns voters away. It lost, and 04def276 removed it.

| | Runs | Lodging |
| --- | --- | --- |
| Served at 40 Mbit/s; at 8,000 packets | 194; 152 | 113; 93 |
| KB on the voters' side, for each who was served | 25 | 21 |
| KB to and from other offices | 11 | 32 |
| KB on the leader's link | 23 | 42 |

A batch is mixed as soon as it is cut, so the later work comes at once, and all of it crosses the leader's link.

## A flood without credentials

The gate drops every dial alike, so voters who back off lose to a flood that does not. Nothing before the handshake shows a credential, and a limit by address would hit a carrier's NAT.
So a replica counts, in 4,096 buckets of a keyed hash, the connections that end without naming a credential on the roll. One that does makes up for eight. An address that is 32 behind gets no place in a lobby whose wait is 0.2 s, nor in the second half of the window.

Seven addresses sent 5,000 ClientHellos a second to three replicas on one core, beside 150 voters a second. In the last 10 s the voters' p99 was 3.5 to 6.0 s before, and 2.0 to 2.7 s now. The second run's first 10 s were spoilt by a slow disk.
A flood of 1,900 a second that waited for its answers did no harm before either.

At first such an address got no place in any lobby. That would have turned auditors away at a moment's backlog. The roll is public, so a flood can name its credentials, or use many addresses, and is then treated as before.

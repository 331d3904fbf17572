# Sharing a large office's load, and what gives way beyond it

Superseded in part: [gate](gate.md) replaced its way of refusing, and [one-connection](one-connection.md) its last two sections.

## One leader, or all replicas

The capital takes 2,100 voters a second, and three times that in its surge, on two cores a replica. Most of
a voter's cost is the TLS handshake, the join's signature and the opening of envelopes, none of which
needs the leader. Both designs were built (3aa7161, build tag `leaderonly`; removed in 3fa0215).

`capital.json` without its surge, 40 s, servers and voters on separate machines, one run each:

| who takes connections and bundles | service p50 | p99 | CPU-seconds of the three replicas | ballots a CPU-second, all servers |
| --- | --- | --- | --- | --- |
| the leader | 1.72 s | 2.15 s | 66, 10, 10 | 993 |
| **all, the leader with half a share** | **1.55 s** | **1.85 s** | 37, 37, 36 | 854 |

Sharing costs 16% more CPU in all, for passing frames on and for three processes waking where one did.
But the lone leader was at 85% of its two cores before the surge began, and sharing nearly doubles what
the office can take. So offices of 200,000 or more share, and smaller ones, which have capacity to
spare, save the 16%. With equal shares the leader had used 82 CPU-seconds to its followers' 67 and 62.

## Beyond capacity

One run of `capital.json`, whose replicas shared their machines with all the relays, collapsed in the surge
and never recovered. Only 56% of the voters were served. Worse, 8,654 had tokens and no receipt: their
bundles waited 40 s behind handshakes, and the close came first.

The accept loop already yielded to other goroutines after each connection, and on one core that was
enough. On two it was not. Goroutines that wait for the replica's lock are not runnable, so the second
processor looked idle and went on accepting.

Our first guess was the wrong way round. A waiting voter is cheap and a silent office makes voters dial
again, so we took every connection and paced the starts of runs by the backlog (f3c6bee, removed in
a4ae967). Once the queue was full, refusing voters took all the CPU, at a handshake each, and the pacer
saw a busy replica and started nothing.

`capital.json`, 162,125 voters, one run each, on 15 machines:

| design | replicas' cores | voted | tokens without a receipt | refusals for overload | receipt step p99 |
| --- | --- | --- | --- | --- | --- |
| yield after each accept | 2 | 161,813 | 0 | 0 | 2.0 s |
| pace the runs | 2 | 74,867 | 0 | 260,704 | 2.0 s |
| yield after each accept | 2, shared with a busy loop | 84,696 | 1,273 | 59,768 | 31.4 s |
| the same, and peers go ahead of voters for the lock | 2, shared | 46,914 | 1,657 | 53,193 | 38.9 s |
| **the same, and stop accepting while behind** (d19acac) | 2, shared | **117,325** | **0** | 0 | **1.6 s** |
| yield after each accept | 1 | 136,038 | 0 | 0 | 1.0 s |
| stop accepting while behind | 1 | 130,590 | 0 | 0 | 1.1 s |

The last design also halved the runs that may overlap, to 64; we did not measure the two changes apart.

The order that works is: ballots and runs under way, then new runs, then new connections. An overloaded
office then serves voters at its full rate and burns no entitlement.

The price was silence. A signed refusal needs a handshake, which is half the cost of serving the voter, so
newcomers waited in the kernel's queue. At three times capacity that queue overflowed, and voters heard nothing
for over a minute.

## Refusing before the handshake

Now the accept loop only empties the kernel's queue into a lobby (fb7c475). Handshakes start from there at the old
pace. A newcomer who would wait too long gets five plain bytes in answer to the ClientHello.

- **Refuse at the back of the line.** The first plan was to leave connections with the kernel, and refuse those whose
  `TCP_INFO` showed a wait of 2 s. We did not build it: every refusal would take those 2 s, peers would wait in the same
  line, and 4,096 places are under 2 s of the capital's surge. Since a refusal at the back is immediate, the wait that
  we allow can be 4 s, which is about what that surge needs.
- **The expected wait** is the line's length times the pace at which its first member got to the front. It needs no
  figure for capacity. The first's wait alone lags: at three times capacity it shows 2 s when newcomers face 6 s.
- **A voter who waits dials two more replicas**, after 1 s and 3 s, because a queue sounds like a dead replica. That
  stays, for failover. But a dial that was given up no longer costs a handshake, and a refusal of one neither ends
  the others nor starts a new one at once.
- **Relayed legs** say so in their ALPN, all alike. An observer could already tell the legs apart by their sizes. A browser
  cannot say it, so at an overloaded relay it may be refused and take the next, as it did after 2.5 s of silence.
  Nothing checks the claim: it gains a place in the line, and no limit here withstands a determined flood.
- **A second try gets no priority**, since a mark for it would tell voters apart. Each try has a newcomer's chance, so
  the back-off must stay short.

To offer three times capacity on eight cores we made the office small: `referendum rehearse --pin M0001=1`, and then its
three replicas moved to one core beside two busy loops. It then serves 500 to 600 voters a second. The scenario has a
roll of 300,000, round trips of 20 to 200 ms, and 100 voters a second, but 1,700 from 5 s to 25 s. Arrivals end at 91 s,
and the vote at 100 s. The figures are from `history.jsonl`, on a 32-core Xeon VM shared with other work; each cell has one
number a run.

| | before (60f5fe7) | lobby, back-off to 16 s (fb7c475) | **to 8 s** (as in 3d9e0a1) | to 4 s |
| --- | --- | --- | --- | --- |
| receipts a second, 10 to 25 s | 398, 511 | 447, 360 | 483, 407 | 447 |
| the same, 25 to 45 s | 379, 328 | 509, 444 | 529, 463 | 310 |
| arrival to first refusal, p50 | none | 0.23, 0.29 s | 0.23, 0.24 s | 0.25 s |
| the same, p99 | none | 3.3, 3.6 s | 3.3, 3.3 s | 3.3 s |
| arrival to join, if never refused, p99 | 71, 71 s | 3.9, 5.7 s | 4.2, 3.6 s | 3.9 s |
| `service_s.p99` | 73, 73 s | 73, 77 s | 62, 74 s | 80 s |
| refusals | 0 | 119,192, 140,164 | 131,536, 160,780 | 271,221 |
| voters of 40,489 who met the close | 0 | 7, 6 | 0, 0 | 28 |
| tokens without a receipt | 0 | 0 | 0 | 0 |
| peak memory of a replica | 171, 168 MB | 172, 165 MB | 166, 185 MB | 167 MB |
| from the surge's end until 95% of newcomers are done in 4 s | over 63 s | 51, 55 s | 47, 59 s | over 63 s |

The p99 of 3.3 s is of voters who held a place in one lobby while their dial after 3 s was refused at another. Counted
from the dial, a refusal took 0.17 s at the median and 0.49 s at p99, nearly all of it the voter's distance (first run at 8 s).
Nobody gave up, so recovery is mostly the time to serve some 23,000 voters left over. Before, the waiting dials also used up
the load generator's descriptors, which spared the office some load.

A short surge is still queued. At 220 voters a second, and 660 for 10 s, nobody was refused in five runs. Their
`service_s.p99` was 2.1 to 3.9 s, and 2.1 to 6.9 s in five runs before. `BenchmarkLeg` shows no cost beyond its noise: 529 to 740 µs
a connection at 1,000 a second, and 568 to 673 µs before. The capital itself was not part of these runs.

## The lobby and net/http

With the move to the standard library we tried a lobby that needs no look at the socket (2476358, replaced in 4017771). net/http read each ClientHello on a goroutine,
and TLS's `GetConfigForClient` held it there. We guessed that this would add 20 µs to a refusal. It halved the office.

| `capital.json` at 3,500 arrivals a second, 90% browsers, one core a replica | voters served a second, three runs |
| --- | --- |
| a lobby of descriptors, with the hand-written poller (7ea54b2) | 2,238, 2,181, 2,229 |
| a lobby of goroutines (2476358) | 1,224, 1,292, 1,013 |

A refused browser cannot tell a busy replica from a dead one, and then dialled all three on each try. In the profile, reading ClientHellos, accepting and closing took over a third of the
replica. Those goroutines also counted as backlog, so they kept real handshakes waiting. The lobby is again a listener that holds bare connections, and peeks at a
ClientHello to let other replicas pass. At 3,000 arrivals a second it serves 2,203 to 2,279. The client now asks one replica at a time once all have failed.

The lobby no longer estimates the wait. Its seats go with the cores, which bounds the wait well enough. `BUSY2` became a standard TLS alert, since its digit never varied.

**A browser cannot be told a time to retry without a handshake,** and a handshake is a third of a voter's cost. At three times capacity, signed refusals for all would leave a third of the
office for serving. So the browser's wait is a constant of its client, and only those who get past the lobby read one from the office.

With one connection, three replicas on a single core served 759 to 928 voters a second of 1,200 offered, and lost none. Runs at three times that capacity
outlasted the time that we had allowed them on the idle machine, so there are only two, both on a crowded one, with busy loops beside the replicas.

| offered | served a second | the voters' own lag, p99 | lost | violations |
| --- | --- | --- | --- | --- |
| 400 a second for 11 s, then 1,000 for 14 s | 330, then 410 | 0.08 s | 0 | 0 |
| 750 a second for 11 s, then 1,900 for 14 s | about 570, then about 100 | 6.07 s | 0 | 202 |

The first run holds its rate at about two and a half times capacity. The second says little about the office, since its voters had too few cores. Its violations were all of tokens from a run
"that began after the hard stop". The voters' lag may explain them, but we did not confirm it. A clean run at three times capacity is still owed.

## Idle connections

A browser keeps its HTTP connection for 30 s, so about 900 visitors a second filled the top office, and `results` was then refused. A shorter timeout would only move that figure. Now a connection
counts against a share only while a request is being served, and the one that has been idle longest is closed when room is needed. The same list holds unfinished handshakes.

## A surge that never ended

With its relays on machines of one core, the capital did not recover from its surge. It served about 1,200 voters a second from then on, and stranded a third of all. On larger machines we had never seen it.

The history showed that runs had gone to 2 or 3 relays in each 4 s, of 18. The leader stayed with a relay as long as any waiting voter had dialled it, and with a backlog somebody always had. So 64 runs
queued at one core, each took 5 s, and that kept the backlog up. Now a relay with six runs is passed over whatever that wastes, and an office with a backlog names no relay ahead.
The same seed then served everybody, at a p99 of 4.09 s.

## Tokens just before the close

The checker's `overload` had five batches issued in the last 300 ms that are allowed, whose bundles then took over a second. All 471 deposits were refused as *closed*.

| option | the same seed |
| --- | --- |
| Stop issuing earlier, by four times the log's delay | One batch was still lost, since the delay was in opening the bundle. A margin that covered it would have voided about eight batches that did count |
| **The close waits up to 3 s for the bundle of an issued run** | None was lost. Those ballots were deposited in time, and no other passes meanwhile. It delays a total only where a bundle is late |

Later, one run in seven lost a batch of 96 all the same: its bundle took over 3 s. Voiding such runs would cost their members the same vote, so the wait now grows with what bundles have lately taken.
The same check found runs that waited for a missing key until 15 s past the close, while their members had no answer. A run is now void as soon as it is too late.

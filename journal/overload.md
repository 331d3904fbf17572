# Sharing a large office's load, and what gives way beyond it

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
office now serves voters at its full rate and burns no entitlement.

The price is that it does not refuse quickly when CPU is what it lacks. A signed refusal needs a
handshake, which is half the cost of serving the voter, so newcomers wait in the kernel's queue
instead. The quick refusal with a time to retry comes only at the limits on connections and on the queue.

# Serving proofs without delaying a total

At the close, auditors ask for millions of inclusion proofs from the same replicas that are still sealing and
rolling up. The aim was 40,000 proofs a second for each server core, and no total made later by them.

All figures are from a 32-core Xeon 2.8 GHz VM that other work shared, so they vary by a third from run to run. The
command was `go run ./internal/benchmark proofs --ballots 80000 --for 3s`: three replica processes of one core each,
TLS on, logs of 10,000 entries, 256 requests under way, and every proof checked.

## Proofs, not tiles

With C2SP tiles alone, a client builds each proof from several tiles of 8 KB. A replica already has the whole tree in
memory, so it cuts the path itself and sends about 600 bytes. Tiles stay, for those who want the whole log.

| Proofs in a request | Proofs per server CPU-second, two runs |
| --- | --- |
| 1 | 12,200 and 16,600 |
| 8 | 60,600 and 88,400 |
| 32 | 103,000 and 193,000 |
| 256 | 225,000 and 335,000 |

A proof costs 3 to 4 µs and a request 60 to 80 µs. In the profile of single requests, finding the proof was 7%;
system calls were 25%, and most of the rest was TLS and `net/http`. So the target is met with eight proofs to a
request, and **missed for single ones**. Nothing in the handler can mend that, and [no other server did](#a-leaner-server).

That profile also had 23% in TLS handshakes. The client kept 512 idle connections, too few for 256 requests that rotate
over three replicas. It now keeps 1,024.

The seal is not part of the answer. It is the same for all of an office's ballots, so a client checks it and its
chain once.

## A leaner server

We tried two throwaway servers in the replica, under the same benchmark with one proof to a request. Both called the
gate and the proof directly. The floor has no HTTP server at all: one TLS read, a search for the body, and one write, with
no deadline and no check. Six runs each, in turn, at 0a1f0dc, where HTTP already uses the direct socket calls:

| Server | Proofs per server CPU-second |
| --- | --- |
| `net/http`, as shipped | 15,700 to 19,300 |
| `fasthttp` 1.80, with the other paths through its `net/http` adaptor | 18,900 to 33,700 |
| The floor | 27,600 to 39,900 |

Even the floor does not reach 40,000, so no HTTP library can on this machine. `fasthttp` gained about half. It made the
binary 4.8 MB larger, and the long polls, the roll's stream and each limit would have had to be done again for it. Eight
proofs to a request gain far more for nothing, so we kept `net/http`.

A loop of our own round `http.ReadRequest` was tried only in a toy server with a fixed answer. There it took 23 to 31 µs
a request, between the floor's 15 to 19 and `net/http`'s 31 to 44, before any of the checks that a server owes.

## The gate did nothing at first

Proofs are cut from the immutable sealed log without the replica's lock, and bulk requests pass a gate that leaves one
processor free. We believed that on a single processor the gate would keep the scheduler's queue short.

It did not. A request computes for about a millisecond and is never preempted, so it had always left the gate before the
next came to it. Nobody ever waited there, and a request for the seal stood in Go's run queue behind every ready proof
request. Raft's messages stand in the same queue. The unit test, which fills the gate by hand, could not see this; only a
flood of real processes did.

| At 256 proofs a request | A seal takes, p50 / p99 | Proofs per CPU-second |
| --- | --- | --- |
| The gate alone (97520ef) | 97 / 203 ms | 239,000 |
| Its holder yields once (3858d05) | 4 / 14 ms | 225,000 |
| Its holder sleeps after each 4 ms of work, so that the network is polled | 7 / 19 ms | 196,000 |

When the holder yields, the other bulk requests run as far as the gate and park there, and all else overtakes them.
Sleeping was no better, and needs a clock and a constant.

A bulk request holds the gate only while it computes, not while it writes. Otherwise one slow reader would stop all
proofs. Unsent answers have a byte limit of their own.

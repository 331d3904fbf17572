# Serving proofs without delaying a total

At the close, auditors ask for millions of inclusion proofs from the same replicas that are still sealing and
rolling up. The aim was 40,000 proofs a second for each server core, and no total made later by them.

All figures are from a 32-core Xeon 2.8 GHz VM that other work shared, so they vary by a third from run to run. The
command was `go run ./internal/lab/benchmark proofs --ballots 80000 --for 3s`: three replica processes of one core each,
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
We [tried again](#single-proofs-again) on a faster machine.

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

## Single proofs again

These figures are from eight cores of a Zen 5 VM, while other work loaded the rest. The same program gave 17,000 to 40,000
single proofs a CPU-second within half an hour, so only figures in one table compare. All are proofs per server CPU-second.

A request took about 25 µs. Sending was 19% of that, receiving and polling 7%, the proof 7%, reading the request 8% and
writing its header 7%. The rest was flat. With hundreds of connections, much of it is probably cache misses; the VM has no
counters to confirm that.

The benchmark's first measurement also pays once for 768 handshakes and for a heap that grows. In one profile, gathering
huge pages was 9% of it. So it is often a fifth lower than the same measurement repeated at once.

### What we tried

Each cell has the range of three or four runs, made in turn.

| | first 3 s | next 3 s | |
| --- | --- | --- | --- |
| As it was | 25,300 to 35,600 | 32,300 to 37,900 | |
| No yield at the gate for a few proofs | 32,500 to 44,200 | 35,800 to 42,700 | kept |
| and one timer for a connection, not one for each wait | 27,600 to 37,200 | 37,800 to 38,800 | no gain |
| *Later:* as it was | 27,500 to 34,900 | 32,000 to 43,500 | |
| No yield, and one mux for the API's paths, not two | 26,100 to 43,100 | 43,600 to 49,700 | kept |
| and the client opens at most 32 connections to a replica | 45,500 to 49,300 | 42,600 to 50,100 | dropped |
| and, in place of that, a loop of our own round `http.ReadRequest` | 42,100 to 51,900 | 50,700 to 58,700 | dropped |
| *One run each:* as it was | 30,600 | 40,800 | |
| HTTP/2 from `net/http` | 20,700 | 21,000 | dropped |

- **HTTP/2** was our first guess, since its requests can share reads and writes. Go's server still spent 22% on writes, and
  each request got a new goroutine, whose stack had to grow (11%), and went through several channels (13%).
- **Fewer connections** would have met the target on paper. But that only throttles the benchmark's 256 auditors, who share a
  client. Auditors on different machines gain nothing, and long polls would wait for a connection. A limit of 64 requests to an
  office, for proofs alone, gave 36,400 and 40,600, and one of 32 gave 30,800 to 46,000.
- **Our own loop** had none of a server's checks, and gained a fifth. With them it would be a second HTTP server.

### Pipelining, built and removed

HTTP/1.1 lets a client send requests without waiting, and `net/http` answers them in order, but with a write for each.
In `b6167dc` the connection held those answers until no request was left. It did so only once its client had been seen to
pipeline, and for at most 20 ms, so that a long poll kept no earlier answer back.

The first version sent what it held at each read, and gave 55,000 to 60,000. The kernel's counters showed one answer to a
packet: TLS hands over one record to a read, and the client had made a record of each request. Once the connection first
took what TLS already had, a packet had about six answers. That gave 72,000 and 73,400.

Such a client never waits for the network, so its connection yielded after each answer.

Go's client does not pipeline, nor does curl. `audit` reads tiles and the rehearsal asks for up to 256 proofs at once, so neither
needs it, and only the benchmark had a client that did (`c28cc54`). Its 256 auditors each asked for one proof, waited, and checked it.

| Six runs each, in turn; one of the old failed in its set-up | Before | After | A seal takes, p50 before / after |
| --- | --- | --- | --- |
| Our client, in the first 3 s | 24,200 to 26,200 | 18,700 to 30,600; median 28,500 | 1.7 to 2.1 / 1.3 to 3.1 ms |
| A connection for each auditor | 29,100 to 37,500 | 36,600 to 42,300 | 1.7 to 2.2 / 2.3 to 2.8 ms |
| 16 auditors to a connection, pipelined | 35,400 to 50,200 | 61,700 to 72,300 | 1.2 to 1.6 / 0.8 to 0.9 ms |

An earlier series, with the yield after the work and only for over 4 KiB, ran while the machine was slower. Its rows went from
17,200–25,500 to 20,700–27,500, from 25,300–34,900 to 29,200–42,400, and from 38,800–49,900 to 56,500–72,500. It may have
cost larger requests 5%, so they yield before their work, as they did.

That met the target for a client that nobody has, and it leant on how `net/http` happens to read. A client that can pipeline can
as well ask for eight proofs at once, for half the cost again. So it went. Without the yield, a seal waits about 1 ms longer in a flood of single proofs, and its p99 in
the first row went from 19–33 ms to 24–70 ms.

### What is ours in a request

On a slower day a request took 29 to 36 µs. The kernel's sending was 26% of it and the proof 10%. What we add round `net/http` came to about 8%.

| share of the profile | before | after |
| --- | --- | --- |
| Waiting for the connection: one timer that is left to ring early, and one look at the clock | 3.4% | 2.2% |
| The read that `net/http` starts and cancels in each request: no error is allocated, and a reader less lies in its way | 2.9% | 1.6% |

The benchmark cannot see that much. Four pairs side by side gave 27,200 to 29,400 before and 26,400 to 29,900 after on warm connections, and
20,600 to 25,300 and 25,000 to 29,300 on new ones. It now prints both figures, labelled. Both missed the target that day.

The new connections are more than the 768 that 256 auditors can use. Go's client dials whenever it has no idle connection, even if another comes free first, and one run opened
over 1,100. In one profile handshakes were still 6% of the second measurement. We left that, since a limit on connections would make long polls wait.

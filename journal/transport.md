# What a connection costs

Superseded in part: [voter-cost](voter-cost.md) replaced the server's form. The join in the upgrade is current.

## Back to the standard library

Up to 0.5.0 a replica had an epoll poller of its own, raw system calls, a WebSocket frame reader, a goroutine pool, a kernel
timer, a pacer for the collector and huge pages. That was about 1,200 lines, partly facing the internet, and the usual form had never
been built. Our rule was to keep a part only if it gains 10% at a saturated office.

The hand-written form is 7ea54b2, and lost. The plain one is 2476358 and 4017771: net/http does every handshake, gobwas/ws reads the
frames, and each connection has a goroutine. Both speak the protocol with two legs, so only the plumbing differs.

**A saturated office.** This is `capital.json` with a roll of 200,000, 90% browsers, 3,000 arrivals a second for 13 s and `--pin M0001=1`. The runs
alternated on an idle 32-core EPYC machine.

| three runs each | hand-written | plain |
| --- | --- | --- |
| voters served a second | 2,583, 2,584, 2,642 | 2,276, 2,203, 2,279 |
| `service_s.p99` | 2.7, 2.3, 2.2 s | 4.2, 5.4, 4.1 s |
| CPU-seconds of the busiest replica | 15.4, 14.7, 14.2 | 16.9, 17.0, 16.9 |
| peak memory of the largest replica | 289 to 303 MB | 175 to 187 MB |

The plain form serves 12% fewer, and the true gap may be nearer 20%, since the hand-written form almost kept up with the arrivals. But we found no
single part that is worth 10%. `BenchmarkSaturated` gives the server's µs for a browser's connection, where a whole voter costs about 1,100. We ran it
with parts of 7ea54b2 switched off, on a machine so busy that these figures are good only to about 70 µs.

| | three runs |
| --- | --- |
| hand-written | 465, 416, 455 |
| without the poller and its dozing | 468, 427, 401 |
| without the goroutine pool | 380, 398, 384 |
| without the pacer | 535, 366, 411 |
| without huge pages | 411, 281, 328 |
| without all four | 444, 371, 399 |
| plain, which also drops raw system calls, the frame reader, the kernel timer and the upgrade outside net/http | 554, 482, 481 |

A ballast of 128 MiB is the simplest stand-in for the pacer. On the protocol with one connection it gave 883, 829 and 861 voters a second against 759,
802 and 928, for twice the memory, and was left out.

**The price is paid by offices that are mostly idle.** On a quarter of the region, at 500 voters a second, the servers make about 200 ballots a CPU-second
where they made 330 to 365. In the whole region 0.5.0 made 771 to 801, and this release makes about 520 with half the connections. Its median replica takes 34 MB, against 28. Service times are the same. In `perf`, over a quarter of the difference is the runtime's monitor thread, which each ordinary
system call wakes. The rest is spread over wake-ups, collections and growing stacks. In two side-by-side runs, raw reads and writes won back 11%, `GOGC=400` 2 to 4%, and a
single processor 2%. We accepted this, because a village's replica uses a few percent of a core either way and it is the large office that sets
the limit. If the federation's total CPU comes to matter, raw reads and writes are the first thing to bring back, at about 50 lines.

One hand-written part stayed, the lobby: see [overload.md](overload.md#the-lobby-and-nethttp).

## The join rides in the upgrade

A program used to name its leg by ALPN and read the term from the certificate, which saved it a round trip. Browsers could not, and they are most
voters. Once a join needed no hello, it could go in the request for the WebSocket. A page can set only the URL and the list of subprotocols, and URLs get logged, so it
is a subprotocol. Every client now has its join at the office after 2.5 round trips, where a browser took 3.5, and there is one way to connect.

## Limits that more cores did not lift

These came from reading the code. We have not measured them one by one.

| limit | now |
| --- | --- |
| One processor for each 200,000 on the roll, so a top office or a city's relay had one | A replica takes processors as its load grows. It does not start with all, since 32 idle ones doubled the cost of a connection (below) |
| 9,000 voters and 1,000 HTTP connections on any machine | 10,000 connections for each core, and idle ones give way |
| Each voter's frame took the lock, and flushed the node | One goroutine takes up to 64 of them in a turn |
| Whoever ended a turn encrypted and wrote all its frames, even the reader of Raft's link | Each connection writes on a goroutine of its own |
| A message was copied under the lock, and Raft's waited behind voters' frames | Messages are queued without a copy, and Raft's go first. One message of many megabytes still holds up those behind it |

## How the hand-written form came about

This is the record of releases up to 0.5.0, when a voter made two connections.

### The problem

A voter makes two TLS connections, and the budget for all servers together is 1.6 ms a voter in the
region and 1 ms at the capital. We expected public-key operations to decide it. They do not: in `perf`
they are about a fifth of a connection. The rest is system calls, waking a process that had gone to
sleep, and code that runs from cold caches. The same connection cost 0.8 ms at 1,000 a second and 2.0 ms
at 50 a second, and most offices are slower than that.

All figures are from a 32-core Xeon 2.8 GHz VM that was busy with other work, so the variants in a table
ran at the same time, and figures from different tables do not compare. Unless it says otherwise, each is
the median of three runs of `go test ./internal/server -run '^$' -bench Leg`: the server's CPU time in µs
for one connection with three exchanges, and no work on their content.

"Ballots" are ballots a server CPU-second in `referendum rehearse` on a slice of `scenarios/region.json`: every
sixth or twelfth office at its usual rate, for 30 to 60 s, the variants side by side on eight cores. Each is one
run, and a difference under 2% is noise.

### The shape

- **One lock, and no goroutine for the logic.** The goroutine that read a message takes the turn. What
  the turn sends is queued, then encrypted and written by the same goroutine without waiting. A writer
  goroutine exists only while the kernel's buffer is full. The usual reader, logic and writer goroutines
  would be two more hand-overs a message.
- **No net/http for voters.** Sixteen bytes of the request tell a voter from other HTTP, and gobwas/ws
  upgrades the bare connection. Its answer leaves in one write with the first frame.
- **Two-way links, dialled on demand.** They halve the handshakes between replicas, and an idle link
  needs no heartbeat because a sign of life is owed only after a message.

We did not build the usual forms of these three, so there is no figure for them.

### Letting the runtime sleep

Each ordinary system call wakes the Go runtime's monitor thread, which then polls every 20 µs. At 50
connections a second it was 18% of the profile.

| step | 50 a second | 1,000 a second |
| --- | --- | --- |
| net.Conn as it is (5188061) | 1,972 | 796 |
| reads and writes that do not tell the scheduler | 1,454 | 767 |
| and accepts, with `TCP_DEFER_ACCEPT` | 1,368 | 712 |
| and descriptors closed in batches (86a8830) | 1,361 | 646 |

The gain needs idle cores. With every core saturated, waking is cheap: there the first version took 1,197
and 403, and d1ecf99 took 1,019 and 450 (medians of seven; the latter also collects twice as often).

| processors | 50 a second | 1,000 a second |
| --- | --- | --- |
| 1 | 1,562 | 591 |
| 2 | 1,628 | 674 |
| 32 | 1,715 | 1,175 |

So a replica takes one processor, and one more for each 200,000 voters.

### Fewer wake-ups

A voter caused 21 context switches and 17 page faults at the servers (`perf stat`), and the scheduler and its
monitor were 17% of the profile.

| step (2ee0112) | ballots |
| --- | --- |
| before | 482 |
| one kernel timer for all of a replica's timers | 516 |
| and a poller of our own, with no goroutine for a voter | 529 |

- **Go's timers** wake a sleeping process twice, because its poller counts whole milliseconds, and they wake the
  monitor thread too. A relay has 14 timers a second. A `timerfd` in Go's poller wakes it once.
- **The poller** is one epoll file inside Go's. It saves the read that finds nothing, a stack for each voter, and
  the wake-ups from a connection that was shut down but not yet closed, since it can close at once. crypto/tls
  goes on after a temporary error, and so does our frame reader. We expected 5% from it and got half.
- **The price** is that the monitor now sleeps until a write to disk, a collection or the links' pulse each second.
  Until then nothing interrupts long background work on a replica with one processor. That pulse stays a Go
  timer for this reason.

With the changes below as well, a voter causes 15 switches and 6 faults.

### Pages

The profile then had one look-up in a small map at 0.4%. Such costs are misses, and we guessed that many are of
address translation, which is slow in a VM. This one has no counters to confirm it.

| | ballots | median replica |
| --- | --- | --- |
| small pages | 456 | 28.8 MB |
| every heap on huge pages | 479 | 29.8 MB |
| and the program's code and constants | 511 | 32.5 MB |
| *another run:* small pages | 458 | 28.3 MB |
| busy heaps, code and constants | 480 | 30.0 MB |
| busy heaps and code (8af84f1) | 481 | 27.0 MB |

Code is resident anyway, so it costs no memory. Gathering a page took some 3 ms here, where the hypervisor takes
free memory back. That is paid once: over 60 s, the heaps' share of the gain was 439 ballots against 427.

### Fewer, busier relays

We expected busy relays to be cheaper for each connection. But a batch comes as a burst to any relay. What sharing
saves is more likely the pulse, the links and the cold start of relays that have nothing to do.

| relays are | ballots |
| --- | --- |
| spread evenly (before 835f0a2) | 519 |
| filled to 40,000 voters | 545 |
| *smaller offices:* spread evenly | 423 |
| filled to 40,000 voters or six offices, with the faster handshake (835f0a2) | 460 |

The region has 90 relays where it had 208. An office has as many as before, each of another office, so its
voters trust no more parties. But a corrupt relay now has up to six offices that it could collude with, where the
most was four, and its failure moves a third of the runs of each. We set the limit at six, and at a quarter of a
small federation, for that reason and because all final batches come at once.

### Key exchange and signer

At 1,000 a second, medians of seven:

| handshake | µs |
| --- | --- |
| P-256 | 402 |
| X25519 | 396 |
| X25519MLKEM768, Go's default | 514 |
| P-256, signing with curve25519-voi | 382 |

Go has a table for P-256's base point and none for X25519's. This benchmark could not tell the two apart, nor
the signers, and we first kept X25519 and Go's signer. Profiles of whole rehearsals could: the key exchange fell
from 6.6% of the servers' time to 3.7%, and signing from 2.6% to 1.7%. Together they gave 500 ballots against 493,
and 489 against 472 (17f0925). Session tickets would save the signature, and are ruled out: a ticket names the voter's earlier connection.

### Overload

**New handshakes pushed aside work in progress.** The accept loop started a goroutine for everything in the
kernel's queue, and Raft and the voters in a run then waited behind all of them. Now it yields after each
accept. In `BenchmarkEchoUnderHandshakes`, a voter who is already in waited 56 to 60 ms for each answer
before, and 1.7 to 1.8 ms after (042d9dd), with as many handshakes a second.

**A flood took a gigabyte.** `BenchmarkFlood` offers 45,000 connections to a replica that takes 15,000, and
each that gets in holds a largest frame. The other 30,000 were refused, 99% within 31 ms (210 ms in a later
run on crowded cores). The peak was 998 MB with `GOGC=200`. With the percentage fitted to the office, garbage
capped at 192 MiB and the handshake's stack handed back, it is 596 MB (d1ecf99).

**A refusal is not cheap**, since it comes after a handshake. In a starved run of the capital, 60,000 voters
were refused 113,000 times, and handshakes were 45% of the leader. The client now doubles its wait.

### Memory

An idle replica has 23 MB resident, of which 17 MB is the program's file and is shared by all. On
`scenarios/region.json` the median peak was 33 MB with `GOGC=200`. With 100 for rolls under 20,000, and one
processor from the start, it was 29 MB on the same scenario cut to 30 s of arrivals.

The roll is a poor guide, since a village's replica may be a busy relay. `GOGC=400` for all gave 471 ballots against
455, for 8 MB more at the median. Giving it only to those that collect often gave 474 against 460. The median on the
whole region is 29 MB.

### Tried and dropped

**Waking less often.** If sleeping and waking is the cost, a replica could look at the network only every 10 ms. To learn the most
that this could give, we patched a copy of the runtime's poller to do so.

| ballots a server CPU-second, 30 s of arrivals, one run each | as it is | every 10 ms |
| --- | --- | --- |
| capital | 686 | 750 |
| region | 466 | 413, on a busier machine |

We tried again with our own poller, which dozed after any two events close together: 532 ballots against 515 with
2 ms, 556 with 5 ms, and 526 against 493 with 10 ms. The median service rose by 10, 20 and 110 ms, since Raft waits
too. The wait comes before the cost, so it was left out.

| also tried | gain | why not |
| --- | --- | --- |
| A timer slack of 1 ms, which slows the monitor's polling | 458 ballots against 439 | A Go program that links libc cannot set it for that thread without starting itself again. It would also delay the hand-over at each sync |
| Profile-guided optimisation, from 36 replicas' profiles | 503 against 494 | Within the noise, and a fresh build with it takes 90 CPU-seconds |
| Answering on the connection last heard from, where two replicas dialled at once | none at an idle leader | |

### Dozing, for voters only

The doze above was dropped because Raft waited too. Since 17200de voters and newcomers have an epoll file of their own inside the poller's, which is switched off for a time when two of
their events come close together. Links and HTTP are heard at once. These are from a Zen 5 VM, each row side by side: ballots a server CPU-second, and the median service.

| doze | none | 4 or 5 ms | 10 ms | 20 ms |
| --- | --- | --- | --- | --- |
| a quarter of the region | 653; 1.00 s | 677; 1.01 s | 704; 1.02 s | 745; 1.05 s |
| the capital at 2,100 voters/s | 1,232; 1.17 s | 1,459; 1.19 s | | |
| the same on two cores a replica, one after the other | 1,317; 1.18 s | | 1,552; 1.32 s | |

We took 5 ms, since the wait comes before the cost and the capital has most of its gain by then. A run passes through the doze about four times.

| also tried on that machine | result |
| --- | --- |
| Look before a second `accept`, and no memory profile | 693 and 657 against 688 and 649, and no less memory |
| And no huge pages for heaps | 707 and 663. On the Xeon they had gained as much, so they stayed at first. A later profile had 5% in gathering them, and two more pairs gave 692 and 667 against 674 and 646, so they went. On Zen 3 the whole region shows no difference |
| The capital keeps one relay for ten runs, to keep it warm | 1,176 and 1,138 against 1,212 and 1,085, at half its usual rate |
| Profile-guided optimisation again | 681 and 640 |
| A calm heap that grows by 75% | The median replica had 30.4 MB against 30.2 |
| The relay hangs up with the last reply, to save a wake-up | Not built. Late shares would draw a reset, which can cut off the replies |

### A doze that fits the pace

In a quarter of the region a voter caused 11.5 sends, 15 reads, 26 calls of `epoll_pwait`, 10 context switches and 7 page faults at the servers.
Of the sends, 2 are handshakes and about 2 are on links. The rest are frames: *queued*, *relay*, invitation, list, *held* and the outcome with its replies about
once each, *waiting* 0.7 times and *status* 0.4 times. With hardly any voters the same replicas use a tenth of the CPU, most of it for Raft's heartbeats.

A batch's packets come 2 to 4 ms apart. A doze of 5 ms often caught only one of them and ended, and so had cost a wake-up for nothing. Now the poller dozes while the
mean gap is under 4 ms, for as long as eight packets take, from 5 to 12 ms. Each row is side by side with the fixed 5 ms, on sixteen cores of the Zen 5 VM. A median moves by 10 ms by chance.

| a quarter of the region | runs | ballots | median service |
| --- | --- | --- | --- |
| fixed 10 ms | 5 | +4 to 5% | -2 to +20 ms |
| fixed 15 ms, but 5 after a dozen packets | 2 | +6 to 8% | 0 ms; other runs of 15 ms gave up to +30 |
| fitted, up to 20 ms | 3 | +9 to 12% | +21 to 30 ms |
| **fitted, up to 12 ms** | 4 | +8 to 11% | -19 to +11 ms |

Smaller things went in with it. They are shares of the profile, since no run can tell 1%. Without the doze they gave 588 and 569 ballots against 574 and 555.

| | before | after |
| --- | --- | --- |
| Handshakes and background work reuse up to 32 goroutines: growing stacks | 1.2% | 0.25% |
| No multipath TCP, which Go turns on for listeners, and a look before each further `accept`: accepting | 3.0% | 2.2% |
| A slice for the poller's map, and queues that keep their room: the poller | 3.5% | 2.9% |
| A long message is sent in pieces of 32 KiB: the backlog | 0.8% | 0.5% |

| all of it | before | after | median service before, after |
| --- | --- | --- | --- |
| a third of the region, with its largest office; four pairs side by side | 553 to 606 | 613 to 666 | 0 to 20 ms more |
| the whole region, one run each in turn | 731 | 748 | 1.10 s, 1.13 s |
| the capital at 1,100 voters/s; three pairs side by side | 900 to 912 | 962 to 979 | 1.20 s, 1.21 s |
| at 900 voters/s, both on the same two cores a replica; two pairs | 874 and 895 | 945 and 964 | 0 and 10 ms more |
| at 2,100 voters/s on two cores a replica; five runs each in turn | 1,053 to 1,132 | 1,100 to 1,127 | 1.26 to 1.31 s, 1.29 to 1.31 s |

The last row gains nothing that can be told from noise, and seems to lose some 25 ms. The simulated voters lagged by 50 to 90 ms there, and we did not find the cause.

| also tried | result |
| --- | --- |
| A doze for five packets, to spare the capital's relays | The region gained 7 to 10% where eight gave 10 to 12%, and the last row above still lost 30 to 40 ms |
| A second, slower doze of 30 ms for the port, or for relayed legs | 697 and 702 against 686, for a third epoll file |
| One of 200 ms for a relayed leg that has had its reply | 694 against 686, and the transport would have to know frames |
| A reset in place of a close, once the voter has said goodbye | 614 against 616 |
| Fewer processors than six for the capital at 1,100 voters/s | One gave 13% more, two 5% and three 4%. At its peak it needs two, which is what a pinned replica has, and a seal wants all. So they are not fitted to the load |

### Where that left the targets before the doze

They were missed. These pairs are one tree with and without the timer, poller, pages, handshake and relays above.

| ballots a server CPU-second | without | with |
| --- | --- | --- |
| a sixth of the region, side by side | 422 | 518 |
| the whole region for 25 s, one after the other, beside other work | 394 | 432 |
| the capital at 900 voters a second for 25 s, one after the other | 577 | 748 |
| µs in `BenchmarkLeg` at 50 a second, two runs | 1,717 and 1,776 | 1,607 and 1,636 |
| at 1,000 a second | 804 and 843 | 466 and 547 |

What remains is flat. The TLS handshake is 19%, of which public keys are 5%. Sleeping and waking is 17%, and
sending 10%, which on loopback includes the voter's receiving. Tuning will not double the figure. That would take fewer
exchanges for each voter, or the few milliseconds of waiting that we declined.

# What a connection costs

## The problem

A voter makes two TLS connections, and the budget for all servers together is 1.6 ms a voter in the
region and 1 ms at the capital. We expected public-key operations to decide it. They do not: in `perf`
they are about a fifth of a connection. The rest is system calls, waking a process that had gone to
sleep, and code that runs from cold caches. The same connection cost 0.8 ms at 1,000 a second and 2.0 ms
at 50 a second, and most offices are slower than that.

All figures are from a 32-core Xeon 2.8 GHz VM that was busy with other work, so the variants in a table
ran at the same time, and figures from different tables do not compare. Unless it says otherwise, each is
the median of three runs of `go test ./internal/server -run '^$' -bench Leg`: the server's CPU time in µs
for one connection with three exchanges, and no work on their content.

## The shape

- **One lock, and no goroutine for the logic.** The goroutine that read a message takes the turn. What
  the turn sends is queued, then encrypted and written by the same goroutine without waiting. A writer
  goroutine exists only while the kernel's buffer is full. The usual reader, logic and writer goroutines
  would be two more hand-overs a message.
- **No net/http for voters.** Sixteen bytes of the request tell a voter from other HTTP, and gobwas/ws
  upgrades the bare connection. Its answer leaves in one write with the first frame.
- **Two-way links, dialled on demand.** They halve the handshakes between replicas, and an idle link
  needs no heartbeat because a sign of life is owed only after a message.

We did not build the usual forms of these three, so there is no figure for them.

## Letting the runtime sleep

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

## Key exchange and signer

At 1,000 a second, medians of seven:

| handshake | µs |
| --- | --- |
| P-256 | 402 |
| X25519 | 396 |
| X25519MLKEM768, Go's default | 514 |
| P-256, signing with curve25519-voi | 382 |

We first chose P-256, because Go has a table for its base point and none for X25519's. It made no
difference, and X25519 is what the rest of the system rests on. The faster signer's runs ranged from 356
to 509, so it is within the noise and was left out. Session tickets would save the signature, and are ruled
out: a ticket names the voter's earlier connection.

## Overload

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

## Memory

An idle replica has 23 MB resident, of which 17 MB is the program's file and is shared by all. On
`scenarios/region.json` the median peak was 33 MB with `GOGC=200`. With 100 for rolls under 20,000, and one
processor from the start, it was 29 MB on the same scenario cut to 30 s of arrivals.

## Tried and dropped: waking less often

If sleeping and waking is the cost, a replica could look at the network only every 10 ms. To learn the most
that this could give, we patched a copy of the runtime's poller to do so.

| ballots a server CPU-second, 30 s of arrivals, one run each | as it is | every 10 ms |
| --- | --- | --- |
| capital | 686 | 750 |
| region | 466 | 413, on a busier machine |

In the benchmark it gave 970 against 1,019 at 50 a second, and 475 against 450 at 1,000. That does not pay
for an event loop of our own, or for 5 ms more on every exchange.

## Where that leaves the targets

They are missed: 513 ballots a CPU-second on the whole of `region.json` (86a8830) against 1,000, and 686 on
the short capital against 2,000. At a middling office's leader, connections and their system calls are a
little under half of the profile, and opening envelopes and checking signatures, at three replicas, most of
the rest. A relay spent 1.0 ms on each of the capital's voters, which is that whole budget. Tuning will not
close such a gap. The next thing to try is fewer, busier relays, since a connection costs less than half as
much at 1,000 a second as at 50; after that, measuring on hardware where a wake-up does not leave a VM.

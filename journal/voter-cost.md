# What a voter costs an office

## The problem

In 0.6.0 a voter took 55 packets, 47 system calls and 700 allocations, and three replicas of eight cores carried about 6,000 a second. Encrypted ballots add their proofs to that, and the page's enquiry would have added a second connection.
We wanted 30 packets, and as few of the others as stock libraries allow.

## The roofline

For one voter with two ballots, at an MTU of 1500, with 90% browsers. The first two columns are from one run each in network namespaces at 600 voters a second, on a busy machine.

| Resource | Two rounds, and an enquiry apart | Now | Floor | Where the rest is |
| --- | --- | --- | --- | --- |
| Packets on the voter's link | 72 | 47 to 49 | About 34 | 25 carry data, 6 open and close, and about 19 only acknowledge |
| System calls | 72 | 39, with too few accepts counted | 13 | Go reads once more to learn that a socket is empty |
| Allocations | 1,135, of 253 KB | 504, of 161 KB | | A handshake alone leaves some 50 KB |
| The office's CPU | 3,132 µs | 1,988 µs | About 400 for the connection on `crypto/tls`, and the ballots' proofs | On idle machines it is 1,370 to 1,720 µs |
| The leader's lock | | 40 to 53 µs with [added doors](doors.md), 70 without | | It is what [limits a city](city.md) |

Those columns also differ by [one round](one-round.md), [encryption](encryption.md) and the [open connection](open-connection.md), which save most of the packets.

**30 packets are out of reach with these frames.** The receipts and the answer have 6.3 KB each and the roster 3.5 KB, and ML-KEM puts each side's hello in two packets. We keep ML-KEM, since it hides recorded traffic from a later quantum computer.

## Each change by itself

Two builds ran as two offices at the same time on the same idle cores, each at 300 voters a second, with a core for each replica. The figures are the office's CPU in four such pairs.
A build against itself gave 0.999 to 1.012.

| Change | Without it, as a multiple of with it | Gain |
| --- | --- | --- |
| Voters are served without `net/http`, by goroutines that are kept for handshakes, with raw reads and writes (aa95cf6, which also has the gate) | 1.059 to 1.075 | 7% |
| Of that, raw reads and writes, which wake no monitor thread | 1.043 to 1.047 | 4% |
| The collector runs about every 2 s, with up to 128 MB of garbage for a core | 1.018 to 1.040 | 2% |
| Tags are tested, and receipts' leaves hashed, outside the turn | 1.013 to 1.041 | 2% |
| Acknowledgements wait for the answer that carries them | 1.005 to 1.030 | 1%, which is near the noise |

The plumbing thus gives little, as [transport](transport.md) had found. What is left is the kernel, the handshake's public keys and the ballots' proofs. A city gains far more from [doors](doors.md).

## An idle connection

A voter may hold its connection for minutes before it joins. It has one goroutine, which is started after the handshake, since a handshake grows a stack that Go is slow to give back. There is no goroutine for writing unless the kernel's buffer fills.
Idle connections have a share of their own, and the oldest is closed to make room for a join.

## Not done

- A leader could check a join's signature outside its turn, for about 4 µs of the lock.
- A simulated voter costs 5.3 to 6.7 ms, of which the transport is a quarter. We did not reduce that part.

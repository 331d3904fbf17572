# Casting alone, a busy office, and growth

Superseded by [one-connection](one-connection.md).

The two benchmarks of this page, `casting` and `growth`, sent bundles of envelopes as a relay of release 0.5.0 did. They went
when voters' ballots stopped travelling that way. Commit `99096db` is the last that has them, and the loader for etcd.

Their last figures, at 7bb70b3 and feb229a, were these. Casting on three cores of Zen 3 took 26,000 to 31,500 ballots a second, which was 1.91, 2.07 and 2.54
times etcd. On Zen 5, from 0.2 to 2 million ballots, casting went from 89 to 93 µs and issuing from 79 to 94 µs. At 2 million, in 16 referenda, the seals took 0.26 s,
a restart took 3.2 s, a replica had peaked at 672 MB, and the audit did 104,600 ballots a CPU-second.

A rehearsal mixes every cost. These two benchmarks take one office by itself, as three replica processes on cores of
their own, with TLS, syncing and every check on. The benchmark plays the voters and the relay. It has tokens issued by
real shuffles and seals the envelopes beforehand, then sends bundles as fast as receipts come back, and checks each
receipt and at last the seals.

Figures are from a 32-core Xeon 2.8 GHz VM that other work shared. Its speed changed by half within an hour, so only
figures of one run compare well.

## Against etcd

This section is from when a token was an Ed25519 key. [tokens.md](tokens.md) has what then met the target.

The target was twice the durable writes per second of etcd on the same three cores and disk. etcd 3.4.23 runs without
TLS, is loaded through its own client, and gets the best of 256, 1,000 and 3,000 writers.
`go run ./internal/lab/benchmark casting`, with 240,000 ballots in bundles of about 100, 30 bundles under way:

| Code | Ballots/s | CPU of all replicas for a ballot | etcd puts/s | Ratio |
| --- | --- | --- | --- | --- |
| before 42e5f3a | 13,700; 11,400 | 192; 225 µs | 8,900; 7,600 | 1.54; 1.50 |
| after it | 18,600; 16,600 | 141; 155 µs | 13,000; 11,900 | 1.43; 1.40 |
| 19bfa93, changed to check each entry alone and in the turn | 13,400; 16,000 | 175; 157 µs | 9,200; 9,100 | 1.45; 1.77 |
| 19bfa93 | 15,500; 17,800 | 162; 148 µs | 9,100; 9,200 | 1.72; 1.93 |

Each row is two runs. Those of the last two rows ran in pairs, on the two halves of the machine. In the second pair the
halves were swapped, and the code was 0ccb93f.

**The target is missed.** A put has no cryptography, and a ballot has this:

| Share of the three replicas' CPU | |
| --- | --- |
| The token's signature, verified in batches at each of the three. Half of that is unpacking two points | 38% |
| Opening the envelope, at one: X25519 | 25% |
| The rest of opening it, mostly key derivation | 11% |
| Applying, receipts, sealing the replies, Raft and TLS | 26% |

The replicas are also idle for about a tenth of the time. A thread in `fsync` keeps its Go processor until the runtime
notices, and a replica on one core has no other: it syncs 55 to 90 times a second, for a millisecond or more
each. And bundles go to the replicas in turn, so the slowest core sets the pace.

| Change | Result |
| --- | --- |
| Every replica takes bundles, against only the first (`--doors 1`) | 11,400 against 7,600 ballots/s. Kept |
| X25519 from circl, given to `crypto/hpke` as an `ecdh.KeyExchanger` (42e5f3a) | Its share fell from 30% to 19%, and the rate rose from 11,400 to 12,500. Kept. It takes 30 µs, the standard library 35 and curve25519-voi 38 |
| Check committed entries outside the turn, and together those that commit meanwhile (9613ad0) | The last two rows above. Kept. With two cores a replica, 24,500 to 29,000 ballots/s on a loaded machine; an earlier run without it gave 18,000 |
| One Go processor more than there are cores | 21,900 and 22,900 ballots/s against 19,400, and replicas up to 99% busy. But a capital on one core a replica took 10 and 13% more CPU in two pairs of runs, and served worse, though its simulated voters lagged too. Dropped |
| The leader gathers bundles for 15 or 30 ms, for fewer syncs and longer batches | Means of 18,000 and 18,300 against 16,900, where runs of one variant differ by half. Dropped |
| Open one bundle at a time; or yield before each piece of background work | 19,500 against 19,400; 16,100 against 16,900. Dropped |
| Evaluate a batch's polynomial in two chains | 0.67 µs against 0.91, which is under 1% of a ballot. Dropped |
| 90 bundles under way, against 30 | 11,600 against 11,500 ballots/s, and three times the wait |
| Bundles of 400, against 100 | 17,900 against 16,600, which is within the noise |

What is left:

- Let one replica verify a signature and the others trust it. That would save a quarter of the CPU and meet the target, but
  then one faulty replica could put a forged ballot under a majority's seal. We keep the check.
- Derive HPKE's constant hashes once, and without allocating. Neither `crypto/hpke` nor circl allows it, so it needs our own
  HPKE, for part of 11%.

### A second try, on Zen 5

Here etcd makes up to 21,500 puts a second, so twice that leaves 68 µs for a ballot. It took 84, and 57 of those are the
libraries' curve arithmetic: X25519 once at 23.5 µs, and a signature three times at 11.3. We found 2 µs.

| Alternating runs | Ballots/s | µs a ballot | Replicas busy | etcd puts/s | Ratio |
| --- | --- | --- | --- | --- | --- |
| 7e587e1 | 30,700; 30,700; 33,000 | 91; 92; 87 | 93 to 97% | 19,200; 20,400; 19,000 | 1.60; 1.51; 1.74 |
| 775ef2b | 33,300; 35,800; 28,800 | 89; 83; 99 | 93 to 100% | 17,500; 16,600; 13,700 | 1.91; 2.16; 2.10 |
| 7e587e1, on a busier host | 21,500; 27,600; 26,600 | 128; 100; 103 | 89 to 93% | 15,300; 15,200; 15,600 | 1.40; 1.82; 1.71 |
| with the same changes | 24,900; 23,800; 24,900 | 111; 119; 114 | 83 to 99% | 14,500; 17,500; 16,500 | 1.72; 1.36; 1.51 |

**The target is still missed.** The two ratios above 2 came when etcd was slow. Against its 21,500, our best run is 1.67.

| Change | Result |
| --- | --- |
| Tell the runtime that `fsync` will block, so that it hands the processor on at once (bd2cb67) | The busiest replica went from 93 to 97% busy to 94 to 100%. Small offices pay nothing: three pairs of the town, each pair run at once, gave 706, 579 and 710 ballots a CPU-second against 715, 571 and 713. Removed: it reached into the runtime with `go:linkname`, on the path that every receipt rests on, for a gain that only this benchmark could see |
| Hash a token twice at a replica and not four times, and test a crowd's tokens once (9262c55) | About 2 µs by the profile, which runs cannot resolve. Old and new at once on the same cores took 120 and 121 µs, then 115 and 108. Kept |
| A build guided by a profile | The cost outside curve arithmetic was 0.49 and 0.43 of that inside, against 0.47 and 0.51. Within the noise, and a profile goes stale. Dropped |
| `GOAMD64=v3` | 11.2 µs a signature against 11.3, and X25519 23.5 against 24.1. Dropped |
| X25519 from the standard library, from curve25519-voi, or through its vectorised Edwards form | 34 µs each, against circl's 24. Dropped |
| narya-ed25519, for signatures with AVX-512 | Not tried: we could not get the module |
| Sync through the kernel's asynchronous interface | Not tried: it could gain no more than the first row |

### How long a batch of signatures should be

The least of seven runs on one core, with curve25519-voi:

| Signatures together | alone | 1 | 2 | 4 | 16 | 96 | 256 | 800 | 3,200 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| µs each | 34 | 47 | 32 | 25 | 21 | 17 | 15 | 13 | 13 |

So an equation takes up to 1,024, and a lone signature is not made into one. A false signature sends its whole equation
through the slow check. After one, a replica goes back to checking entry by entry for a while, so that a forger slows only
the bundles that hold its ballots.

We expected a gain from keeping a credential's unpacked point between its commit and its vector. There is none: the library's
expanded key costs 5.7 µs and saves 3 each time. Nor was anything checked twice: a join is verified at its door, a commit at the
leader, and a vector and a ballot once at each replica. A commit's check cannot wait for a jam, because blame needs it signed.

## A busy office

The capital needed under 0.28 ms a voter at each replica. We rehearsed a short form of it: a roll of a million, two referenda,
and 1,400 voters a second for 20 s. A replica's CPU for the same work differed by a fifth from one core to another, which first
showed us a gain of 10% and then a loss. So two rehearsals ran at once, with their replicas pinned to the **same** two cores, which
together they about filled. One ran 0ccb93f, and the other the same with entries checked in the turn and no gathering at the doors.

| Two such pairs | Without | With |
| --- | --- | --- |
| CPU of the three replicas | 26.6; 32.3 s | 25.9; 30.9 s |
| Of a follower's CPU, judging entries under the lock | 20; 21% | 0.5; 1% |
| `service_s.p50` | 2.90; 2.53 s | 2.49; 2.28 s |
| `service_s.p99` | 5.13; 4.65 s | 4.08; 4.95 s |

**The gain in CPU is 3 to 4%, and the target is missed:** a voter still costs a replica 0.35 to 0.41 ms on this machine. Signatures are
22% of that, and opening envelopes 10%. Both are as the libraries give them. Batches grow with the load, so a surge should gain more;
one machine cannot make its voters. Six small offices at 150 voters a second in all showed no difference: 389 against 384 ballots a
CPU-second, and a p99 of 2.20 against 2.22 s.

| Change | Result |
| --- | --- |
| A door posts its notes to the leader every 5 ms, and checks the joins among them together (a6ca467) | At 1,000 voters a second it gathered two joins, and the timer cost what they saved. Replaced |
| It holds them for 15 ms, and only above 1,000 notes a second (ef10d14) | At 1,500 voters a second, on cores with room to spare, a follower's joins and its writes to other replicas took 0.8 s in place of 1.8, of 16 in all. The leader's reads took 0.2 s in place of 0.6. The median voter waited 0.04 s longer. Kept |
| A table of where each section of the roll starts (1e3506e) | A lookup among a million takes 0.3 to 0.9 µs, against 1.2 to 1.6. It costs a byte a voter. Kept |
| Multiproofs read from the tree's levels, without recursion (1e3506e) | 4 to 7 µs an invitation, against 11 to 12. Kept |

### The surge

The capital's surge is 6,300 voters a second. On nine machines its p99 had been 5.30, 1.90 and 1.74 s, and we took the slow run for one on cold machines. On slower machines every run was slow, 4.1 to 7.2 s,
first or not. The leader's two cores were full, where a follower had room. Of its time, commits and vectors took 13%, the pads of rebuilt keys 9%, and opening its third of the bundles 9%.
Only the last can go elsewhere, so relays now send a large office's bundles to its followers (97dde0c).

## Growth

`go run ./internal/lab/benchmark growth --referenda 16 --cores 2` fills one office in ten steps. Its 2 million ballots are those
of 125,000 voters in 16 referenda that close together, because 2 million real shuffles would take over an hour of CPU. So it
has the full log, memory and sealing work, but neither a roll nor a single tree of 2 million.

| Ballots held | Issuing, µs a ballot | Casting, µs a ballot | Peak memory of a replica |
| --- | --- | --- | --- |
| 201,088 | 107 | 198 | 540 MB |
| 1,004,272 | 107 | 181 | 1,040 MB |
| 2,008,080 | 110 | 198 | 1,629 MB |

The cost of a ballot is flat. A killed replica was ready again in 4.7 s, with 3.6 GB on its disk and that in the page cache.
All 16 seals were out 0.24 s after the close.

Memory was the surprise: 600 bytes more for each ballot, where a restarted replica peaked at 644 MB in all. The collector
was set to let the heap triple between cycles, which suits a small office, and yet it took under 1% of the CPU here, since
ballots hold no pointers. d1ecf99 bounds that garbage. The table is from before it; after it the peak was 682 MB.

### Why the cost seemed to rise on Zen 5

One run there rose from 91 to 102 µs for casting and from 63 to 82 for issuing, and peaked at 1,026 MB. We suspected the bound on
garbage. `--dir` now keeps a CPU and a heap profile of every step, and they show four things.

- **Casting's rise was the host's.** X25519, whose work is fixed, swings by as much from step to step, and with the total.
- **Issuing's rise is mostly the virtual machine's.** A step writes 1.1 GB of logs, and `pwrite` went from 5 to 13 µs a ballot. Plain `dd`
  does the same, from 0.3 to 2.7 s a GB, with 90% of that in zeroing new pages for the page cache. We take it that the host backs them on first use.
- **The collector adds a little:** 3.3 µs to issuing and 1.5 to casting, since each cycle visits every batch. So the guess was mostly wrong, and the bound stays.
- **The peak is the leader's.** While it issues, about 300 MB of transcripts and frames of ended runs stay reachable, where a follower's whole heap is 50 MB at the first step.

| Change | Result |
| --- | --- |
| Allocate the ballots of up to 64 batches together (775ef2b) | The collector's rise is 2 µs in issuing and 1 in casting, in one profiled run. Kept |
| Drop all but the log's last 64 MB from the page cache | `pwrite` stays at 2 to 3 µs, and issuing went from 58 to 54. But a restart reads the disk, and took 7.4 s against 2.2. On a slower disk that would miss its 10 s. Dropped |
| An ended run lets go of its shuffle and transcript, and a link's buffer doubles as it grows (9f7f3b6) | The last row below. Growing that buffer had been half of all that issuing allocated |

Each figure is the first step and the last, of ten. The last two rows ran alternately.

| Code | Issuing, µs | Casting, µs | Peak, MB | Restart, s | Seal, s |
| --- | --- | --- | --- | --- | --- |
| 7e587e1 | 75, 74 | 91, 93 | 1,033 | 2.1 | 0.22 |
| 775ef2b | 62, 69; 51, 69; 59, 59 | 116, 111; 88, 105; 94, 86 | 1,012; 1,046; 1,080 | 2.7; 2.5; 2.5 | 0.19 to 0.22 |
| and the last change | 54, 55; 60, 64; 47, 58 | 104, 87; 93, 101; 89, 93 | 712; 695; 703 | 2.5; 3.1; 3.0 | 0.18 to 0.20 |

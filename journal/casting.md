# Casting alone, and growth

A rehearsal mixes every cost. These two benchmarks take one office by itself, as three replica processes on cores of
their own, with TLS, syncing and every check on. The benchmark plays the voters and the relay. It has tokens issued by
real shuffles and seals the envelopes beforehand, then sends bundles as fast as receipts come back, and checks each
receipt and at last the seals.

Figures are from a 32-core Xeon 2.8 GHz VM that other work shared. Its speed changed by half within an hour, so only
figures of one run compare well.

## Against etcd

The target was twice the durable writes per second of etcd on the same three cores and disk. etcd 3.4.23 runs without
TLS, is loaded through its own client, and gets the best of 256, 1,000 and 3,000 writers.
`go run ./internal/benchmark casting`, with 240,000 ballots in bundles of about 100, 30 bundles under way:

| Run | Ballots/s | CPU of all replicas for a ballot | etcd puts/s | Ratio |
| --- | --- | --- | --- | --- |
| before 42e5f3a | 13,700 | 192 µs | 8,900 | 1.54 |
| before 42e5f3a | 11,400 | 225 µs | 7,600 | 1.50 |
| after | 18,600 | 141 µs | 13,000 | 1.43 |
| after | 16,600 | 155 µs | 11,900 | 1.40 |

**The target is missed.** The log is not the reason: system calls, syncs included, are 3% of the CPU. A put has no
cryptography, and a ballot has this:

| Share of the three replicas' CPU | |
| --- | --- |
| The token's signature, verified in batches at each of the three | 46% |
| Opening the envelope, at one: X25519 | 19% |
| The rest of HPKE, mostly key derivation | 12% |
| Applying, receipts, sealing the replies, Raft and TLS | 23% |

What we tried:

| Change | Result |
| --- | --- |
| Every replica takes bundles, against only the first (`--doors 1`) | 11,400 against 7,600 ballots/s. Kept |
| X25519 from circl, given to `crypto/hpke` as an `ecdh.KeyExchanger` (42e5f3a) | Its share fell from 30% to 19%, and back to back the rate rose from 11,400 to 12,500. Kept. The later runs above do not show it in the ratio |
| 90 bundles under way, against 30 | 11,600 against 11,500 ballots/s, and three times the wait |
| Bundles of 400, against 100 | 17,900 against 16,600, which is within the noise |

What is left to try:

- Let one replica verify a signature and the others trust it. That would save about 30% of the CPU and come close to the
  target, but then one faulty replica could put a forged ballot under a majority's seal. We keep the check.
- Derive HPKE's constant hashes once, and not for each envelope. It needs our own HPKE, for part of 12%.
- The replicas were busy only 82 to 89% of the time. We did not find out whether they wait for syncs or lose their cores
  to other work on the machine.

With two cores a replica the rate rose only by about half, to 18,000 a second. Signatures are verified while an entry is
applied, so 55% of the CPU is under each replica's one lock. Verifying when an entry is appended, off that lock, would lift
this ceiling. It is nine times the busiest office's 2,000 voters a second, so we left it.

## Growth

`go run ./internal/benchmark growth --referenda 16 --cores 2` fills one office in ten steps. Its 2 million ballots are those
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

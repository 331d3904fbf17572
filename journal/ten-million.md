# A replica with ten million ballots

The capital has a million voters, and may have ten questions. The aims were 2 GB of memory, and 5 s for a restart.

A replica had every ballot in memory, with its leaf twice, and every docket with its tree. Its effects were a second copy of nearly the whole log, and each start also encrypted and hashed that log to find the chain.
With two million ballots, half of them lodged, it took 2.5 GB and over 20 s.

All figures are from three cores of an AMD EPYC VM whose other cores were overloaded, so that memory was slow. The files were in the page cache unless it says otherwise.
`BenchmarkCity` in `ballotbox` runs `referendum serve` on made-up ballots, with empty peers and no keepers. It leaves out the wait for those, and has no copies, no holder's records and no proofs. `benchmark rebuild` has true ballots and all fifteen processes, but would need over 150 GB of disk at full size.

## Where the ballots go

| option | verdict |
| --- | --- |
| A snapshot of the box | Every new piece of state must be added to it, and one that is forgotten is a wrong answer after a restart. It must also be written while turns go on |
| A file of ballots beside the log | One short read serves a batch. But it is a second copy that can be stale or damaged, and to mend it takes the next option anyway |
| Ballots stay in their entries, and effects get small | Taken. Effects were already the cache of the log, with its checksums and storms. Live and replayed entries take one path, so there is nothing to forget |

An effect now has a batch's *inventory*: its tokens and leaves. That is all it takes to judge later entries, to give a run's receipts again and to seal, so no turn and no seal reads the disk.
Three things do, outside the turns: serving a sealed log, the deposits of a batch that is to be mixed, and an old docket for a lodger who asks again. Each is checked against hashes that are in memory.

One run's entry has all ten lanes, in 500 kB. So a lane's envelopes are read by themselves, without the record's checksum. If one does not open, the whole record is read, and damage stops the replica as before.

The chain's hash went into the entry's own record, and not into a cache, since there it cannot be stale. Each effect names it too. Until then, effects of another log with the same terms and indexes were applied unnoticed.

## What each step gained

These are for two million ballots, in a log of 2.4 GB, two runs each.

| | opening | replay | peak memory | effects |
| --- | --- | --- | --- | --- |
| Before (dfc0123a) | 6.1, 9.3 s | 14.6, 15.5 s | 2.5 GB | 2.7 GB |
| The hash in the record, which changes only the opening; and small effects, which change only the rest (6e7b7e19) | 0.9, 0.9 | 1.7, 1.7 | 0.53 | 0.32 |
| Tokens enter their index 32,768 at a time, shard by shard (5e5983ed) | | 0.85, 0.86 | 0.42 | |

A million keys take 420 to 450 ms in a Go map, 270 in `dense.Set` one by one, and 70 in bulk. The cost is misses of the cache and page faults, and not hashing.

| checking the log | 2.4 GB, four runs | 12 GB, two runs | CPU for 12 GB |
| --- | --- | --- | --- |
| One goroutine | 0.51 to 0.67 s | 3.2 s | 3.3 s |
| Eight read ahead, and one does the checksums (5b42ce26, removed) | 0.61 to 0.77 | | |
| Eight read and check, in blocks of 2 MiB | 0.43 to 0.56 | 1.9, 2.2 | 5.4, 6.1 |
| **The same, in blocks of 1 MiB** | | 1.9, 2.1 | 5.0, 5.3 |
| The same, in blocks of 256 KiB | | 2.3, 2.4 | 5.3, 5.8 |

We had guessed that copying from the kernel was the cost, and the checksum nearly free. It is free only on bytes in the same core's cache.
In the server the check then took 5.2 s, on 1.5 cores: a replica began with one processor, and the settings of a calm one. Raising the count alone did not help. One with a gigabyte of files now skips that start.

Go lets a heap double, which would take 1.3 GB of state to 2.6. Above 1.25 GiB a replica now collects after each 256 MiB, which takes 15 to 45 ms. A server on more than ten cores thus also gets less room for garbage than before; that cost was not measured.

## Ten million

`-voters 1000000 -closed` makes a log of 12 GB and effects of 1.6 GB. The peak includes sealing all ten questions.

| | opening | replay | peak memory |
| --- | --- | --- | --- |
| Three runs | 1.7, 2.7, 2.8 s | 5.0, 5.3, 5.6 s | 1.61, 1.62, 1.73 GB |
| With no file in the page cache | 15.8 | 5.2 | 1.67 |

So the memory is met, and **the 5 s are missed** on this machine. The replay's profile is flat: a fifth each is the index, page faults and reading, and an eighth the marks on the roll.

| true ballots in ten questions, half lodged | restart | its peak | rebuild after a wipe | its peak |
| --- | --- | --- | --- | --- |
| 100,000, before | 2.4 s | 172 to 233 MB | 8.1 s | 301 to 355 MB |
| 100,000 | 0.4 | 52 | 8.2 | 246 to 249 |
| 400,000 | 0.8 | 109 to 113 | 29 | 295 to 319 |

One more restart with 100,000 took 9.1 s, on 0.3 s of CPU, while the machine's load was 150. Its cause was not found. A rebuild checks every proof again, so ten million would take ten minutes of CPU.

## What it costs

The first request for a batch opens its envelopes, and those of the batch before: 530 µs in place of 48 (`BenchmarkServeBatch`), beside about 700 for the voter's TLS. An office keeps the first 256 MiB that it has fetched, so only one with over 900,000 ballots pays that more than once.
A replica with a flipped bit used to serve its ballots from memory. Now it stops and repairs itself, as it did for a transcript.
We overlooked that a read outside the turns can hang unseen. A second model hung a leader's disk while no write was due: it stayed leader, and lodgers who came back got no receipt. Such reads are now timed like writes.

The seal got quicker, since its tree no longer keeps the lowest four levels: 0.22 s for two million in place of 0.36, in one run each.

Two more things grew with the lodgers, and were changed on arithmetic alone. A holder had each credential in a map for each question, at 42 to 84 bytes; it now has it once, and 4 bytes for each. A replica had every signed docket in memory, of which it shows one.

## What is left

- **A cold start reads the whole log, and every copy that the replica keeps.** An index of the records, with the check in the background, would end that. It would be a second path through recovery that only large files take, and an office goes on while one replica starts.
- **The replay is one goroutine's,** and begins only after recovery. The lanes could be applied side by side.
- **A roll takes 97 bytes a voter,** so ten million voters with one question would need about 1 GB more. `merkle.Over` would leave 37, and cost each run some 0.3 ms.
- **An entry takes about 400 bytes,** by calculation. The benchmark has ten lodgers in each. A million who each came alone would add 0.4 GB.

# The simulated voters' CPU

## The problem

`rush.json` puts 492 replicas and 2,500 simulated voters a second on one machine of 32 cores, so each voter may take 12.8 ms there. Without AVX-512 IFMA the voters' processes
took 8.5 ms and the replicas 4.8. The machine fell behind, and the p99 was 47 s. That measured the load generator: real phones each bring a processor.

Half of the generator was drafts, two for each question: a commitment to 133 numbers, a ballot with its proof, and an envelope. The rules for any cut were these. A simulated voter stays the real
client, with whole TLS handshakes. All that it sends is fresh. The replicas do all their work. A simulated phone is charged the real page's times, whatever its arithmetic takes here.

Times are from a Zen 5 that others were loading, with `GODEBUG=cpu.avx512dq=off`. Single runs differ by a third. The first three figures under "before" are those of [encryption.md](encryption.md).

## What each change gains by itself

| change | what it touches | before | after | method |
| --- | --- | --- | --- | --- |
| Tables that hide no scalar | a ballot | 260 to 330 µs | 130 to 150 | `BenchmarkEncrypt`, with tables of 10 bits; they now have 8 |
| | a commitment | 350 to 370 µs | 210 to 290 | `BenchmarkMember` before and `BenchmarkBasis` after |
| | a replica's blame of 100 | 27 to 32 ms | 20 | `BenchmarkServers` |
| Drafts made before voting opens | the generator, during the vote | 5.6 ms a voter | 3.2 | One profile of 6,000 voters at 1,200 a second, with and without the samples of `NewStock` |

**Tables.** `bulk/lookup` keeps the multiples of a fixed point in the form that takes seven field products to add, on circl's field. An addition takes 100 to 150 ns, where the multiplier's limit is 35.
Its memory accesses show the scalar, so it serves secrets only in a process that has called `bulk.ExposeSecrets`. Blame uses it everywhere, since its secrets are published. The same tables make a voter's exchange keys
and its agreement with the office's gateway key, and all of one voter's pads share one inversion.

**The stock.** A process of voters fetches the offices' keys, which are dealt when the replicas start, and makes each voter's drafts until the first one signs in. Each voter has its own, of about
1 kB each. A shared pool would run dry at the close, which is the worst moment. Drafts for a third run, or for a dropout's return, are still made when they are needed.
On one machine a rehearsal of over 20,000 ballots opens later for this, `rush.json` by half a minute on 32 cores. On several, the voters use whatever time `--start` leaves.
**The work is moved, not saved:** the report's CPU for each voter still includes it. A simulated program, which is charged no times, now joins sooner by its drafts' millisecond or two.

## What failed

- **Wide tables.** With 13 bits a commitment needs 1,450 additions, and took 130 µs in `BenchmarkMember`. That benchmark repeats one tag, so its entries were in the cache. In a rehearsal the same 52 MB
  of tables took 420 µs, and waiting for memory was over 40% of all lookups' time. With random scalars and prefetching, widths of 9, 10, 11 and 13 bits took 280–350, 210–290, 260–310 and 280–330 µs.
  Prefetching by itself showed no gain beyond the noise: the instruction itself stalls, we think on the page tables. So tables gain less than 2 times, where we had counted on 3.5.
- **Our first rehearsal without IFMA had it.** The voters' processes were given a `GODEBUG` of their own in place of the inherited one. They now get both.
- **One processor at least in place of two,** for a quiet process of voters. It saved 0.3 and 0.6 ms a voter in two pairs at 130 voters a second. But the p99 went from 1.54 and 1.37 s
  to 2.67 and 1.54, so it was not kept.
- **The first allowance for the stock,** 1.5 ms a ballot with nothing for fetching keys, stocked an eighth of the voters on a busy machine.

## What was not built

- **Handing an unused second draft to the next voter.** Nine in ten are never shown, so it would halve the stock. But one commitment would then stand in two voters' promises, which no real devices send.
- **Ballots from sums of ready pieces.** A ballot's r is a hash of the secret in its receipt, so it cannot be a sum of others.

What is left during the vote, of 3.2 ms: TLS handshakes 0.8 with their reads and writes, Go's scheduler 0.4, pads 0.25, and nothing else of that size but system calls (0.45) and allocation (0.35), which overlap with those.

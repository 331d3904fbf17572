# Holding, sealing and proving two million ballots

Superseded in part: [ten-million](ten-million.md) replaced its layout, and its figures are of plain ballots.

## The problem

The sealed log is in canonical order, which is not the order of arrival, so its tree cannot be grown as
ballots come. The largest office must still seal two million ballots in 2 s on two cores, within 1 GB,
and the federal total waits for it.

## Layout

Ballots are grouped by run, and a run has at most 200. So `record.Box` keeps each run's ballots sorted in
one slice, which is also the index for "has this token voted?". There is no map of tags and no large sort:
sealing sorts 20,000 run ids. The run and referendum are stored once for a batch, and the slices hold no
pointers for the collector to follow. A sealed log of two million ballots with its tree keeps 417 MB live.

## When to hash the leaves

`go test ./record -run none -bench SealTwoMillion`, on two cores of a busy 32-core Xeon 2.8 GHz VM, two runs
each. `GODEBUG=cpu.sha=off` stands for a processor without SHA instructions. The first row was a change of a
few lines in `Box.Add` and `Box.Seal`, and was not committed.

| leaves are hashed | seal | without SHA instructions | peak memory |
| --- | --- | --- | --- |
| at the close, on both cores | 0.46, 0.64 s | 1.03, 1.59 s | 505, 535 MB |
| **as ballots come** | 0.29, 0.29 s | 0.48, 0.72 s | 606, 634 MB |

Both meet 2 s. Hashing early won because the total has one second in all, and on a processor without SHA
instructions hashing late uses that up alone. The price is about 100 MB at the peak, while the leaves are copied into the tree.

## Proofs

The guess was that `tlog.ProveRecord` over stored hashes would be nearly free. In a log of two million it
took 12.2 µs and 12 allocations a proof: it turns each position into a storage index and back, and hashes
the tree's right edge again. `merkle.Tree` now keeps that edge and reads each sibling from its level, which
takes 4.3 µs and one allocation, with finding and encoding the ballot (`-bench Prove`, one core). Proofs are
still checked by `tlog`, so the two keep each other honest.

## The same ballot twice

A hostile voter can make a second valid signature of the same choice. If that counted as a repeat, they would
hold a receipt for bytes that the sealed log lacks, and could claim that the office dropped a ballot. So only
a ballot that is the same to the byte gets a receipt again.

## A size that hangs the verifier

A seal's `size` first had only a lower bound. `tlog` finds the split of a tree by doubling, which by its
source never ends for a size above 2⁶², so an office that signed such a seal could have hung whoever checked a
proof against it. A log has one entry for each ballot and at most one batch for each token, and that is now the
upper bound.

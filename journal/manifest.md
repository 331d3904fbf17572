# Why the manifest is binary

## The problem

Each of 5,859 replicas, and every voter's browser, reads the whole manifest before it does anything else. And its hash
is in every signature, so it must have exactly one encoding.

## Options

The same 1,953 offices, on two cores of a shared 32-core Xeon 2.8 GHz VM, from a throwaway `testing.Benchmark`:

| Format | File | Time | Allocated |
| --- | --- | --- | --- |
| the parsed manifest as JSON, through `encoding/json`, with nothing checked | 1,211 KB | 26.9 ms | 3.0 MB |
| **binary, with its hash, signature and every rule checked** | **453 KB** | **2.9 ms** | **1.4 MB** |

The JSON also held the derived fields, so a format made for the purpose would be somewhat smaller than this one.

## The choice

Binary. What people write or send stays text: the plan is TOML, an entry is JSON, and `manifest show` prints the rest.
Children, electorates above the leaves and each office's referenda are derived on reading, so they cannot disagree with
the tree. Relays are stored, because choosing them takes 0.24 s (`BenchmarkFreeze`), and because a verifier should not
need that algorithm.

# What a voter downloads before Cast

## The problem

A first visit fetched 2.1 MB of client and 0.5 MB of manifest. The targets were 3 s at 4 Mbit/s and 20 s at 0.4, which leaves about 850 kB.
The floor is high: a Go program that only sets a timer is 518 kB in Brotli.

`BenchmarkLoad` used to stop at a mistyped code. It now runs a real office among 1,953, pastes a code, and casts as soon as the questions are there. Chromium adds 100 or 400 ms to each request, and charges nothing for handshakes.
These runs had three cores of a machine whose load was above 80. No real phone was measured.

| | The code can be typed | The questions | Saved |
| --- | --- | --- | --- |
| 4 Mbit/s, before (one run) | 0.5 s | 7.4 s | 8.4 s |
| now (three) | 0.5 to 0.7 s | 2.7 to 2.8 s | 3.2, 3.5 and 7.4 s |
| 0.4 Mbit/s, before (one) | 2.6 s | 57.0 s | 58.4 s |
| now (two) | 2.7 to 3.1 s | 19.1 to 19.6 s | 20.0 to 20.5 s |

## What each change gains

Each row is the one above with one change, in kB.

| Change | Client | Gain |
| --- | --- | --- |
| gzip, as it was | 2,123 | |
| Brotli | 1,558 | 565 |
| No `regexp`. One variable of `federation` compiled a pattern for plans | 1,497 | 61 |
| No code for AVX-512. A variable chose it, where a constant lets the linker drop it | 1,482 | 15 |
| No circl, whose import of `cryptobyte` brought `math/big` | 1,426 | 56 |
| No `sumdb/note`, whose import brought the standard Ed25519 with its self-test | 1,413 | 13 |
| The browser's JSON in place of Go's | 1,349 | 64 |
| A client that only casts: no check of a count, and no reader of whole manifests | 1,183 | 167 |
| The three steps after linking, below | 773 | 410 |

The manifest fell from about 500 kB to 4. The scripts, styles and texts are 50 kB.

## After linking

The guess was that code is the weight. But 699 of the first 1,553 kB were data, and most of that the runtime's tables. These gains were measured on that first client.

| Step | Gain | Why it is safe |
| --- | --- | --- |
| One segment of memory in place of 79,000 | 97 | The memory is the same |
| No tables of files, lines, inlined calls and arguments | 231 | Only stack traces read them, and `recover` those of wrappers, which stay. Under another Go release the step is skipped |
| No names of libraries' functions, or of those that are only inlined | 13, on the client of 791 kB that had gained amendments and the test vote | The runtime looks only at its own names, those of `reflect` and those of wrappers. This program's stay too |
| Numbers leave the code for lists of their kind | 132 in its first form, with six lists; 272 in a prototype with seven | A test restores the module byte for byte |

The first form lost to the prototype because each function states its number of blocks four times over. Lists for those, for variables and for offsets were added together, and not timed apart.
The cost is that a panic in the page names its functions, and no lines. The browser also compiles only once the whole client has come.

## What gained too little

- **No inlining** in the eight largest packages that do no arithmetic: 1.6 kB.
- **Without `fmt` and `reflect`,** about 50 kB of code would go. Every package makes its errors with `fmt`, and so do `pem` and both libraries for the curve. It was not built.
- **Without any function's name,** about 17 kB more would go, and with them every readable trace.
- **One minified script** in place of 22 might save 20 kB. It needs a bundler, and voters would no longer get the source. It was not built.

## The price of a part

Every visitor used to fetch the same files. Now the page's server learns the start of each code, and so the town, or the place in a shared box.

| Where the part comes from | For | Against |
| --- | --- | --- |
| The voter's office | Nobody learns more | The page needs every office's addresses first. Each voter costs the office another handshake, and cannot cast or leave a notice while it is down |
| Files of several offices each | Some doubt | A voter's address tells which of them is meant |
| **The page's server** | It is trusted with the whole program anyway, and logs no request | A cache that others run may keep a log |

`--whole-manifest` is for that last case. A voter who checks the count fetches the whole client and manifest then, 1.4 MB, which with the first visit is still less than before.
A part cannot show that the rest of the manifest keeps its rules; the offices have checked that. And the page now needs its server once more, when the first code of an office is entered.

## Parts are off by default

Since 0.10.0 a default [shows nobody the voter's town](bugs/page-server-learns-the-town.md). `--no-whole-manifest` gives the page in parts, at 846 kB in place of 1,432.
That release's new texts also left only 450 bytes below the limit of 850 kB. So of this program's functions only those of `main`, `voter` and `protocol` keep their names, which gains 3.6 kB.
Its last fixes left 500 bytes again, although the client that only casts had lost its reader of plain ballots. Dropping the names in `voter` and `protocol` too gains 1.7 kB. A panic there no longer names its function.

In 0.11.0 the check of a receipt's owner, the new texts and manifest 6 took the page in parts about 8 kB over its limit. The scripts are now served without their lines of comment, which brings it to 848.8 kB. Their code and its line numbers stay as written.
Later changes left 240 bytes, so Go's loader now loses its comments too, all but its copyright.

The fixes after 0.11.0 took it to 850,178 bytes. Not inlining package `time` gains 6.2 kB. The same for `voter`, `protocol` or `federation` gained under 500 bytes each, and for `strings`, `bytes` and `slices` 1.3 kB. For `record`, `reflect` or `fmt` it cost bytes.

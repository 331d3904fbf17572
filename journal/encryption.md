# Encrypted ballots, and what they cost

## The problem

With plain choices a unanimous batch showed its members' choice to everyone, and any disk gave the running count. Encryption ends both, and makes checking a ballot
the largest single cost of a replica and of the audit: it was one short Merkle path, 0.6 µs ([tokens.md](tokens.md)). This entry has the ballot's proof and its arithmetic.
The keys and the close are in [holders.md](holders.md).

Unless said otherwise, a question has two options, so three choices, and times are for one core of a Zen 5 whose other thread was busy. That machine made single
runs differ by a half, so each gain was timed alternately with what came before it.

## The proof

Nearly all of checking is decoding points and multiplying them. So the proof was chosen by its number of points, among those whose nonces are sent, since only
those can be checked many in one equation.

| proof | points | numbers | bytes | why, or why not |
| --- | --- | --- | --- | --- |
| An OR of Chaum–Pedersen proofs, on a ciphertext folded with hashed weights | 10 | 5 | 480 | The prototype's. It grows by three points a choice |
| **Bootle's one-out-of-many proof, joined to a proof of the folded plaintext** | 8 | 3 | 352 | Chosen. It grows by one point a choice |
| The same, with its second and third equations added up | 7 | 3 | 320 | **Unsound**; see below |
| The same as chosen, with "no answer" as all zeros and no key of its own | 7 | 3 | 320 | Not built. With that key, anyone who has the shares sees that the counts add up to the ballots |

The third row was our first design, and it fell on paper while we wrote out its argument. It merged two commitments, as Lelantus does. But there the committed vector
is a Pedersen commitment, and here it is a ciphertext that must later decrypt. The prover picks tⱼ after the weight, so it can make up for any multiple of a generator Lⱼ that it
has hidden in Cⱼ. Every proof would be true, and the office's sum would decrypt to nothing. One voter could have voided a city. `TestACiphertextHidesNoGenerator` holds that shape
of ciphertext against the proof that we kept.

What is left is two known Σ-protocols that share their responses. One thing is ours: T is blinded by r·H, with the ballot's own r, which saves a response. That hides under the
assumption which hides the Cⱼ. **Nobody outside the project has reviewed this proof.**

## Smaller decisions

- **Everything is derived.** Nonces are hashes of the secret and the statement, so every replica makes the same part and share, and the simulator needs no source for them.
- **The box's effect carries the running sum,** not the batch's. A restart then does no curve arithmetic: 1 to 1.5 µs a ballot, for a hash and a map. Adding up stored ballots
  would have decoded four points of each, 20 µs with the library.
- **The salt is gone.** It hid which entries of the log were in a bundle, but a bundle has long been one run, which the log shows anyway. So a ballot has one leaf hash for both trees.
- **A receipt holds the key's parts,** 448 bytes, and so opens with no network. They need no signature: the proof is true under one key only, and a majority has checked it.
- **Ballots stay in memory.** A sealed box of two million takes 1,006 MB. Serving tiles from the effects on disk would save 352 of those 500 bytes each, and is not built.
- **Counts are found by baby and giant steps,** which the choices share: 2 ms for 10,000 ballots and 62 ms for 22 million.

## The roofline

A Zen 5 does two 512-bit IFMA instructions a cycle. A product of eight field elements takes 50 of them and a square 30. At 4 GHz, with nothing else counted:

| for one ballot in a batch of 100 | field operations | limit, µs |
| --- | --- | --- |
| decode 8 points | 8 × (254 squares + 25 products) | 1.1 |
| 5 full scalars and 3 short ones, by Straus's method | 480 additions of 8 products | 3.0 |
| 20 products of scalars, and 400 bytes of SHA-256 | | 0.8 |
| all | | 4.9 |

Carries, folding and table lookups take as many vector instructions again as the multiplications do, and a busy second thread halves what is left.

## What each step gained

| step | check, µs a ballot in 100 | encrypt, µs | an Ed25519 check in 100, µs |
| --- | --- | --- | --- |
| the library, with one equation for the batch | 87 to 120 | 400 to 555 | 23 |
| eight lanes | 31 to 37 | 106 to 127 | 6.4 to 6.9 |
| scalars from filippo.io/edwards25519, recoded by one addition | 21 to 27 | 92 to 119 | 5.3 to 5.5 |
| reducing and choosing in all lanes at once | 15 to 19, against 19 to 22 | the same | |

Alone, a ballot takes 360 µs with the library, so batching by itself gains a factor of three. The eight lanes, part by part: decoding a point 5.8 to 0.84 µs, a term of a
multiscalar product 5.8 to 2.0, and X25519 43 to 5.4.

- **One kernel does all three.** Straus's method with a point in each lane needs no gather, and its table lookup is constant-time by construction. So the prover uses it too: a fixed point
  keeps 2³²ⁱ times itself in lane i, and the lanes share out one scalar.
- **Our wrong guess was the scalars.** We had taken them for noise. Once the points were quick, curve25519-voi's scalars were 29% of a check.
- **Pippenger's method we first declined on paper,** as worth 3 µs at most, and then built because the audit was only just at its target. Each lane takes one byte of the same scalar
  and has buckets of its own, which are transposed in and out; we did not try gather and scatter instructions. It needs 36 additions a ballot in a batch of 100, where Straus needs 60.
  The two are level at about 250 points, and it is 1.6 times as quick at 800 and 1.8 at 4,096. The audit went from 20,900–22,100 to 26,500–27,400 ballots a CPU-second.
  A replica's batch of 100 gained less than the additions promised: nothing, 7% and 12% in three pairs of runs.
- **No lattice trick shortens the scalars.** A random factor a and the product a·e can both be made 189 bits long, but their lengths add up as before.

The same routines serve the rest of a run. For a batch of 100 with one question and four places missing:

| | library | eight lanes | what is in lanes |
| --- | --- | --- | --- |
| the relay's reply | 11 ms | 4.1 | deposits' ciphers, pad keys, agreements with the missing, commitments |
| the leader's check of that reply | 1.5 ms | 0.6 | commitments |
| a follower's check of the transcript | 2.1 ms | 1.05 | commitments; its signatures were in lanes in both |
| a blame | 27 to 32 ms | 10 | pad keys, and every agreement as a multiple of the base point |
| a simulated voter's stake | 350 to 420 µs | 160 | the commitment |
| a native voter's answer | 1.3 ms | 0.46 | its pads' agreements |

A multiple of the base point is the cheapest case: all lanes share one table, whose eight entries lie across the lanes, so one permutation looks them up. Drawing each pad of a blame once, for
both its ends, gave 3% less to 21% more speed in three pairs. We dropped the simulated voters' cache of agreements, since the lanes make both ends for less than the library made one.
A processor without IFMA now makes each of those twice.

**We slowed the library's form without noticing,** because every machine that we timed on had the lanes. Moving the commitments behind the plain interface lost their generators' tables, and
a simulated stake took 580 to 720 µs. With the tables back it takes 350. Tables for the prover's points, once each has been used 100 times, took its ballot from 540 to between 260 and 330.
[generator.md](generator.md) has the tables that replaced those.
Time both forms after any change here: `GODEBUG=cpu.avx512dq=off` gives the library's.

A phone has no such lanes. In WebAssembly under Node, a ballot takes 5.7 ms and checking a key 2.5 ms.

## What encryption costs by itself

The last commit with plain choices, 9b8c28b, against e4c05b5 with the first three tunings above, both on the two-round run. Each pair had the same seed, and they ran in turn.
The tunings also speed up signatures, which flatters the second column where there are lanes.

**Without IFMA,** on 32 cores that ran nothing else: `rush.json` cut to 36 s and 2,000 voters a second, 492 replicas and all the voters on one machine.

| three runs | plain | encrypted |
| --- | --- | --- |
| the largest office's CPU, µs a voter | 5,924; 5,548; 5,281 | 6,699; 6,131; 6,073 |
| each office's busiest replica, CPU-seconds in all | 277; 264; 260 | 262; 262; 259 |
| the other replicas | 156; 139; 150 | 205; 162; 151 |
| a simulated voter's CPU, ms | 5.9; 5.6; 5.7 | 7.5; 6.7; 6.4 |
| `service_s.p99` | 3.49; 3.53; 3.30 | **9.18; 4.37; 4.49** |
| `total_s` | 0.50; 1.15; 1.22 | **1.46; 1.41; 1.51** |
| the audit, ballots a CPU-second, with every office's roll | 11,400; 10,900; 9,100 | 4,200; 4,800; 5,500 |
| published, MB | 256; 253; 254 | 280; 280; 281 |
| the largest replica's memory, MB | 144; 145; 145 | 267; 188; 185 |
| violations | 2; 0; 0 | 1; 0; 5 |

So there encryption misses both its limits, of no rise in the p99 and 0.3 s in `total_s`. That machine was over 80% busy in both columns, and its voters lagged two to six times as much in the second,
so we cannot tell the offices' share of the wait from the simulated voters'. We did not keep the violations' text. Both commits precede the close that makes up lost time, and every run failed the rehearsal.

**With IFMA,** on a machine that others shared: one city at 900 voters a second, with two questions of two options.

| three runs | plain | encrypted |
| --- | --- | --- |
| the city's CPU, µs a voter | 5,177; 5,929; 5,641 | 4,502; 6,162; 5,506 |
| `service_s.p99` | 1.42; 1.19; 1.45 | 4.09; 1.14; 1.74 |
| `total_s` | 0.03; 0.03; 0.22 | 0.07; 0.05; 0.05 |
| the audit, ballots a CPU-second | 15,200; 14,800; 14,300 | 12,900; 11,200; 13,000 |
| a voter's bytes | 32,350; 32,320; 32,340 | 33,850; 32,730; 32,700 |

The noise is larger than the difference in CPU, so a profile says more. In that city, on the one-round run, checking ballots was 5.0% of the three replicas' samples, and signatures 3.1%, most of it joins
that are checked alone. TLS handshakes were 28%, and system calls 24%. The office took 3,800 µs a voter there, so **no tuning of the curve brings it to 900**.

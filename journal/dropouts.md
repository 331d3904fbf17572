# Dropouts: finish without them, or abort and rerun

Superseded by [one-round](one-round.md). A run still finishes without its dropouts.

**Decision:** a run finishes without its dropouts. Their neighbours return Shamir shares through the relay,
which rebuilds the missing pad keys.

## The problem

One missing vector leaves its pads in the sum, and the batch decodes to nothing. At 2% dropout a step,
0.98¹⁰⁰ is 13%, so 87% of batches of 100 lose someone at each step. The obvious remedy is to abort, exclude
the dropouts and rerun. But the rerun asks everyone for two more messages, and loses more of them.

## The two designs

| | shares | rerun |
| --- | --- | --- |
| a voter who never commits | its neighbours reveal their seeds with their vectors | the same |
| a missing vector | 12 of 24 neighbours return shares | all who are left start again, with fresh tokens |
| key agreements for a voter | 48 | 24, and one for each new neighbour |
| colluding neighbours who unmask a voter | 12, or all that remain of its neighbours | all that remain |

The rerun was given every saving that we could find. It keeps the joins and the ring's order, sends a voter
only the neighbours that are new to it, deals no shares, and checks no vector's signature in an attempt
that is going to abort.

## Measurement

Commit `e759de9` holds both, and the benchmark. Commit `a799daa` removed the rerun.

```
go test ./shuffle -run xxx -bench Dropouts -benchtime 1x -cpu 1
```

One office gets 20 voters a second, with batches of 100, a floor of 30 and a patience of 10 s. The first
6,000 voters are measured. Both designs get the same arrivals, round trips (20 to 200 ms) and dropout
draws. Half the dropouts are silent and cost their step a fixed 0.5 s. All come back after 2 to 10 s.
Every key, signature, pad and sum is real and timed, with nothing shared between voters. The network and
the clock are a model, without the log's sync or the relay's hold, which both designs pay alike. Each row
is one run on one core of a 32-core Xeon VM at 2.8 GHz, which was also busy with other work.

*Service* runs from the start of a voter's first batch to its token, over voters who never dropped out.
*Wait* runs from arrival, over everyone served.

| dropout | design | service p50 / p99, s | wait p50 / p99, s | batches void | voters who dropped out |
| --- | --- | --- | --- | --- | --- |
| 2% | shares | 1.08 / 1.14 | 3.4 / 14 | 0 | 4.8% |
| 2% | rerun | 3.4 / 12.0 | 6.5 / 34 | 0 | 20% |
| 5% | shares | 1.11 / 1.14 | 3.5 / 18 | 0 | 13% |
| 5% | rerun | 7.1 / 22.8 | 26 / 148 | 37% | 68% |
| 8% | shares | 1.13 / 1.18 | 3.6 / 21 | 0 | 21% |
| 8% | rerun | 6.4 / 24.6 | 87 / 452 | 85% | 91% |

At 8%, reruns had not served 327 of the 6,000 when the run ended after 610 s, and their row leaves those out.

| dropout | design | members, p50 / p1 | voter's CPU, ms a token | office's CPU, ms a token | kB a token |
| --- | --- | --- | --- | --- | --- |
| 2% | shares | 96 / 92 | 2.6 | 0.13 | 16 |
| 2% | rerun | 86 / 53 | 3.7 | 0.36 | 30 |
| 5% | shares | 90 / 82 | 2.9 | 0.18 | 18 |
| 5% | rerun | 46 / 30 | 12.5 | 1.18 | 108 |
| 8% | shares | 85 / 77 | 3.2 | 0.23 | 20 |
| 8% | rerun | 37 / 30 | 53.7 | 4.63 | 459 |

The office's figure includes the relay's part.

## Why shares won

They win every column at every rate, and their service time hardly depends on the rate. Each rerun is two
more chances for every voter to drop out, so reruns make their own dropouts: at 2% a step, one voter in five
is thrown out at least once. The batches that do finish are the ones that have shrunk, so anonymity falls too.

Reruns need half the key agreements, and a further attempt needs few new ones. Even so they cost more at 2%: each attempt costs two signatures, two checks and fresh pads,
and the excluded start over in full.

## The price

- Twelve colluding neighbours can rebuild an honest voter's key. The promise is made for seven, which is
  what the thinnest ring allows under either design.
- Recovery is one more place to leak who is still there. It did leak, through the time at which a key came;
  see [unlinkability.md](unlinkability.md).
- A voter who deals junk and then vanishes jams the run, where under reruns it is only a dropout. Blame names it.

The benchmark predates the gather time that closed that leak.

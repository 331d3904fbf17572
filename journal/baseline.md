# The baselines

## `two-rounds`

`two-rounds` is e4088ea: the product of 0.6.0 (554bb23), unchanged, under [the honest rehearsal](honest-rehearsal.md). Release 0.7.0 is timed against it.

`referendum rehearse scenarios/NAME.json --seed N` with seeds 9501, 9502 and 9503, the two scenarios in turn, alone on one AMD EPYC VM with 32 cores.
No run broke a promise, or had an uncounted or lost voter.

| | `rush.json` | `silence.json` |
| --- | --- | --- |
| **`service_s.p99`** | **2.89, 2.21, 2.36 s** | 1.31, 1.30, 1.34 s |
| `service_s.p50` | 1.23, 1.09, 1.13 s | 1.06, 1.05, 1.05 s |
| **`service_faulted_s.p99`** | | **2.97, 3.40, 3.04 s** |
| `wait_s.p99` | 20.2, 20.4, 19.9 s | 11.8, 11.6, 11.7 s |
| voted | 99.45, 99.47, 99.49% | 99.74, 99.70, 99.71% |
| stranded | 66, 36, 56 | 0 |
| `total_s` | 1.13, 1.06, 0.63 s | 0.88, 0.60, 1.41 s |
| ballots a server CPU-second | 288, 303, 292 | 251, 251, 235 |
| `server.cpu_us_per_voter` | 5,640, 5,353, 5,555 | 5,978, 5,970, 6,384 |
| the same at the largest office alone | 4,329, 4,557, 4,432 | |
| bytes for each voter | 27 KB | 28 KB |
| the audit, ballots a CPU-second | 14,302, 14,454, 13,907 | 19,253, 20,725, 19,527 |
| the machine at its peak | 85, 82, 84% busy | 65, 64, 68% busy |

In the first rush, the VM's cores waited 137 s in all for its host, against 2 to 9 s in the other runs. The rush leaves this machine little room, so its tail follows the host.
Under the old rehearsal, with other seeds and on another day, 0.6.0 gave 2.04 to 2.25 s, 423 to 449 ballots a CPU-second and 18 KB.
So the enquiry and the chain seem to cost a third of the capacity that we had published.

## `two-legs`

`two-legs` is 7391054, the last commit in which a voter has two connections, and the design that [one connection](one-connection.md) is timed against.
It is the protocol of 0.5.0, with witnesses and with the rehearsal's phones and links. Three things limit the comparison.

- It lacks the polling station's close and the final "no answer". We built those once, in the new design, so `two-legs` still has the faults of 0.5.0 at a close.
- It already has the plain server, which costs a small office about 1.7 times the CPU of the hand-written one ([transport.md](transport.md)). A ratio of
  CPU against `two-legs` is therefore kinder than one against 0.5.0. The last commit with the hand-written server is 48b379a.
- Its simulated browsers take 30, 44, 4 and 14 ms for their four steps, and the new ones 25, 24, 11 and 17. Both sets were measured in Chromium ([page.md](page.md)).

## `baseline`

`baseline` is 3d8553b, the first commit that does the whole job: voters shuffle, cast and get
receipts on real processes, offices seal, totals roll up and the audit recounts them. Releases up to 0.5.0 were
measured against it.

Three runs each of `referendum rehearse`, alone on one AMD EPYC VM with 32 cores. The capital's replicas
had two cores each (`--pin M0001=2`). No run broke a promise.

| | `region.json` | `capital.json` |
| --- | --- | --- |
| voted | 213,931 to 213,947 of 215,024 | 54,101 to 60,216 of 162,125 |
| `service_s.p50` | 1.55 to 1.60 s | most were never served |
| `service_s.p99` | 4.47, 4.65, 4.83 s | never served |
| stranded | 64 | 0 to 6,392 |
| tokens with no receipt | 0 | 8,871 to 14,999 voters |
| `total_s` | 0.08 to 0.09 s | 128 s, 138 s, and once not within the run |
| ballots a server CPU-second | 531 to 589 | 80 to 89 |
| replica memory, median and most | 32 MB, 182 MB | 95 MB, 1,228 MB |
| CPU for a simulated voter | 6.2 to 6.6 ms | 18 to 19 ms |

### What it told us

- The protocol's own time was as planned: about 1.3 s from invitation to receipt.
- The region's tail was the burst of final batches ([last-call.md](last-call.md)).
- The capital collapsed in its surge and never recovered ([overload.md](overload.md)).
- We had guessed 1 ms of server CPU a voter, from the cost of the cryptography. It was 2.8 ms. Most of
  it is connections: system calls, wake-ups and cold caches in processes that are nearly idle
  ([transport.md](transport.md)).
- The simulated voters cost more than twice what the servers do, so a rehearsal on one machine measures
  them as much as the system.

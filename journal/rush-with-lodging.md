# The rush, before and after lodging

[performance.md](../docs/performance.md#the-closing-rush) has the present figures of `rush.json`. These are of bac3e5e5, which had lodging under the old close and no keepers, on seeds 81310 to 81312.

| | 0.8.0 | bac3e5e5 | target |
| --- | --- | --- | --- |
| **`service_s.p99`** | 5.53, 4.89, 5.10 s | **1.71, 1.77, 1.36 s** | 1.0 s, **missed** |
| `service_s.p50` | 0.88, 0.61, 0.67 s | 0.65, 0.67, 0.59 s | 0.50 s, **missed** |
| `wait_s.p99` | 22.0, 21.5, 23.4 s | 13.9, 13.8, 13.8 s | |
| `leave_s.p99` | | 9.7, 9.7, 9.6 s | |
| voted | 99.42, 99.40, 99.44% | 99.89, 99.88, 99.91% | |
| stranded | 81, 83, 57 | 63, 66, 41 | |
| shuffled jointly | all | 91.4, 91.3, 91.1% | 80%, met |
| `total_s` | 1.6, 3.5, 4.3 s | **16.9, 5.4, 18.6 s** | 1.5 s, **missed** |
| all servers' CPU for a voter | 7.3, 7.2, 7.3 ms | 7.8, 7.7, 7.6 ms | 0.6 of 0.8.0's, **missed** |
| the machine's load at its peak | 87, 85, 86% | 86, 87, 85% | |

An earlier series, at e0fdd5b8 and on the same kind of machine, had a failure on each side.

| Seed | 0.8.0: p99, total | With lodging: p99, total |
| --- | --- | --- |
| 81310 | 6.69 s, 1.65 s | **Collapsed.** 65% were not served, servers took 24.8 ms a voter, and the checker found 2,049 violations. The machine's clock was set by 74 s during the vote |
| 81311 | 5.02 s, 3.21 s. 54 violations, after the clock was set by 0.4 s | 1.48 s, 10.2 s |
| 81312 | 5.36 s, 4.35 s | 1.52 s, 10.4 s |

The collapse was not traced. A leap of 74 s brings last call to the start of the rush, which may explain it. So may an overload that fed itself, since late voters were all asked to lodge. That is now bounded, and the seed passed in the later series, on a steady clock.

Two guesses were wrong:

- We expected the cheaper roll calls to lower the servers' CPU. By themselves they and the cheaper links saved about 14%, but with lodging the whole is 4 to 7% above 0.8.0.
- We took the 10 s until the total for one silent lodger, and cut that wait to 4 s. The next series took 16.9, 5.4 and 18.6 s. The long ones are near the 15 s that the old close allows for a blackout, so dropouts may pass for one. [The new close](lost-time.md) has shown no such wait in three runs.

## At half the rate

The same rush with 1,250 voters a second, at 090fda63. Lodgers are a larger share, and 84 to 85% shuffle jointly. No run that ended broke a promise.

| Seed | 0.8.0: p99, p99 of the whole wait, total, load | With lodging |
| --- | --- | --- |
| 81320, on a busy host | Stopped unfinished after 190 s | 6.36 s, 17.3 s, 17.8 s, 87% |
| 81321 | 5.77 s, 41.9 s, 2.7 s, 62% | 2.10 s, 17.2 s, 7.3 s, 63% |
| 81322 | 5.99 s, 43.0 s, 1.6 s, 59% | 1.55 s, 17.3 s, 18.1 s, 66% |

With keepers and the new close, at 15dbb322, 85% shuffled jointly and no run broke a promise.

| Seed | 0.8.0: p99, p99 of the whole wait, total, load, servers' CPU for a voter | 15dbb322 |
| --- | --- | --- |
| 81340 | 6.74 s, 45.7 s, 2.5 s, 75%, 12.6 ms, on a busy host | 1.95 s, 17.2 s, 3.4 s, 56%, 9.7 ms |
| 81341 | 7.16 s, 45.0 s, 1.7 s, 62%, 11.2 ms | 1.72 s, 16.9 s, 3.5 s, 51%, 9.2 ms |
| 81342 | 6.23 s, 43.0 s, 1.5 s, 64%, 11.2 ms | 1.73 s, 17.3 s, 3.3 s, 52%, 9.0 ms |

The p99 is no lower than at the full rate, on a machine that is half idle, so CPU does not set it. Our guess is the gap of up to a second between entries of lodgements. That is unchecked.

After [the work on the tail](tail.md), 8562f5a7 had a p99 of 1.24, 1.21 and 1.10 s on seeds 81381 to 81383, at a load of 38 to 42%. In turn with it, 0.8.0 had 6.50, 6.95 and 6.24 s at 60 to 68%.
A voter cost the servers 6.0 to 6.3 ms against 10.5 to 11.2, and the total took 2.3 to 3.2 s against 1.5 to 2.5.

## What the fixes of 0.8.0 had cost

On one machine, 0.7.0 and 0.8.0 ran in turn, three times each: `referendum rehearse scenarios/rush.json --seed 9701` at 2e249b6, and `scenarios/silence.json --seed 7101` at b4c5638. No run that ended broke a promise.
The figures of `silence.json` are from before the later fixes, such as the wait until 2.3 s after last call, and were not measured again.

| | `rush.json`, 0.7.0 | 0.8.0 | `silence.json`, 0.7.0 | 0.8.0 at b4c5638 |
| --- | --- | --- | --- | --- |
| `service_s.p50` | 1.41, 0.52, 0.52 s | no report, 0.63, 0.62 s | 0.51, 0.51, 0.51 s | 0.50, 0.50, 0.50 s |
| **`service_s.p99`** | 22.7, 1.58, 1.50 s | **no report, 4.58, 4.76 s** | 0.97, 0.78, 0.91 s | **3.05, 3.11, 3.01 s** |
| `service_faulted_s.p99` | | | 1.78, 1.57, 1.80 s | 1.72, 1.72, 1.84 s |
| `wait_s.p99` | 28.6, 19.7, 19.7 s | no report, 21.8, 21.8 s | 11.3, 11.3, 11.3 s | 11.3, 11.3, 11.3 s |
| stranded | 60, 83, 80 | no report, 68, 65 | 2, 0, 3 | 0, 0, 0 |
| voted | 99.35, 99.39, 99.40% | no report, 99.42, 99.42% | 99.74, 99.74, 99.74% | 99.67, 99.64, 99.62% |
| `total_s` | 30.2, 2.60, 1.80 s | no report, 1.92, 2.39 s | 0.90, 2.04, 2.02 s | 2.33, 2.52, 2.53 s |
| the machine's load at its peak | 93, 71, 73% | no report, 87, 87% | | |

In the first rush of each release the host was busy: the cores waited for it for about 900 s in all, against at most 35 s in the others. 0.7.0 ended after 185 s, and its largest office said that it could not count.
**0.8.0's first rush was stopped unfinished after 230 s.** Whether it would have ended and kept the promises is unknown. The other four took about 154 s.

In those four, 0.8.0's median is a fifth higher, and servers and voters together use 17% more CPU. At f0a8866, with the early fixes only, the median was still 0.52 s. The cause has not been traced.

The tail is the final batches. Each now waits about 3 s for a silent member, who may only be changing network, and until 2.3 s after last call for a slow one. A line that cannot be emptied waits whole for last call.
Every entry also waits for a round trip to the nearest witness office, and a sync there. A real client syncs its wallet before it answers, which simulated voters do not.

# The last mix, step by step

## The problem

`rush.json` has its total after 3.7 to 3.9 s, against a floor of 0.4 s and a target of 2 s. When hundreds of towns close together, the last mix takes 3 s at the median, against 0.14 s and a target of 1 s. **Both targets are missed.** Two waits are gone, and the total is no sooner.

All timed runs are of `rush.json` with 40 s of arrivals in place of 90, on a machine of 32 cores without IFMA that ran nothing else. Its 492 processes share one disk. [close-trace.sh](scripts/close-trace.sh) builds a program that logs each message and dial of the close, and [close-trace.py](scripts/close-trace.py) reads those logs. The times include that logging. Nothing here was run on many machines.

## Where the time goes

This is seed 511 on 63bc5baf, for the federal question of 142 towns. Times are seconds after the first town's close. The last column is seed 504 on c3838bea, with all data in memory.

| Step | Done: half, 90%, last | Its own time: half, 90% | What it waits for | Done without a disk |
| --- | --- | --- | --- | --- |
| The close is logged | 0.22, 1.15, 2.53 | 0.22, 1.15 | The last dropouts, whose entries compete with all other towns' mixes | 0.03, 0.48, 1.31 |
| The last batch is signed | 0.24, 1.16, 2.52 | 0.01, 0.03 | A round trip in the office | 0.05, 0.47, 1.28 |
| It is shown to the recorders | 0.28, 1.87, 3.48 | 0.03, **1.54** | **A place in the mixer's window** | 0.07, 1.03, 1.64 |
| Four have recorded it | 1.22, 2.53, 3.60 | **0.91**, 0.99 | Four entries, each with its keepers' syncs | 0.56, 1.29, 1.71 |
| A holder has mixed it | 1.28, 2.57, 3.62 | 0.04, 0.10 | A processor | 0.67, 1.32, 1.73 |
| The town has logged its mix | 1.81, 3.16, 3.69 | 0.50, 0.65 | One large entry | 0.98, 1.48, 1.79 |
| Four have recorded the sum | 2.50, 3.44, 3.77 | 0.63, 0.75 | Four entries | 1.17, 1.61, 1.85 |
| The embargo is over | 2.60, 3.44, 3.77 | 0.09, 0.26 | The last town's close | 1.39, 1.61, 1.85 |
| The town has counted and sealed | 3.11, 3.52, 3.82 | 0.42, 0.56 | One entry | 1.51, 1.68, 1.91 |
| The federal total | 3.96 | 0.14 | Three parents' entries | 2.04 |

Until 90% had mixed, the cores computed for about 40% of the time, were in the kernel for a third, and waited for the disk for a fifth. They were idle for 5% at most. Some thread waited for the disk over 90% of the time. Once the machine had emptied, the last town went from showing its batch to its seal in 0.34 s.

## The two changes

**Dials.** A leader had dialled only its quickest quorum of keepers ahead of the close. The load changes that quorum, so a town still made three to five dials for large entries. Leaders now dial all their keepers 2 to 4.5 s ahead, and followers each other. That costs up to 18 connections for each office. `TestNobodyDialsAtTheCloseWhicheverKeeperIsLate` guards it.

**The window.** A last batch fills the mixer's first window, and kept its place while the recorders logged it. So a town's questions were recorded one after another, and the federal one could wait behind a local one. A batch now lends its place out while it waits for its records and the line is idle. `TestNoQuestionWaitsForTheRecordsOfAnother` guards that. It costs a fifth or more of further polls on a busy machine.

Each cell has seeds 510 to 512, which the two builds ran in turn. The second build also has others' changes.

| | 63bc5baf | 56bb688a |
| --- | --- | --- |
| Dials for large entries, for each town | 3.3, 4.4, 3.7 | **none** |
| Other dials | 1.9, 1.1, 0.8 | 0.8, 1.0, 2.9 |
| The wait for the window, at the 90% | 1.73, 1.54, 1.64 s | **0.27, 0.27, 0.41 s** |
| The last mix: half | 2.20, 1.81, 1.85 s | 2.05, 1.95, 2.35 s |
| The last mix: 90% | 3.71, 3.16, 2.70 s | 3.25, 2.81, 3.40 s |
| The last town's close | 2.97, 2.53, 2.38 s | 2.77, 2.90, 3.20 s |
| `total_s` | 4.42, 4.09, 3.37 s | **4.09, 4.18, 4.71 s** |
| CPU-seconds for which the host kept the machine waiting | 93, 32, 22 | 17, 15, 34 |

**No gain in `total_s` is established, and a loss is not ruled out.** The machine is full throughout, so work that starts sooner only slows other work, the city's last voters among it. Each change should pay where a town has a machine to itself, which we have not measured. With the dials alone, seeds 500 and 502 took 4.93 and 4.13 s.

Two of those six runs failed the rehearsal's check: seed 510 on the old build, and seed 512 on the new. Each names the seal of one village, M0125 and M0129, and the start of the message fits a mark for which the checker saw no cause. The rest of it was not kept, so **neither is traced**.

## What stands in the way

| Obstacle | The measurement that shows it |
| --- | --- |
| **One disk takes the syncs of all offices.** A question costs eleven entries, eight of them recorders', and each is synced by three replicas and eight or more keepers | With the data in memory the total took 2.10 s, and half of the towns had mixed after 0.98 s. That is one run, against 4.13 and 4.93 s on the disk |
| **The city serves its last dropouts** | It closed after 2.0 to 3.2 s, which alone misses the target. Without a disk it closed after 1.3 s |
| **The processors' work is flat** | In a slice of 26 towns a close cost 145 ms for each. Single signatures were 15% of that, recorders' checks of batches 14%, system calls 13%, checks of mixes 8% and handshakes 6% |

We had guessed that the dials were the main cause. The next real step would be to record the last batch and the sum in one entry, which would save four of the eleven. The sum is known only after the mix, so that takes another proof that only one sum is decrypted. It was not tried.

# A reserve or nobody

Superseded by [pool](pool.md).

It replaces the partial cushion of [queue.md](queue.md), and the three kinds of patience in [second-chance.md](second-chance.md).

## The rule

Voters whom a run has spent hide nobody again. So in each of its lanes a run leaves behind a reserve of voters who asked in time, or none of them (`line/spend.go`).
The forecast now answers one question, whether a run may leave nobody before last call. It no longer sets how many stay.

## Options

| option | why not |
| --- | --- |
| A cushion of what the forecast lacks, for the most wanted lane (0.7.0) | It leaves 1 to 29 behind on a guess, and in other lanes without one |
| Always a reserve in the last two minutes | It also serves those who come after a rush has stopped. But 45 voters of every office then wait up to two minutes, and in the model of queue.md such a reserve makes the 99th percentile of the delay 15 s. A rush that stops three minutes early strands as before |
| **A reserve, or nobody if another batch is very likely to come** | Kept. A busy office waits no longer: a full batch takes along the few who would be left |

`go test ./internal/node/municipal/line -run '^$' -bench Policy -benchtime 10x`, against the last row of queue.md:

| | stranded, steady | stranded, fading | wait p50 | wait p99 |
| --- | --- | --- | --- | --- |
| before | 0.001% | 0.106% | 1.17 s | 15.7 s |
| after | 0.001% | 0.057% | 1.17 s | 16.9 s |

## Wrong guesses

- We deleted the rule that keeps a line whole just before last call. It strands nobody, but a line of 85 was then halved five seconds before its final batch. It is back, without its flag.
- A later lane's short batch ran alone a moment before the earlier lane's final batch, so that its voters had to make their ballots twice. It now waits.
- After an outage the first 35 who were back took the whole line, as the forecast took them for a rush. The oracle showed that in 3 of 1,200 seeds. Our first fix held all day, and added seconds to every failover. The six minutes are a compromise: they cover the closings that the oracle draws, and an earlier failover can still leave a few behind for good if nobody else comes.
- That fix also took the start of an office for an outage, and held its first batch.
- Only the latest run of a lane had its entry held. An earlier one of 30 then lost a member after the later one was issued. Every entry now waits for a run that is smaller than a reserve.

## What it costs

- A batch near last call is smaller, as the reserve is 45 and not 35. A line under 80 that cannot be emptied waits for last call.
- Closings that are seconds apart take a run each.
- After a failover in the last six minutes, a reserve of those who come back waits until the office is calm.
- Where slow voters sit out, a full batch starts only when 45 more wait, or with patience.
- Every final batch's entry is patient. One with a silent member takes about 2 s longer where dropouts are common, and every last entry waits until 2.3 s after last call.

In `rush.json` the 99th percentile of service went from 1.6 to 5.5 s, with the same median, and the stranded from 79 to 64. Final batches hold 3% of its voters, and nearly each has a silent dropout.
We did not measure how much of the rise is that wait, and how much is lines that are held whole.

Where voters are known to vanish, a final run that can be run again does not itself wait for a silent member. Its entry does, since that member may only be changing network. So the receipts come hardly sooner.
For a while every final run waited, and `TestSilenceDoesNotHoldUpTheFinalBatch` had been loosened from 1 to 2.5 s. It has its bound again.

## What is left

- Fewer than a floor who come after the last batch are stranded and listed, if the forecast expected more. So are villagers who miss the last gathering (`TestTheLastFewToComeAreServedUnderLodging`).
- Sixteen voters who make up a reserve and leave strand its other 29 (`TestManyWhoLeaveCannotStrandThoseHeldBackUnderLodging`). Only an answer proves that a voter will answer. To hold each entry until the reserve has voted is to have everyone wait for last call.

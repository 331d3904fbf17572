# How many voters the queue holds back

Superseded by [reserve](reserve.md), and then by [pool](pool.md).

The code then called these voters the cushion.

## The problem

No batch may start below the floor of 30. When last call comes, an office that has just started a
batch has a handful of voters left, and they can never vote. A model of 150 offices of very uneven
size (`internal/node/municipal/scheduler/model_test.go`, the real policy with Poisson arrivals for 90 s) stranded 0.47%
of all voters when nothing was held back: some 100,000 people in a federation of 22 million.

Holding voters back cures that and makes them wait. The question was how many, and from when.

## Options

Ten seeds each, before the model had dropouts. "Fading" lets arrivals fall to 30% of the peak over the last third. "Delay" is the
time from when a voter's batch could have started to when it did; it adds to `service_s` as it stands.

| what is held back | stranded, steady | stranded, fading | wait p50 | wait p99 | delay p99 |
| --- | --- | --- | --- | --- | --- |
| nobody | 0.469% | 0.814% | 1.14 s | 10.7 s | 0.75 s |
| always a whole final batch | 0 | 0 | 1.83 s | 26.6 s | 15.5 s |
| what is lacking if half the present rate goes on | 0 | 0 | 1.19 s | 19.6 s | 6.4 s |
| what is lacking at the forecast less 1 standard deviation | 0.013% | 0.319% | 1.16 s | 13.8 s | 0.94 s |
| less 2 | 0.001% | 0.106% | 1.17 s | 15.0 s | 1.18 s |
| less 3 | 0 | 0.013% | 1.18 s | 17.0 s | 1.92 s |
| less 2, and a batch once held stays until last call | 0.001% | 0.095% | 1.17 s | 16.6 s | 1.02 s |
| **less 2, and a held batch is not split in the last 10 s** | **0.001%** | **0.106%** | **1.17 s** | **15.7 s** | **1.05 s** |

## The choice

A forecast from the last 64 arrivals, less two standard deviations, capped at half of the roll that
has not come. A batch that is due takes everyone but the reserve, if that leaves it enough.

Never splitting a held batch has the best delay, and we did not take it. Much of its gain comes from
keeping old voters waiting until a newcomer makes their batch look recent: the measure improves while
people wait longer. We first took plain "less 2". The first run of `town.json` then showed a batch of
35 cut off a line of 70, a second before last call: it saved its members 1.5 s and halved the crowd
that hid them. So a held line now stays whole within one spell of patience of last call. That also
flatters the delay a little, and costs 0.7 s of the slowest waits.

Three smaller rules came out of the same model:

- From last call on, the rest are split into batches of like size. One may exceed the usual size
  (45 where a batch is 40), since the other way is to strand five.
- In this model the final batch starts 750 ms after last call ([last-call.md](last-call.md) shortens that), because a voter who asked at the last moment needs
  three and a half round trips to get into the queue. That grace is the floor under the delay column.
- The slack above the floor follows the losses of recent runs. A fixed 36 leaves a run at 8% dropout
  below the floor nearly half of the time.

## A wrong guess, and a limit

We expected the hold-back to be invisible at the 99th percentile, as it touches one batch in each
office. But in a rush of 90 s those final batches hold 3% of all voters, so they *are* the 99th
percentile. In a real day they would not be.

No forecast sees a cliff coming. If arrivals stop dead long before last call, the voters then
waiting are stranded, and get a signed refusal. Only the second row prevents that, at ten times the delay.
A forecast that reacts faster would not help, because the batch that leaves too few behind starts
before the silence does.

The forecast once counted a voter at the time of the join. After a failover everyone joins again within a
second, which looked like a rush and ended the hold-back. It now counts the time at which each asked
(`TestVotersWhoComeBackTogetherAreNoRush`).

The cap by the absent has a price too. When nearly all of a small roll has voted, the last 40 or so
wait for the few who have not come, or for last call, however far off that is.

## A reserve that cannot vote alone

In trials of 80 voters where nobody else comes, a rerun took 54 and left 26, on the forecast that nine more would come. Capping the forecast at a quarter of the absent
cured that, but held the first 40 of a village of 200 until last call. So the cap stays, and only a line that can spare a whole final batch keeps one, when the forecast rests on the cap.
The trials then refused 19 voters where they had refused 2,438.

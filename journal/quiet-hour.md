# A quiet hour

Superseded by [gatherings](gatherings.md), and then by [pool](pool.md).

## What we measured

`scenarios/quiet.json` is the region's 150 municipal offices at 20 voters a second for an hour, ending in a
close. One run, at a4ae967, on a 32-core Xeon VM that other work shared.

| | median | p99 |
| --- | --- | --- |
| the wait that the mixing policy alone forces | 30.2 s | 1,070 s |
| the wait | 39.5 s | 2,000 s |
| service | 1.45 s | 465 s |

Nearly every batch was a minimal one: the median had 34 members. 222 of 72,281 voters were stranded. In
13 offices fewer than 30 came in the whole hour, 222 voters in all, and nothing could have served those.

So the protocol is nothing of a villager's wait. The floor is most of it, and our own queue adds the rest in
two ways. It waits for 35 where the floor is 30, which is a sixth more. And in an office that gets a
voter every minute or two, "near last call" is the whole hour, so the hold-back keeps a line that could
have gone. That is the service p99.

## Can the queue hold back less for nothing?

No. The queue's model, with dropouts and void runs added, gives much the same hour
(`go test ./internal/node/municipal/queue -run '^$' -bench Policy/quiet -benchtime 200x`, the rule changed for each row). It
leaves out offices that stay below the floor. In "fading", arrivals fall to 30% over the last third. All rows had later reruns
after last call than the queue has now; with those mended the second row strands 0.016% and 0.25%.

| rule | stranded | stranded, fading | wait p99 | delay p99 | void runs an hour |
| --- | --- | --- | --- | --- | --- |
| hold nobody back | 2.42% | 2.72% | 1,012 s | 0 | 11 |
| **forecast less 2 deviations** | **0.023%** | **0.28%** | **1,792 s** | **366 s** | **5** |
| no more slack than 30 s of arrivals bring | 0.023% | 0.33% | 1,677 s | 368 s | 164 |
| that, and two more in reserve when it applies | 0.023% | 0.27% | 1,745 s | 381 s | 112 |
| that slack, and a forecast from 128 arrivals | 0.023% | 0.50% | 1,674 s | 351 s | 165 |
| that slack, and 1.5 deviations | 0.038% | 0.61% | 1,592 s | 214 s | 168 |
| that slack, and 1 deviation | 0.079% | 0.94% | 1,492 s | 131 s | 174 |

We had taken the doubled wait for a fault of tuning. It is the price of serving one voter in forty. An
office that gets 30 to 60 voters in the hour has one batch to give, and either its first voter waits for
its last or the last are stranded. Every rule that saved more than 3% of the wait stranded more, and
the one that saved 3% made twenty times the void runs. So the rule stands.

## What would shorten the wait without lowering the floor

None of these is built.

| option | gain | cost |
| --- | --- | --- |
| Let small offices share one roll and one queue | In proportion: ten villages wait a tenth as long. It also ends most stranding | Their totals merge, and they cannot hold local referenda apart. Officials can do this today, and set-up warns of rolls that need it |
| Appointed times: tell a village to come on the half hour | The wait moves out of the queue and into the voter's own day | Needs nothing of the protocol, only a field on the page. Whoever misses the time waits as before |
| Join by notification: leave a request, and be called when the batch is due | The same, without fixed times | The device must wake within seconds, so more dropouts and more slack |
| Shuffle days ahead, in large batches, and keep the token | No wait at all on the day | Tokens lie in wallets for days, and a late ballot is hidden only by others who are late |

We would start with appointed times and merged rolls, since neither weakens a promise.

# A quiet hour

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
have gone. That is the service p99. We had tuned the hold-back on a 90 s rush, and had not expected it to
double the slowest waits.

## What would shorten the wait without lowering the floor

None of these is built.

| option | gain | cost |
| --- | --- | --- |
| Let small offices share one roll and one queue | In proportion: ten villages wait a tenth as long. It also ends most stranding | Their totals merge, and they cannot hold local referenda apart. Officials can do this today, and set-up warns of rolls that need it |
| Appointed times: tell a village to come on the half hour | The wait moves out of the queue and into the voter's own day | Needs nothing of the protocol, only a field on the page. Whoever misses the time waits as before |
| Join by notification: leave a request, and be called when the batch is due | The same, without fixed times | The device must wake within seconds, so more dropouts and more slack |
| Start at the floor with no slack, and try again if someone drops | Up to a seventh of the wait | At 2% a step, seven in ten such runs are void, and each then waits for the next arrival |
| Hold back less in slow offices | Up to half of the slowest waits | More stranded voters ([queue.md](queue.md)) |
| Shuffle days ahead, in large batches, and keep the token | No wait at all on the day | Tokens lie in wallets for days, and a late ballot is hidden only by others who are late |

We would start with appointed times and merged rolls, since neither weakens a promise.

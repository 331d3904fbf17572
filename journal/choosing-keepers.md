# Choosing keepers, and sizing their copies

Holders and witnesses were the offices at a quarter, a half and three quarters of the way round the manifest. That cost nothing while they stored a few hundred bytes.
Now they store the log and mix the lodged ballots, and in `scenarios/lanvale.csv` the capital's 999,699 voters were held by towns of 9,915, 3,694 and 1,329.

## The choice

The manifest says nothing of machines, so an office's own roll stands for its capacity, and anything smaller than 20,000 counts as that. A holder carries twice its roll from one office easily, and four times in all.
Those three numbers are judgements, and were not measured. Asking each office to declare a capacity would be more exact, but is one more thing for 1,953 offices to get wrong.

These are for `lanvale.csv` with one question. The load is the voters that an office holds for, as a multiple of its capacity.

| option | towns whose holders change | holders under a quarter of the town's size | worst load | most towns at one holder |
| --- | --- | --- | --- | --- |
| Even spacing | | 117 | 50.7 | 3 |
| The next fit office after the spaced one | 240 | 0 | 4.0 | 71 |
| Among fit ones, that which keeps the fewest | 97 | 0 | 3.9 | 5 |
| The same, and small offices keep their spacing. Taken | 97 | 0 | 3.9 | 5 |

The second row met the aim and made a new fault: every displaced town walked to the same city, whose failure would have struck 71 counts.
The third moved villages off holders that a city had overloaded, in seven of the scenarios' trees. That gained nothing, and changed whom their faults strike.
With the last, every tree under `scenarios/checks` and `scenarios/faults` has the holders that it had. Those of 9 towns change in `region.csv`, and of 16 in `silence.csv`.

The capital is now held by cities of 649,403, 426,707 and 340,570. Freezing takes 0.6 to 0.8 s on two cores, with the relays.
With all replicas dealt round 100 hosts, 313 towns change, and the last three columns stay at 0, 4.0 and 5.

There are two costs. Large cities now hold for each other, so two of them together can open more ballots than a city and a village could. And their rushes come at the same hour.

## Quota and room

One number could not serve both. The quota must never stop an honest office, and its voters need not be honest: each can jam a run, and a verdict repeats the whole roster.

| calculated, for one question | the capital | the median office |
| --- | --- | --- |
| Its log if all lodge, with what it records as a holder | 3.4 GB | |
| The quota of each copy | 56 GB | About 4 GB |
| A replica's disk, with all copies | At most 11 GB, the largest of any office | 160 MB |

So the quota only bounds what a lying office can make a keeper store, and it can exceed a small keeper's disk. `check` asks for the room, and now for 64 MiB more.
The sizes come from the formats, rounded up. A test holds the quota to those of deposits, ballots and vectors. No run has had every voter cheat.
On real processes, 67 voters who lodged one at a time left a copy of 133 kB: 2.0 kB each, where 2.6 are allowed for. Their own replica had 281 kB.
Void runs, elections and pulses have no bound but time, and get 4 KiB a second until nine days after the close.

### Copies that fill the disk

A full disk stops a replica. So an office whose majority lied could stop each of its keepers, well within its quota, and so could an honest one on a disk that was too small. Claims had no limit at all.

| option | verdict |
| --- | --- |
| Demand a disk for all quotas | 4 GB for each village that a province keeps, and a warning stops nobody |
| Scale the quotas to the disk at the start | Other programs use the disk too, and a copy could not have what the others leave |
| Delete a copy when the own log fails | The keeper has answered for it |
| Measure the disk as a copy grows, and leave the own office its room | Taken. It costs one `statfs` for each 256 KiB |

A flat reserve would have let one liar take the room of the honest copies. So a copy beyond its expected size leaves theirs too. It also leaves half of the surplus, because the own log can be longer than expected for the same reasons.
An office whose own log outgrows all that still stops.

`check` tests that each replica reaches its keepers, but not how fast. That would take a bulk message between offices which anyone could set off.

# Gatherings

Superseded by [pool](pool.md).

## The problem

A batch needs 35 voters who are connected at once. At most offices they take many minutes to come, and a phone does not
stay on a page for that long. No test showed it, because simulated voters waited for ever.

So `internal/lab/habits` models people, and `BenchmarkDay` in `internal/lab/simulation` plays twelve hours with them at all 150
offices of `scenarios/region.csv`, with real replicas, clients and cryptography. The habits are assumptions, measured on nobody:

- 55% of the roll comes. Traffic changes by the hour, between 0.4 and 1.6 times the mean.
- A voter keeps the page open for two minutes. One who is given a time within a minute stays for it. One who is given a
  later time leaves after 10 s, and nine times in ten comes back within 30 s of it.
- A *keeper* is anyone who kept every time they were given, or was given none. Time on the page is the sum of all visits.

Without gatherings, 65.4% were served: nobody at the 49 offices with a roll under 2,500, and 0.3% from there to 10,000.
With them (30e33e6), 95.3% were, and every keeper, with a p99 of 84 s on the page. The largest offices got slightly worse,
from 99.99% to 99.75%, since some of their voters are now sent away in the quiet hours and forget.

## Two designs

The first (e283493) kept its calendar in the leader's memory. It measured the rate by the tokens issued between gatherings,
and named a gathering for the whole office as soon as anyone had waited a minute. The second (1ff2c1c) writes each gathering
to the log, takes the rate from the forecast that the reserve already uses, and gives a busy office's time only to those who have waited.

These are twelve offices of 150 to 4,110, with 8,764 voters (`BenchmarkVillages`), one run each. With failovers the leader
is killed about every half hour. Every keeper was served in every row.

| design | served | p99 on the page | sent away twice | median from first visit to receipt |
| --- | --- | --- | --- | --- |
| first | 90.1% | 85 s | 0.35% | 37 min |
| first, with failovers | 90.3% | 53 s | 2.77% | 6 h 2 min |
| second | 89.8% | 83 s | 0 | 40 min |
| second, with failovers | 90.1% | 84 s | 0 | 36 min |

On a calm day they are alike. We had guessed that a failover would cost the first design one broken appointment. It cost hours.
The likely cause is that a new leader saw few tokens, took the day for empty and named a distant time, so that there were still few tokens for the next leader.
The first design also let one voter with an old ticket, or with a question that few others want, send a busy office's voters away.
`scheduler/testdata/gatherings.txt` has both cases.

We did not build a fixed timetable from the size of the roll. It needs no log entry, but cannot follow the turnout.

## How much company to plan for

A gathering is timed for some multiple of the smallest batch. The same twelve offices:

| multiple | p99 on the page | sent away twice | median to receipt |
| --- | --- | --- | --- |
| 1.5 | 126 s | 3.50% | 18 min |
| 2 | 94 s | 0.95% | 23 min |
| **3** | 83 s | 0 | 39 min |
| 4 | 75 s | 0 | 56 min |

Three is the least of these at which nobody came in vain. At a turnout of 25%, for which the first gatherings come too soon, it still served every keeper,
with a p99 of 108 s and 1.8% sent away twice.

## When an office counts as quiet

Each time given loses a tenth of those who leave, so a middling office should give as few as it can. One office of 35,004:

| quiet if the smallest batch takes over | served | sent away | p99 on the page | sent away twice |
| --- | --- | --- | --- | --- |
| 30 s | 94.3% | 58% | 95 s | 0 |
| 45 s | 94.2% | 56% | 94 s | 0 |
| **60 s** | 95.5% | 44% | 90 s | 0.04% |
| 90 s | 97.1% | 25% | 110 s | 1.12% |

The last two rows are from after a busy office stopped giving a time that was just past. Before that, 60 s gave 95.9%.
Ninety seconds serves more, but it nears the limit on the page, and by design it leaves voters waiting a minute before it tells them anything.
Sixty is the minute that is promised anyway, and needs no constant of its own.

## What it does not solve

- **It depends on punctuality.** When the same villagers came up to two minutes early or late, only 87% of the keepers were served, 41% were
  sent away twice, and the p99 was 140 s. A batch waits 45 s past its time. Whoever is later gets the next gathering, and after the last there is none.
  A longer wait would add itself to everybody's time on the page. So the page and the reminder call voters back a minute early; they had said a few minutes, and five.
- A tenth of a village forgets, by assumption, and nothing here wins them back.
- After last call there is no time to give. A line whose relays are down then waits until the hard stop.

## A whole day

This is twelve hours at all 150 offices of `scenarios/region.csv`, in the simulator, with real replicas, clients and cryptography.
55% of the roll comes, which is 1,008,078 voters, and traffic varies by the hour between 0.4 and 1.6 times the mean. A voter keeps the page
open for two minutes, unless given a time more than a minute away. Nine in ten then come back within 30 s of it. These habits are assumptions.

| roll | voters | served without gatherings | served | served, of those who kept their time | their time on the page, median and p99 |
| --- | --- | --- | --- | --- | --- |
| 150 to 599 | 1,848 | 0% | 90.4% | 100% | 36 s, 73 s |
| to 2,499 | 32,925 | 0% | 89.9% | 100% | 37 s, 83 s |
| to 9,999 | 169,542 | 0.3% | 90.7% | 100% | 42 s, 85 s |
| to 29,999 | 277,802 | 51.3% | 92.4% | 100% | 43 s, 90 s |
| to 59,999 | 182,811 | 94.8% | 96.9% | 100% | 32 s, 88 s |
| larger | 343,150 | 99.99% | 99.75% | 100% | 9 s, 58 s |
| all | 1,008,078 | 65.4% | 95.3% | 100% | 30 s, 84 s |

Time on the page is the sum of a voter's visits. Without gatherings its median was 36 s, and its p99 the two minutes at which voters give up.
Nobody waited more than 58 s without a batch or a time. The result depends on punctuality: at twelve small offices whose voters came up to two minutes
early or late, 87% of those who came back were served.

It is one run, at 30e33e6, of `go test ./internal/lab/simulation -run '^$' -bench Day -benchtime 1x -timeout 1h`. The times are simulated, so they do not depend on the machine.
The run takes five minutes and 13 GB on six cores. The column without gatherings is the same run with the call to `keepCalendar` removed from `Scheduler.Flush`.


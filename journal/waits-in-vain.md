# Waits in vain

## The problem

A voter waits for a batch only if one is likely, and otherwise lodges. Whoever waits and then lodges after all has waited *in vain*. In provinces of small towns those are the slowest 1%, and they put the p99 of the service at 5 to 9 s on an idle machine.

The cause is the end of a town's rush. The forecast divides its last 64 arrivals by the time since the first of them. So when the rate falls to a quarter, the forecast needs most of ten seconds to follow, and the last voters of the rush wait for all that time.

## The options

We compared them in a queue model, in which a run takes no time and nobody drops out. Each town has its real electorate, a rush of 12 s at four times its rate, and a final rush. We tuned on Matera, over 80 combinations, and had named the three other provinces before that. Each has ten seeds. For `rush.json` the model has 93.6% shuffle jointly where real runs have 91%, so it flatters that share a little.

Each cell has the percentage who shuffle jointly, and the p99 of the wait in vain in seconds. The patience is 10 s.

| Policy | Matera | Trento | Campobasso | Lecce |
| --- | --- | --- | --- | --- |
| Today's | 64.3, 5.4 | 45.4, 5.9 | 43.8, 5.5 | 69.6, 5.5 |
| Wait at most 5 s for the smallest batch | 47.9, 1.4 | 35.9, 0.0 | 36.0, 0.0 | 50.1, 1.8 |
| Begin a wait only with twice the margin | 60.8, 4.3 | 43.1, 4.4 | 41.6, 3.5 | 64.8, 3.9 |
| Go on only while the mean forecast suffices | 63.1, 4.0 | 44.3, 4.3 | 42.7, 3.5 | 68.2, 3.8 |
| **Believe no higher rate than the last 2 s show** | 62.6, 2.8 | 44.8, 2.2 | 43.2, 1.5 | 68.4, 2.1 |
| The last two together | 61.0, 2.1 | 43.3, 2.0 | 41.7, 1.4 | 65.9, 2.2 |

The rule in bold about halves the wait in vain, and costs under two points of the share. A plain bound costs 8 to 20 points. The model is in [waits-in-vain-model.patch](waits-in-vain-model.patch).

## What was built, step by step

The rule in bold alone failed eight tests of the simulation. Four [lost voters](faint-signs.md), and four no longer got their run. Those that we read have a dense crowd and a pause, which the rule took for the end of a rush. So the highest rate that is believed is now never below a quarter of that of the densest sixteen arrivals. With that, all eight pass unchanged.

These rows are of a second form of the model, in which a batch needs 36 and 32 lodge first, since some drop out. Each has twenty seeds of Matera and adds to the row above. The margin is the number of standard deviations by which a forecast must exceed the need.

| Step | Shuffle jointly | Wait in vain for over 2 s | Its p99 |
| --- | --- | --- | --- |
| 0.10.0 | 63.7% | 1.96% | 5.5 s |
| Believe no higher rate than the last 2 s show, except after a crowd | 63.1% | 1.40% | 3.7 s |
| The margin grows with the wait, from 0.5 at 4 s to 2 at 10 s | 59.4% | 1.05% | 2.2 s |
| **Once arrivals have fallen off, a wait goes on only if the mean suffices** | 59.0% | 0.82% | 1.1 s |
| The margin grows to 2.5 | 57.2% | 0.69% | 0.0 s |

The row in bold is built, but its rule applies only while over 4 s of a wait are left, which the model does not have. The last row was built too, and taken back: the town of `TestEveryoneIsCountedAfterOneVisit` that is busy at times shuffled 48% jointly, where the test demands 50%. It now has 54%.

**The model flatters.** With the third row, a real run of Matera still had 2.2% wait in vain, and a p99 of the service of 5.7 s. The model gave 1.4% for the same arrivals. The forecast lags, so it allows some waits only as the rush is ending.

## Real runs

We had named the three provinces before any tuning. Campobasso is whole. Trento has every third town and Lecce every fourth, each at the rate that Matera has for its size. They ran with seed 7 on four cores, with the disks in memory, beside a simulation at the lowest priority. Each cell is one run of 0.10.0 and one of this change, whose build also had that morning's other work on speed.

| Patience | Figure | Trento | Campobasso | Lecce |
| --- | --- | --- | --- | --- |
| 10 s | `service_s.p99` | 8.63, 5.10 s | 7.69, 3.71 s | 5.47, 1.17 s |
| | Lodged after a wait | 220, 93 | 242, 109 | 132, 24 |
| | Shuffled jointly | 38.2, 35.1% | 42.4, 39.7% | 62.7, 59.5% |
| | `leave_s.p99` | 9.90, 9.58 s | 9.53, 9.17 s | 10.2, 10.2 s |
| | `total_s` | 2.4, 3.3 s | 4.8, 11.9 s | 1.4, 1.4 s |
| 3.5 s | `service_s.p99` | 3.04, 2.30 s | 2.97, 2.25 s | 3.15, 3.01 s |
| | Shuffled jointly | 24.3, 23.5% | 35.4, 34.5% | 29.0, 28.0% |
| | `leave_s.p99` | 3.75, 3.81 s | 3.75, 3.80 s | 3.82, 3.82 s |
| | `total_s` | 2.2, 4.6 s | 5.9, 11.1 s | 1.2, 1.5 s |

The target at 10 s was half of 0.10.0's p99. Trento misses it, and Campobasso only just meets it. The p99 jumps by seconds as the slow voters pass 1%, so one seed says little. The gain in `leave_s` is all the patience's, and none of it the policy's. The totals of Trento and Campobasso came later, and Campobasso's cores were full during its last mixes. We did not trace that.

With the margin of 2.5, on an earlier build, Trento had 5.09 s and Lecce 1.20 s. That run of Campobasso overloaded its cores, and had 12.3 s.

**The held were not bounded.** In Trento, 29 voters of one town waited 5.1 s, because two of its first thirty dropped out and the next arrivals came 6 and 7 s later. Only a lower floor would shorten that. Such voters may leave, so it does not show in `leave_s`.

## The default patience

A shorter patience trades secrecy for time, so it is a decision of its own. The aim was the shortest at which `rush.json` shuffles 80% of its ballots jointly. The first model gave 83.8% for 4 s, 82.3% for 3.5 s and 79.5% for 3 s.

With 3.5 s we ran every twelfth town of `rush.json`, and every second of those with 6.5 to 20 voters a second, whose share depends most on the patience. Giving each town of the whole the share of the measured ones of its size makes **81.4%** of the ballots, or 78.7% of the voters. The same from the first slice alone makes 88.7% for 10 s. Those are estimates, and the whole has not been run. An earlier run of the whole with 3 s had 79%.

So a plan's default is 3.5 s. Scenarios and tests keep 10 s. The price is highest in small towns: Lecce's share halves.

## What is left

| Measure | Result | What binds |
| --- | --- | --- |
| Every twelfth town of `rush.json`, at 10 s | `service_s.p99` 0.99 s, against a target of 0.9 | Of the slowest 2%, 160 had a rerun, 106 were held, 46 lodged at once and 44 waited in vain. A rerun adds 0.31 s to 0.12 s until the first call and 0.36 s to save, and nearly all of that is the slowest member's round trips. [tail.md](tail.md#the-floor-of-what-is-built) puts the floor at 0.93 s |
| Eight questions that open and close 4 s apart, in four towns with 1.5% jammers | 8.4 s, against 7.9 s for 0.10.0. The target was half | Every path but a single run has a p99 of 3 to 10 s. A run covers only the questions that a floor of its members want, so a voter waits anew for the rest, and for each question that opens during her visit. To have her lodge the rest at once is the next thing to try |

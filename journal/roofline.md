# The roofline of a voter's wait

Current. [city.md](city.md) has the limits of one office's capacity.

## The model

We simulate `rush.json` at offices that are never late. Only these take time: distance, the phones' measured steps, deadlines for silent members, jams, and 65 ms from the last answer to signed receipts,
of which 40 go to the relay and back and about 15 to the log and the signatures. Each row adds to the one above. Three seeds differ by at most 0.04 s.

| | p50 | p99 |
| --- | --- | --- |
| two rounds, and the page of 0.6.0 | 1.02 s | 1.84 s |
| one round, on a connection that is open before Cast, with a final batch that waits out a lost packet | 0.43 s | 0.84 s |
| one voter in ten dials at Cast, as the command does | 0.44 s | 0.87 s |
| **a reserve for the final batch, chosen with knowledge of all later arrivals** | **0.44 s** | **1.01 s** |
| the same if a jam needed no rerun | 0.44 s | 0.93 s |
| or if the final batch waited for no lost packet | 0.44 s | 0.85 s |

Our first estimate put the reserve at 0.06 s, and the floor at 0.94 s. That took the reserve for 0.6% of voters who wait a second more. Modelled, it is 0.14 s: a reserve that is older than the patience
could have started at its last arrival, and at one arrival a second that is a second before last call.

## Where the rest goes

From the histories of one run on 16 machines, at a p99 of 1.30 s. That is the seed that we tuned on, and it flattered us: new seeds give 1.4 to 1.5 s. The one that we examined had four times as many voters in final batches that ran twice. The last column must add up to 1% for a p99 of 1.1 s.

| voters | share | median | until invited | from then to the log | over 1.1 s |
| --- | --- | --- | --- | --- | --- |
| an ordinary batch | 87.0% | 0.48 s | 0.10 s | 0.33 s | 0.01% |
| jammed once | 7.8% | 0.84 s | 0.13 s | 0.64 s | 0.14% |
| a final batch | 2.8% | 0.85 s | 0.19 s | 0.60 s | 0.22% |
| a final batch whose last voter came well before last call | 1.1% | 1.22 s | 0.58 s | 0.59 s | 0.73% |
| a batch that was late to fill, or held for the reserve | 0.8% | 0.86 s | 0.42 s | 0.33 s | 0.25% |
| two of these at once, and final batches that were run again | 0.6% | | | | 0.54% |

Of an ordinary run's 0.33 s, 0.23 s pass until the slowest member's answer is in. About 0.04 s more go to the deadline of a silent one, and the rest to the relay and the log. So faster servers would buy at most 0.04 s.
The tail is policy. A real office does not know its arrivals, so it keeps a reserve two standard deviations larger than the model's. And four final batches in five have a silent member, for whom they wait 0.27 s.
By the model, dropping that wait would gain 0.16 s. It would strand whoever loses one packet at last call. We kept it.

## The final batch

| change | what it gained |
| --- | --- |
| Start 130 ms after last call, not 320, where few are dialling. The entry still waits, and a latecomer has the batch run again | The start fell from about 0.45 s to 0.19 s |
| Start at last call itself under three arrivals a second, if no door has a voter who is still choosing | Those with an early last voter were invited after 0.58 s, not 0.63 s |
| A rerun does not wait for the silent members of the run before. Only its entry does | A jammed final batch was run again after 0.28 s, not 0.60 s |
| Run again as soon as the answers are in, if somebody is left out | Nothing that we could see: such reruns still came after 0.81 s |
| And never before they are in | That was the cause. A run that was given up halfway sent its far members to join again. Three seeds on 16 machines went from 1.44, 1.61 and 1.49 s to 1.40, 1.50 and 1.40 s |

Starting at last call everywhere would not pay. At six arrivals a second, about one office in seven has a dial that no door has seen yet, and its rerun costs more than the others gain.

## Lost packets

With `voters.late` at 0.01, a frame in a hundred comes 0.3 s and a round trip late. One member in fifty then misses its run's deadline.

| | model, p50 and p99 | measured |
| --- | --- | --- |
| they are cut, and join the next batch | 0.47 s, 2.8 to 3.2 s | 0.55 s, 4.36 s; 4,575 cut and 86 stranded |
| **runs wait for them, except at the busiest offices** | 0.78 s, 1.60 s | 0.83 s, 2.60 s; 1,246 cut and 83 stranded |

Waiting costs every voter 0.3 s, since a lost packet looks like a silent dropout. So an office waits only for some seats after a voter whom it cut has turned out to be merely late.
The table has 500 seats, on one seed. We took 2,000, which on another seed gave 2.89 s with 1,083 cut, and so showed no gain. **We are 1.6 to 1.8 times the model, and did not find why.**
Above 167 arrivals a second the next batch comes sooner than the lost packet, and it does not wait at all.

## A silent machine

A busy office has a new leader 0.45 s after its leader goes silent ([brisk.md](brisk.md)). The voter's leg is longer: 0.75 s and half a round trip to give up on a door, three round trips to dial the next, and a run.
At 200 ms that is 0.85 + 0.6 + 0.4 s, after up to 0.4 s in the run that was lost. So the farthest voters take about 2 s, unless voters keep a second connection open or doors beat more often.
Both cost a busy office packets, which are what limits it first. `silence.json` measures 1.4 to 2.0 s: few of its voters are both far away and at the silent door.

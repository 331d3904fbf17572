# A second chance for the final batch

Superseded by [reserve](reserve.md), and then by [pool](pool.md).

It reverses the choice in [last-call.md](last-call.md) never to run a final batch again.

## The problem

Whoever missed the final batch by one lost packet was stranded, with ten minutes of overtime unused. Two replays of Molise stranded 38 and 53 voters in that way, with no fault.

## The limit

To serve a voter who shows up at some time, a floor of others must still be unspent then. No reserve gets around that: it only chooses who waits. And a lost packet looks
like a silent dropout until it is sent again. So in every office whose last batch has a silent member, at least 29 voters wait for as long as we care to. In `rush.json`
final batches hold about 3% of the voters, so that wait is the 99th percentile. We had hoped to wait only on a sign of life. In one round the first sign is the answer itself.

## What we built

Nothing is spent before a run's entry. So the line holds back the entry of a lane's last run while somebody is expected, and voids the run if a voter is left with too few others.
Only a voter whose present visit began by last call can cause that. A dropout who returns later cannot: by our estimate that would rerun half of `rush.json`'s final batches.

How long to wait follows from what the office has seen.

| so far | a silent member gets | why |
| --- | --- | --- |
| at most 1 in 200 has vanished | one lost packet and 1.5 s | It is probably changing network, and the wait is seldom paid |
| more have, and some were only late | one lost packet, in the run | At 1% of frames late, a rerun of 50 would lose another as often as not |
| more have, and none was late | one lost packet, while the run goes on to the relay | Only the entry waits, so the relay's trip is hidden |

A voter has this twice, and a lane three reruns. Eight hostile voters of 40 who leave every run hold the rest for under 20 s.

## What failed on the way

- The first form both waited longer in the run and then awaited whoever it had cut. A village's first batch took 4.5 s.
- Molise still lost 6 of 128,185. Each began within 63 ms of last call, and had its first answer 0.7 to 1.0 s later, where three round trips are 0.3 to 0.6 s. The doors had not seen them when asked.
  Where hardly anyone has vanished, the entry now waits 1.2 s after last call, and not 0.32 s.
- Six voters could strand 29 of 64 by making up the reserve and leaving. A reserve that nobody else is expected to join now has a third of the floor more, so it takes 16 of them. That raises the price, and is no cure.

## What is left

Where dropouts are common, a voter whose network changes without a word, or whose device stalls at last call, is stranded and counted. Covering that would add a second to nearly every final batch.

## Several closing times

One rehearsal had a p99 of 9 s, nearly all of it before the invitation. Our first scenario, with six offices and four closings, did not show it. A sweep in the simulator did, at two voters a second.
At the first last call all lanes are wanted alike, and the tie went to a lane that closes later. It took 37 of 62 and kept 25 as its reserve, who were then too few for the lane that was closing.

`go test ./internal/lab/simulation -run '^$' -bench SeveralClosings`, with 40, 20 and 10 seeds. *Held* is the 99th percentile of the time from when a voter's first batch could have started. *Lost* is votes
not served for each 100 voters, who have up to four each.

| | 2 a second: held | lost | 4: held | lost | 8: held | lost |
| --- | --- | --- | --- | --- | --- | --- |
| before | 13.6 s | 14.9 | 3.46 s | 3.45 | 0.40 s | 0.76 |
| a final lane goes first | 8.9 s | 15.8 | 0.79 s | 3.36 | 0.40 s | 0.63 |
| **and waits for a last call that comes before its own closing time** | 8.9 s | 13.3 | 1.42 s | 2.72 | 0.61 s | 0.57 |

We took the last row, since a vote matters more than a second. What is held at two a second is the ordinary reserve. What is lost there came between two last calls, in a number below the floor.
Closing times a few seconds apart are bad for a small office, and only a later total would mend that.

After last call a batch used to start at the floor. Between one closing and the next that was most batches, and one dropout voided each. Latecomers now wait for the usual margin, until 2 s before the closing time.

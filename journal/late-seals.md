# Late seals at full size, and signs that were lost

## A total of 30.7 s

Two full-size runs of `lanvale-rush.json` passed, and both had the total after 30.7 s, which is the hard stop. The target is 3 s.
The scenario kills 90 municipal leaders 0.1 s before the close, and starts them again 5 s later.

We guessed that leaders stepped aside for slow disks. No log says so. There were three other causes.

| Cause | Seals after | State |
| --- | --- | --- |
| The links between the machines stall at the close | 4 to 9 s, everywhere | Open. We do not know why they do |
| A replica that comes back deposes the new leader | Mostly 15 to 20 s | Mended, though some second elections remain |
| One town takes something for a blackout | 30 s | Open (*lost-goodbyes-pass-for-a-blackout*) |

A third run had the first form of the mend below, and leaders that logged what they waited for. Its total took 30.8 s, so the mend alone gains nothing there.

| In the third run | Offices |
| --- | --- |
| No fault, and closed within a second. Most seals came after 3 to 8 s, so that time goes on the last mix and the seal | 1,652 of 1,710 |
| Leader killed, and closed within a second | 60 of 90 |
| Leader killed, and closed after 6 to 29 s. The slowest were making up their own trouble in the stall, or a second election | 30 of 90 |
| Held until the hard stop by lost goodbyes | 5 |
| Held until then by its voters, after its doors had been overloaded for a minute | The largest city |

### The stall

In the second run, a follower of over 600 offices that had no fault lost its leader and found it again, mostly within 3 s of the close.
In the first, links broke for want of an answer in 5 s, and the worst machine sent 1.9% of its segments again, against 0.6% in the rush.
Every office sends its last batch to its holders in that second. That is our guess at the cause, and we have not tested it.

### The second election

A starting replica gave its peers 0.5 s. If one had not answered by then, it made do with a majority, which is safe only if it deposes the leader.
A dial that loses one packet takes a second. In the second run, 48 of the 90 offices had a second election, and in 42 of them the replica had recovered into a term that nobody led.
Each new leader owes a whole way back, about 10 s here, since its predecessor's voters must find it. That is right, so we left it.

| Option | What came of it |
| --- | --- |
| Wait 5 s for any peer | Not built. An office that needs this replica would stand still for that long |
| Wait while a peer has heard the missing one in the last 2 s, which each message says anyway | Built first. It also waited for a leader that had just been killed, and failed `TestTheOnlyReplicaThatCanWinGivesNoHeadStart` |
| **A peer's answer names those whom it hears, if it has a leader.** The replica asks again while it waits | Built. A longer wait cannot make a recovery less safe |

In the simulator, a link that takes 3 s moved the office from term 1 to term 3, and now leaves it in term 1. At full size the first form took the second elections from 48 to 15, in one run. The final form has not run there.
If the missing peer loses power just then, the wait can be about 0.5 s longer than it was, by the constants.

### The hard stop

In each run exactly one town sealed with `cut-short`. In the first it had no fault, no election, and nobody who was not served. So the voters whom it missed had their ballots.
Those who are still in line lodge together just after last call, and nobody comes after them. If a few of their goodbyes are lost or late, they count as cut off, and never come back.
The simulator then gives the same seal at the same time. The third run bore that out: each of the five towns missed two to ten voters, all of whom had been sent their receipts. Most of their connections ended 0.7 to 1.1 s later, with a packet unacknowledged.

| Option | Why it was not built |
| --- | --- |
| Never miss a voter who has been sent its receipts | In a true blackout those may be the only ones connected, and punctual voters would be lost without a mark |
| Do so only if it spoke 2 s or more after last call | Voters on slow lines may still be dialling then. The promise would be weaker |
| Have a goodbye say that its voter has its answer, and repeat one that is not acknowledged | This is the mend. It changes the client, the page and the transport, and there was no time to test those |

## Punctual voters who were not served

In a full-size run of `lanvale-cut.json`, 183 punctual voters of seven offices had no national ballot, under seals that called nobody uncounted.
All of them ran on three machines that had collapsed, where the slowest 1% of the voters' steps lagged by 1.9 to 4.2 s. The slowest line that is promised service has a round trip of 1.5 s.
The seals list 176 as not served, so those enter `could_change`. The other seven are in no count. No voter of a sound machine was among them, so we changed nothing.

## A restart forgot who was connected

In village seed 6096 the voters' packets stopped, and the office lost power 2.5 s later, before it could notice. A leader names its voters to its followers, but only in memory.
The office made up its own two seconds, and closed on four voters who were still on their way back.

| Option | What came of it |
| --- | --- |
| Write the names beside the time at which the door last served | Not built. That file is not synced, so a power cut loses it |
| Sync them, or log them | Not built. It costs each replica a sync a second, in the busiest minute |
| After any restart, doubt until a voter gets through | Not built. An idle town would wait 100 s, and put the result in doubt |
| **Take the names from the log:** those who are held, and the waiters since whom nobody has been served | Built. It costs no entry and no sync |

At first half of those had to come back, as after a failover. That failed `TestALineThatLeavesDuringARestartShowsNoOutage`, in which eight of ten give up, so one is now enough.
Waiters who had already left then made an office close 15 s late (seed 500), so the log now has a byte for each that tells them apart.
If all have left for good, and few others come, the office waits 100 s and says `cut-short`. Voters who had waited under a second or so are in no log, so an office with only those still sees nothing.

## A failover forgot a doubt

A leader who came after a doubt had outlasted its 100 s knew nothing of it. The pulse now names those lanes.
The test found a second case. A leader who came 50 s after last call dated the doubt from 30 s before its election, and so took it for one that began after the hearing. A doubt that still stands at a hearing now counts as being as old as that last call.

## `cut-short` enters `could_change`

For a true blackout of under twenty voters, a result could say that those left out could not have changed the outcome. Release 0.8.0 had not claimed that.

| Option | What came of it |
| --- | --- |
| Always say that it could have | Not built. Two voters of a hamlet could put any national result in doubt, and deprive a partly withdrawn one of its outcome |
| Add up those offices' non-voters in the seals | Not built. It is exact, but changes the seal |
| **Take the offices to be the largest in the area** | Built. It is an upper bound that needs only the manifest |

So `could_change` is false only if all the non-voters of those offices could not have turned it. Even then the words of a result do not say so.
The cost is that a hamlet's mark weighs as much as the largest city's roll in a national result.

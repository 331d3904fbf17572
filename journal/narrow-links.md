# Links that are short of packets, and the leader's share of them

It goes on from [full-links](full-links.md) and [brake](brake.md).

## The problem

Where packets limit an office, it serves about half of its capacity in a surge, and does not catch up after a failover. Only scripts outside the product could show that, and a rehearsal's report could hide it: one run said "100% voted" while 1,191 receipts of failed offices were in no total.

## Measuring it

| Way to limit packets | Outcome |
| --- | --- |
| Count writes in the rehearsal's wrapper around each socket | Not built. It needs no privileges, but it sees no handshake, acknowledgement or repeated dial, and those are what fills a link |
| A namespace for each replica, behind a router | Not built. It needs addresses, routes and a clean-up |
| **One namespace for the whole rehearsal, with a limit for each replica on its loopback** | A replica's link is its port, and the address from which it dials. The namespace ends with the rehearsal, and a user other than root can make one |

The scenarios are `scenarios/narrow-*.json`. Each replica of a city has 8,000 packets a second. At 220 voters a second the leader's link carried 36 packets for each, the close included, and dropped 3%. That was at 1716f3a3, before offices had six keepers. We call the capacity 240, which the office has reached for 15 s at a time.
All runs below shared four cores of a busy machine with their voters, and each figure is of one run.

**A wrong guess.** The report at first left out of the total every office that "could not count". That phrase is about the voters who were kept out, and such an office's ballots do count.

## Two plain causes

Every voter's answer and ballots cross the leader's link. A voter at the leader's own door adds her handshakes and frames, so the leader should have half as many voters as each follower.

1. **Voters take replica 0 for the leader**, and the lead never returns there. After a failover the new leader got 40% of them, for good.
2. **Overload herded voters to the leader.** When its link loses packets, the followers' voters stay longest, since all their frames share one lossy connection. So the followers' gates shut first, and up to 85% of the joins came by the leader's door.

A voter cannot know who leads before she has shaken hands, and that is nearly half of her packets. So it is the leader that keeps to its share.

| Option for the first cause | Outcome |
| --- | --- |
| Voters spread evenly | Not built. By our count the leader's link then takes a fifth more at all times, in place of a third more after a failover |
| The lead returns to replica 0 | Not built. That is a second failover, just when the office is catching up |
| A voter who is briefed by the leader dials again | Not built. The handshake is spent by then, and the page has no room for more code |
| **A busy leader other than replica 0 closes every second browser's connection at its ClientHello** | That costs about seven packets, and the voter dials the next door at once. While replica 0 leads, nothing changes |

It passes on a third while a replica is down, and none in the last 15 s before a closing time, since the close does not allow for the further dial. Our own programs are never passed on, because a reader's ClientHello is the same as a voter's.
We first stopped 15 s before last call, which would have given up the gain at the very peak.

For the second cause, a leader whose gate has found the network full takes only half as many voters in hand as the busiest other door has, and 16 in any case.

## What each gains

The first cause by itself, at 200 voters a second with no limit. The figures are packets for each voter:

| | The leader's link | The busier follower's | Dials |
| --- | --- | --- | --- |
| No failover | 38.6 | 29.8 | 1.06 |
| After one, before this change | 46.9 | 30.4 | 1.13 |
| **After one, now** | **40.0** | 36.5 | 1.29 |

So a failover leaves 97% of the capacity, where it left 82%. The price is a further dial for a fifth of the voters. Most of them go to the follower that is not replica 0.

Both together, with the limit. Rates are voters served a second while there was a backlog, and in its worst ten seconds:

| Scenario | Before | Now | Dials for a served voter | p99 of the wait |
| --- | --- | --- | --- | --- |
| `failover` | 127; 100 | 149; 102 | 3.5, and 3.5 | 45 s, and 42 s |
| `surge-3` | 97; 30 | 114; 17 | 13.0, and 7.4 | 91 s, and 84 s |
| `surge-10` | 134; 39 | Not run | 9.1 | 97 s |

In `surge-3`, 1,518 voters met the hard stop before, and 152 now. "Now" is the build that stopped passing on before last call.

**That does not cure the jam.** With 220 voters a second after a failover, the p99 was 17 s before, and 9 and 20 s in two runs now. Once the gate drops dials they come again, and the herd turns to whichever follower's gate is open. Voters must [wait where they cost the office nothing](waiting-room.md).

With added doors the leader's share should be less than half of a follower's, so there the correction is only partial.

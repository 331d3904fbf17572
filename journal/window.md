# A window that noise cannot shut

It goes on from [gate](gate.md) and [full-links](full-links.md), and replaces their window.

## The problem

Queues and losses cut the window, and it grew back slowly. Where they had another cause, an office with room [dropped most dials](gate.md#noise-that-comes-and-goes-shuts-the-gate) for minutes.

We traced real replicas, and found that the symptoms say little either way.

- A link of 20 Mbit/s that was truly full raised an alarm only every few seconds, just as noise does. One of 40 Mbit/s raised none until 1,400 voters were in hand at one door.
- When the voters' own machine was short of processors, up to all new connections counted as having lost a packet. That may be what shut the city's gate on the cluster.
- In a collapse hundreds of voters left each second, none with a receipt. The old window counted them as done.

What does differ is how long voters stay. Between bursts of noise they were served in 0.6 s. On a full link their stay grew with the window.

## The rule

Each voter who leaves says what the window should have been: the load that she met, times 2.5 s over her stay, and between half and four times that load. One who gives up says half. The window is the mean of those.
So it has room for as many as are served in 2.5 s, and can grow several times over within one stay. An alarm only puts it in force, and only once over 256 voters, and twice its size, are in hand.

Stays can be long at any load: relays are far, batches fill slowly, or runs wait for members on bad lines. Three things allow for that.

| | Without it |
| --- | --- |
| Twice the usual stay is allowed. That is learnt only while no window is in force | An office with far relays would always count as piled up |
| The window keeps room for as many as were lately served within the allowed stay | In the model, stays that became 6 s cost 73% of the dials in the next 30 s. Now they cost under 40% |
| A window that serves fewer than that, or leaves stays long, is doubled on trial, as is any after a minute | Long stays would never come to be allowed |

## What was measured

The runs are in network namespaces on four cores of a busy machine, with a token bucket on each replica's link, and a roll of 50,000 in a build that counts that as large.
Figures are voters served a second, from the start of the surge, for 30 to 40 s. Each is of one run, and such runs differ by about a tenth. The middle column is of the builds on the way to the final one.

| | Offered | Before | On the way | Final | No window |
| --- | --- | --- | --- | --- | --- |
| Others nearly fill the leader's link in random bursts, for a third of the time | 250 | 195 | 253 | | 254 |
| The same, with milder bursts from another seed | 250 | 251 | | 251 | |
| 20 Mbit/s | 320 | 100 | 94, 98 | 93 | 3 |
| The same behind a queue of 60 packets | 320 | 73 | 95 | | |
| 40 Mbit/s | 450 | 210 | 206, 203 | 196 | |
| 5,000 packets a second | 400 | 86 | 89, 93 | 79 | |
| 20 Mbit/s, filled slowly, over 100 s | 160 | 91 | 74 | 81, 86 | |

**So a link that is truly full serves about 8% fewer than before.** The window comes into force a few seconds later, and trials cost something. Without any window the office collapses, so that design lost.

With 900 of 1,660 voters on lossy lines, a small office served 1,622 before, and a voter on a perfect line waited up to 38 s. With no window that was 1,658 and 10 s. Now two seeds gave 1,659 and 5 s, and 1,660 and 7 s, with [the end of beats](tail.md#frames-that-are-stuck) as well.
In the second a window still came into force, and one door dropped some dials for 18 s, since runs took 3 s for their slow members. Those voters went to the other doors.

## What failed

| Tried | Result |
| --- | --- |
| A window of 6 s of service, so that noise could hardly matter | 69 at 20 Mbit/s. Runs were voided |
| A leader that does not give way to its followers | 80 against 93 at 5,000 packets, so it still does |
| In force as soon as the load passes the size, with the usual stay learnt over 20 s (f3cb4e58) | On the lossy lines 1,654 were served, and the wait was up to 15 s |
| A trial that fails only if stays grow | When nearly nobody is served the stays do not show, so a failing trial was doubled twice more. That is the 74 above |
| Comparing with the most who were served, well or not | The end of the first pile-up set a record, and so began a trial for nothing |

Two designs were not built. Doors that each learn a longer stay at their least window would push each other up without end, so a failed trial always goes back to 2.5 s.
And TCP's own estimate of a link's rate would need no trials, but replicas on one fast network can share a thin line to their voters.

## In the earlier model

The model of the gate's tests was eased along with this change: it had wasted work at the first lost packet, and now does from a stay of 3 s. A later check ran both models at three times capacity, for 30 s.
These are shares of the capacity. The flood is that of *dials-fill-the-links*, whose mark had hidden the fall.

| | Earlier model, a link that queues | The same, one that only drops | A flood of dials | Other tests of the model |
| --- | --- | --- | --- | --- |
| The window before | 94% | 90% | 54%, in the earlier model | Noise shuts it |
| **This window** | 38% | 27% | 11%, and 4% in the earlier model | Pass |
| In force at 1.5 times its size | 59% | 38% | 29% | Pass |
| In force at its size | 61% | 40% | 49% | Three fail |
| The same, with stays of 1.3 s | Over 80% | Over 80% | 57% | Seven fail |

The model's voters never give up, so its first pile-up drains far more slowly than a real one. Real links lost 8%, and the one with a short queue gained.
A factor of 1.5 is the next thing to try. It was not taken, since it has run on no real link, and an earlier limit had cost voters on lossy lines.

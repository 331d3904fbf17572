# A brake beside the window

It goes on from [window](window.md), whose rule stays.

## The problem

The window goes by the stays of those who leave. That has two faults where a full link loses packets.

- It learns of a pile-up seconds late. On the model of 0.8.0, where each loss wastes work, it served 27 to 38% of capacity.
- A few quick voters speak for a wide window. In [a real collapse](bugs/gate-outlasts-a-failover.md) one door kept 2,000 in hand, at a mean stay of 1.2 s, while its whole office served 150 a second.

The window of 0.8.0 was cut by losses, and noise shut it for minutes. So the task was a cut that noise cannot hold.

## The rule

If the office's busiest link loses more packets than usual while over 256 voters are in hand, the brake leaves the part of the load whose packets got through. It eases with each verdict without loss, ever faster, and then lets go.

| Guard | Without it, in the model |
| --- | --- |
| If two cuts leave the losses as they were, it lets go and takes them for given | Not run: a steady loss would cut it to its floor |
| It eases slowly only if half again as many come as were lately served well. Otherwise its first 2 s drop no dial | Bursts of noise cost 1 to 7 of 280 dials a second, and 40% if they all but stop the office |
| It learns the mean loss of calm verdicts, and allows for chance | A verdict has about 100 packets, so a steady 8% seems to follow each cut. A rush lost up to 34% |
| It takes nothing for given while there is such a crowd and stays are half again as long as they were | It lets go in a collapse, since TCP holds a full link's losses near 8% at any high load |

A stay in the window is 2 s again, as before it was rebuilt. The leader's part went from 0.6 to 0.65 and the deepest cut from 0.5 to 0.55, which the tests of long stays and bad lines then need.
The pace lets at least half as many pass as leave the lobby.

## In the model

These are shares of capacity, at three times that for 30 s.

| | A link that queues | One that only drops | A flood of dials, which leaves 57% |
| --- | --- | --- | --- |
| 0.8.0 | Over 80% | Over 80% | 52% |
| 0.9.0 | 38% | 27% | 4% |
| Now | 97% | 97% | 53% |

The constants were chosen against this model, so these figures flatter them. Over five minutes the flood leaves 49%.

## On real processes

Each figure is of one run, on four cores of a busy machine. [The failover](bugs/gate-outlasts-a-failover.md) has its own entry.

| | Before | After |
| --- | --- | --- |
| 450 a second into 45 Mbit/s that drops the rest: served a second, from 20 to 80 s | 137 | 152, without the last guard |
| The same behind a shaper with a short queue, side by side | 136 | 137 |
| `checks/recovery`, on a third of its cores | 100% | 100% |
| `checks/overload`, likewise | 99.9% | 93, 86 and 97% |
| The same at half its load, side by side on those cores | 49% | 50% |

Other work on the cores decided much of `checks/overload`: with stays of 2.5 s a further run served 75%. In the run that we traced the brake was never on. A loss from the shorter stay is neither shown nor ruled out.

## What failed

| Tried | Result |
| --- | --- |
| Never cutting below a load that was lately carried | A link that lost half its capacity served 15% of the rest |
| Letting go at once when the losses end | The lobby rushed in, and the flood left 5% |
| Taking losses that rise after a cut for another's | The same |
| Learning nothing from calm verdicts | It did well in a real collapse, but braked before the fault, and then kept two doors near 50 |
| All but the last guard | A real office served 120 to 180 of 200 a second after its failover, and never caught up |

## The cost

If a link begins to lose packets by chance just as the load triples, the model's office serves up to a tenth fewer in that minute. The window alone served all.
A loss that the sender's own machine causes, as its traffic shaper does, is not counted by TCP. The brake does not see it, and the window works as before.

## Three tests of the window

Three tests that 0.9.0 ran on a lossy link use one that shows no loss. They read the window's size and its trials, and on a lossy link the brake acts first, so that there is no window to read.
There a voter stays for 1.2 s, at 99.8% of the capacity. To ask for at least 1.8 s would only ask for a longer wait.
`TestOnALinkThatLosesPacketsVotersWaitNoLongerAndNoFewerAreServed` holds that link to the upper bounds. In place of the lower bound it asks for 97% of the capacity, and in place of a trial that a link which has doubled is used.
It does not ask that the leader has fewer in hand than a follower: the brake treats them alike.

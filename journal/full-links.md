# What gives way on a full link

It goes on from [refills](refills.md), [single dials](single-dials.md) and [slow machines](slow-machines.md).

## The problem

With quieter voters and paced refills, the power cut on one host no longer lost votes. But a town that had lost its majority served again only 24 to 32 s after the power's return, and on twelve machines the build still collapsed as 0.11.0 did. We also did not know which of the reactions to a queue help.

## How we measured

Twenty towns on ten pretended machines take 240 voters a second. A machine's link carries 9,000 packets a second unless a row says otherwise, and two machines are half as large. Without a fault the busiest links are full at about 7,500. [shortage.py](scripts/shortage.py) plays such a run.

**Each figure is of one run.** The p99 is of the wait in towns that kept a majority. It is about 11 s without a fault, most of it for company. These towns fill a batch only every 8 s, so their worst ten seconds say little, and we leave those out.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| [Refills begin small](bugs/refills-begin-in-a-burst.md), and [doors go by a rate](bugs/doors-let-in-more-as-more-wait.md). They were only run together | From the power's return until three towns have a leader; until they serve | 15 to 22 s; 24 to 32 s | 6 to 7 s; 10 s |
| | The queue on the returned links | 0.7 to 1.0 s | 0.1 to 0.4 s |
| | The last close, after the closing time | 60 s | 34 s |
| The same | Twelve machines, of which one is dark and two are limited | p99 195 s, with 17% stolen | 73 s with 9% stolen, and 150 s with 19% |
| [Spare keepers are paced](bugs/lagging-keepers-multiply-the-log.md) | Copies that leave a leader behind a queue, in the simulator | 17.5 | At most 12 |
| | Twelve machines: the city's service during the cut. This build had no slack | 12 to 25%, with 19% stolen | 55 to 100% with 11% stolen, and 9 to 40% with 23% |
| [A calm before leading](bugs/lead-bounces-between-full-machines.md), with the row above | One machine is dark, at 7,500 | 45 handovers; p99 57 s | 11; 28 s |
| | **Worse:** two machines have 40% of their packets for 30 s | 28; 22 s | 10; 38 s |

On twelve machines the hosts decide more than these changes do, so those rows are weak evidence.

## With all changes

These builds also had other work, on heartbeats and on the close.

| Case | Result |
| --- | --- |
| The power cut of 45 s | All 16,872 were served. The three towns had a leader after 5 to 6 s, and served after 9, 11 and **16 s**. The last closed at its hard stop |
| The same with only the first two changes, on an idle host: two seeds at 9,000, and two at 7,500 | All were served, and every receipt was in the total. That came 39 s after the closing time once, and otherwise 2 s after the hard stop |
| A cut of 90 s | All 30,229 were served, and the two towns were back after 8 and 10 s. The p99 was 11 s |
| Two machines at 40% for 30 s | p99 20 s, with 18 handovers |
| One is dark, at 7,500 | p99 33 s, with 20 handovers |
| All links at 55% for 30 s | **Service fell to 1% for ten seconds.** It was back at the rate of arrivals within 15 s of the shortage's end, but the p99 was 94 s. One town had not closed 5 s after its hard stop |

## The reactions, on and off

| Reaction | Case | On | Off | Verdict |
| --- | --- | --- | --- | --- |
| Dropping dials behind a queue | The power cut | Nobody unserved | 1,251 unserved, and no total until the links were widened | Kept |
| The window and the brake | Twelve machines: the worst ten seconds | 35 to 49% | 12%, and it never recovered | Kept |
| The handover | Twelve machines | All were served | Over 6,600 met the hard stop | Kept |

On one host the handover helps where a few machines are short, and hurts where all are. These runs had no calm before leading.

| Case | p99 with it | Without it | Handovers |
| --- | --- | --- | --- |
| Two machines at 40% for 30 s | **22 s** | 58 s | 28 |
| Two at 25% | **47 s** | 65 s | 21 |
| One at 15% | **15 s** | 48 s | 6 |
| Three at 45% for 60 s | **66 s** | 78 s | 42 |
| Two whole machines are dark | 14 s | 14 s | 5 |
| One is dark, at 7,500 | 57 s | **26 s** | 45 |
| The two small ones are dark, at 7,500 | 54 s | **36 s** | 37 |
| The same at 6,500, not run to its end | 97 s | **65 s** | 46 |

So no mechanism could go. What went is the keeper's own excuse for a queue. Any piece for a copy that a leader kept had blocked its handover for 5 s, and a keeper of a city always has one.

## What lost

**Taking lost packets for a queue** ([the patch](full-links-losses.patch)). A link that drops without queueing shows nothing to a sounding, so the patch reads the kernel's count of repeats. We built it because we misread the twelve machines, whose queues were in their tunnels. With queues of only 30 ms and two machines dark, the p99 was 52 s with it and 53 s without. The median rose from 7.9 to 11.4 s, and the handovers from 1 to 39. Only broken links fell, from 71 to 15.

**A bare quorum.** The first rule for spares kept only eight keepers up to date. On twelve machines one of a town's eight was slow, the spares were a minute behind, and the town saved nothing for 50 s. Now enough are kept up to date for any one more to fail.

**Keeping a voter's long pause after she has reached the leader** was only reasoned through. It would quiet a crowd that a stalling leader takes and loses every few seconds. But an office makes up for a long pause only after trouble that it knows to have been long, so she could miss the close.

## What stays open

- **Past its capacity the system serves far less than it could.** At 5,500 packets, about 70% of what the load needs, it served 25 to 45% of those who came, and no more once nobody new came. Five of twenty towns had closed 5 s after the hard stop. Dials took a fifth of all links: with a last call of 8 s, a newcomer at shut doors sends some 25 first packets. Servers' packets took over half, since a trickle of voters makes small entries. By our estimate a fifth of their short ones were soundings.
- **The power's return still halves the service on twelve machines.** Refills grow until a queue shows, and a machine that was nearly full then drops dials for long. The next thing to try is a rate in place of a window, which grows more slowly than a sounding reports, and only while the office is busy.
- Spares that have fallen behind are refilled one by one from the leader, where their own peers would be nearer.
- A refill that the office needs is not paced. It now lifts the budget of that keeper alone.
- A city's window takes slow keepers for its own overload, and drops nearly all dials (*long-stays-shut-the-gate*).

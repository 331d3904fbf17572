# From the close to the total

## The problem

Three runs of `rush.json` on 32 busy cores had their totals after 31, 31 and 4.5 s. The target is 1.5 s in every run, and the floor is 0.4 s. **That target is missed.** This entry says what holds a total, and what was done about each cause.

All runs here had four cores of a machine whose other cores were busy. They are slices of `rush.json`, with its links and, unless stated, its voters. `rush.json` itself was not run, and the seals of its late runs had not been kept.

## The 31 s

We expected [lost goodbyes](late-seals.md). So a trial build logged every missing voter, every interruption with its source, and what each late close waited for.

| Slice | Cores busy, at the peak | Interruptions near last call | `total_s` |
| --- | --- | --- | --- |
| 28 towns, two seeds | 95%, 88% | None, and no voter was missed | 3.1, 2.9 |
| The city of 250,000 and 19 towns, at 0.95 of their rates | 97% | None | 2.3 |
| The same at 1.15 of their rates, and for twice as long | 99% | At the city alone: `full` and `down`, from 28 s to 3 s before last call | **30.2** |

Three more runs are left out, since they did not measure what they were meant to. Two shared their cores by mistake, kept many voters out, and took 33 s. In the third a sync of the shared disk took 2 s, and the total 68 s.

**In the run of 30.2 s the interruption was true.** The city was short of processors, so its gate dropped dials. A device that has failed for so long pauses for up to 30 s, and a large office must wait that out. That comes to its hard stop, and the embargo held all other counts meanwhile. The wait was needed at least in part: one voter had come 24 s before last call, and got in 13 s after it, which is 5 s after the closing time.

The two late runs of `rush.json` had a p99 of 5 and 6 s, and the third had 1.5 s. So we take this to be their cause too, but one run of a slice does not prove it. It is not the only way: [0.10.0](close-by-gaps.md#the-closing-rush-with-the-new-close) was late twice with a p99 under a second.

| Option | Why it was not built |
| --- | --- |
| End the wait once all who were dropped have been served | A door reads nothing of a dial that it drops, so it cannot know them |
| Wait in proportion to the trouble | It already does. The bound is the client's own pause |
| Have clients pause less near last call | They would keep a full office down when that costs most |

What is left is to keep the city from being full.

## A stall behind shut doors

The busiest second of the evening begins at the closing time, when all towns mix. Some are still open then, for a voter who has just come back. If one of those stood still for half a second, that counted as its own trouble after last call. Its doors opened again for 24 s, or longer at a large office.

We found this by reading, and no slice showed it. In [the run at full size](where-the-time-goes.md), 484 towns with an interruption closed over 10 s late. In 7 of them all interruptions began after the closing time, with no election near it. One such town is enough to hold every total.

An office whose doors have shut lets no stranger in, so going down then keeps no stranger out. The rule now skips such an interruption, and the seal still lists it. The leader gives the old wait to each voter whom it has served or awaited since the doors shut, and closes once those have their ballots. In the simulator, a stall of a second now puts the close 2 s after the closing time, where it was 25 s.

Three cases wait as before. A new leader does not know whom the last one awaited. A full door may have held a voter since before the doors shut. And a stall of 1.5 s or more is dated from 1.5 s earlier, so it mostly counts.

The first form skipped each such `down` by itself. The random test of the rule then found a list whose wait got shorter, when an added interruption moved the beginning of one ahead of a cut. So the rule now skips everything from the first that begins behind shut doors.

## The work of a close

The profile is flat. System calls are 26% of it, checks of signatures 12%, recorders' checks of batches 7%, and the collector and handshakes 4% each. So what counts is the number of entries, and twelve of a lane's sixteen were its six recorders'.

These runs have 19 towns, which is as many for a core as in `rush.json`. Nobody drops out or jams, and the data is in memory, because the shared disk once took 2 s for a sync. Each cell has seeds 301 and 302, run in turn. The counts are for one town, from just before the close until just after the total.

| Build | `total_s` | Entries | Syncs | MB sent | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| Before, at 9353c82b | 1.72, 1.54 | | | | |
| Followers offer their signature of the last batch | 1.34, 1.33 | 15.5, 16.2 | 190, 192 | 3.0, 3.1 | 227, 243 |
| Then: four of six recorders are asked first | 1.28, 1.13 | 11.7, 12.2 | 159, 157 | 2.4, 2.5 | 232, 218 |
| All of c9126569, with others' changes | 1.28, 1.25 | 11.7, 12.2 | 158, 161 | 2.4, 2.5 | 227, 229 |

On two earlier seeds the shortlist of four took the total from 1.46 and 1.48 s to 1.09 and 1.16 s. **No gain in CPU or messages is established by these runs.** From the third row on, the span also caught questions that the rehearsal asks after the total. Without those and the other calls for a sign of life, the messages of one pair fell from about 640 to 515. The last row also opens a town's links to all its parent's replicas before the close, which was not measured alone.

A town turns to its two spares only once two recorders have answered, and the others have had as long again. A fixed pause would not do: with 50 towns on the four cores the records took about a second, and the mixer's first pause is half of that. In that run a lane still got only 4.1 records of its batch and 4.5 of its closing, and the total took 3.2 s. The price is 250 ms when one of the four fails, where it used to cost nothing.

Recorders used to offer each batch to all others, from every replica, which is 90 messages. Now their leaders offer it to the holders. That left two keepers ignorant of a batch, which [the check](#the-check) has mended.

| What failed | Result |
| --- | --- |
| A recorder holds new records back until its last are applied, and then logs them together: [records-in-convoy.patch](records-in-convoy.patch), with `GAP=1` | 1.31 s against 1.16 s, in one run. A recorder serves only six towns, and their records come too far apart |
| The same with a rest after each group, `GAP=200` | 1.41 s |

## What still binds

**The city serves its last voters.** Dropouts come back until the closing time, and whoever arrives while the city serves another is served too. In the run of 2.3 s, one who had come back 0.2 s before the closing time got through the busy machine 1.25 s after it. The city closed at 1.84 s, and the total followed in 0.5 s. Nine towns in ten had closed within 0.12 s.

With all of this entry's changes, two more seeds of that slice had their totals after 1.42 and 2.65 s. The last town closed at 0.73 and 2.18 s.

To refuse those who join after the closing time would bring the city's close to about 0.6 s, by the times of the run of 2.3 s. It would cost six punctual voters their ballots, who are served today. A lost vote is worse than a late total, so we left it.

**At full size, packets.** The links were already losing them before the close, and the last mix took 3.5 s at the median. Once the embargo was over, nine provinces in ten had their totals in 0.6 s.

Not built, and each worth 20 to 40 ms by the distances: showing a batch without asking first who is there, asking for the share along with the record, and sealing while the opening is being logged.

## The check

A model that had not written these changes read them, and aimed tests at them.

| Find | Test | Now |
| --- | --- | --- |
| With a short last call, the doors can still expect a slow voter after the closing time, as when a server has a new key. A stall of 3 s then was skipped, and she lost her vote. The rule gave no mark for it | `TestAStallCountsWhileTheDoorsStillExpectASlowVoter` | Trouble is skipped only once the doors have said that nobody is on the way |
| Those who went with a voter who has just come back are awaited for longer than their own time. A stall in that wait was not made up to them. By reading, the same held for the other votes of a page | The last script of `line/testdata/returns.txt` | Both get the way back |
| A spare recorder never learnt of a batch. Nor did a holder whose replica of the leaders' number was dead. So `recover` had fewer records to compare with than before | `TestEveryRecorderLearnsOfEveryBatch` | After 15 s every replica offers the batch to all recorders. It used to be 3 s, which the totals of a large federation outlast. A batch thus costs six entries again, two of them late |

The two recounts gave the same times for 100,000 random lists, and a leader's own times were never earlier than an auditor's. Both accept a close after a stall behind shut doors, and refuse four that come too early beside one. An auditor cannot see whom a leader awaited, or that it was new, so it now accepts any close after such a stall. On real processes, two towns that were paused for 1.2 s just after the closing time waited for their dropouts, and both recounts passed.

We found nothing by reading in the shortlist itself, in the followers' offers, in `line/goodbyes.go`, or in the oracle's `passesForAStraggler`. No `recover` was run.

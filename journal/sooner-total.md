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

## Later than in 0.10.0

Shortly before the release, `rush.json` had its total after 3.4 and 3.6 s, where 0.10.0 had 2.5 and 2.8 s. `campobasso.json` had 11.9 s against 4.8 s. **We found causes and removed one. No gain in time is established, and the loss in `rush.json` was not reproduced.**

All runs had four cores of a busy machine. Its speed changed by a quarter between runs, which is more than any effect that we looked for. So each time stands beside the servers' CPU for a voter, and the counts say more. Most builds of 0.11.0 logged every dial and every question to a holder, which 0.10.0 did not. `silence.json` was not run.

### The city waits for phones

The slice has the city of 250,000 at three quarters of its rate, and 18 towns, for 30 s. The links, devices and dropouts are those of `rush.json`. Seed 403 ran on a disk and without IFMA, as the whole scenario had.

| Seed | The city's close | `total_s` | In 0.10.0 |
| --- | --- | --- | --- |
| 401 | 0.47 s | 1.50 s | not run |
| 402 | 1.73 s | 2.22 s | 2.41 s |
| 403 | 1.96 s | 2.51 s | 2.74 s |

With seed 402 the city's last voter came back 0.33 s before the closing time. Her phone took 1.3 s to join, and she had her first receipt 0.7 s after she was asked to lodge. She got in because the city was still serving others like her. With seed 403 the last receipt came at 2.1 s in both releases.

So **the floor is the last dropout's phone and 0.37 s**, which is 2.1 and 2.3 s for those seeds. The total is within 0.2 s of that, and sooner than in 0.10.0. The target of 1.5 s cannot be met in every run while those voters are served.

The other floor is the towns' work. A last batch and its count cost all servers 0.2 s of CPU, or 0.3 s without IFMA. For the 190 lanes of `rush.json` on 32 cores that makes 1.2 to 1.8 s. In one pair of profiles of 48 villages, the 2.5 s after the close had 9.3 s of CPU, against 7.5 s in 0.10.0. The mixes and the checks of batches cost the same. Keepers' checks of notes, system calls and handshakes had grown.
By our reading that is the price of four keepers and four recorders of six. It does not explain a last mix that ends after 3.2 s. The whole scenario also has eight times the slice's syncs on one disk, which we could not try.

### The dials

Nearly all dials at a close are for the keepers' connections for bulk. A piece of over 32 KiB takes such a connection, and a transcript is the first so large that a village ever logs. The dial costs three round trips. In the traces the quorum then often counted as late, and the entry went to all keepers, with more dials.

A leader now dials its quickest quorum 2 to 4.5 s before the close. `TestALeaderDialsNoKeeperAtTheClose` guards that. These runs have 40 villages in six provinces, on a disk and without IFMA. Each cell has seeds 421 and 422.

| Build | Dials for bulk at the close | Batches shown, of 160 needed | `total_s` | CPU for a voter, ms |
| --- | --- | --- | --- | --- |
| 0.10.0, the first seed only | | | 2.62 | 21.1 |
| Before, at c3be3975 | 490, 493 | 298, 312 | 2.94, 3.20 | 18.7, 19.0 |
| **Dialling ahead, alone** | 349, 322 | 298, 226 | 2.85, 2.03 | 19.8, 15.8 |
| [Fewer repeats](#what-was-not-kept), alone | 424, 470 | 162, 162 | 3.27, 2.83 | 20.0, 18.9 |
| Both | 381, 361 | 164, 163 | 3.41, 3.23 | 19.5, 19.5 |

So about a third of the dials have gone from the close. The run of 2.03 s had a faster machine. By our reading the other dials are to keepers outside the quorum, which get an entry when a loaded quorum is late, and between a keeper's followers.

### Campobasso

By these few runs it is a regression of a tenth to a fifth at equal speed of the machine, and the speed by itself moves the total by seconds. Its 261 processes overload four cores at the close, in both releases. All runs had seed 7, a patience of 10 s and the data in memory.

| Build | `total_s`, with the CPU for a voter in ms |
| --- | --- |
| 0.10.0 | 5.45 (16.6), 7.65 (20.9) |
| Before, at 55083825 | 7.11 (18.2), and 29.2 (23.0) beside a compiler. In that run one town lost its leader at the close, and nine in ten had mixed after 9.5 s |
| Dialling ahead, fewer repeats and the remembered window | 9.85 (21.4), 8.52 (20.4), 7.67 (20.1) |
| The same, with towns as the added keepers | 7.97 (20.0) |
| The same, with the patience of a quorum in place of that | 8.31 (19.4), 8.32 (19.3) |

The traces show this chain.

1. `freeze` avoids a third keeper under one parent. With a single province, the towns that we traced therefore have three towns, the province, the region and the top office as their keepers and recorders. Any four of those include an office above. In 0.10.0 two neighbours were enough.
2. Those nine replicas serve 84 towns, and on a full machine they got about 7% of a core each. They fall seconds behind, and batches wait for their records.
3. The towns repeat themselves. They showed 2,431 batches where 212 were needed, and their followers joined in after 2 s.
4. The towns leave the late keepers out, and then take them back. In one run those lists were 472 of 1,423 entries, and a list goes to all eighteen keepers. Keepers' messages were about half of all.

Some 580 stranded voters also dial again in those seconds, for about a tenth of the CPU. With a machine for each office above, the second step should not happen. We have not run that.

### What was not kept

| Trial | Result |
| --- | --- |
| [Fewer repeats](fewer-repeats.patch), first part: a recorder gets a second copy of a batch only if the first is lost, or after 3 s | With busy recorders in the simulator, 4 copies in place of 16. But with two recorders dead and a replica that falls silent, the count takes 3.8 s in place of 0.8 s |
| Its second part: a leader whose questions are answered tells its followers to go on waiting | The followers' 38 questions and two further mixes go. But if the leader gets only short messages through, the count takes 12.1 s in place of 2.1 s |
| Both | In Campobasso 400 batches were shown in place of 2,431, and the polls halved. **No total came sooner,** and failovers may not get slower. It may still pay at full size, where packets bind |
| [A city remembers its window](window-remembered.patch) for a minute, and mixes its three last batches together | With seed 403, and the changes above, the last of all totals came at 2.60 s against 2.62 s. The top total came 0.09 s later, since it no longer goes first |
| [The patience of a quorum](patience-of-a-quorum.patch): keepers are late by the pace of the fourth quickest office, and not of the quickest | No fewer notes. A keeper's pace is known only once it has answered, which is too late |
| Towns as the added keepers, where three are under one parent already | The last mix ended at 6.2 s against 6.8 to 9.4 s, but the total was no sooner, in one run. It also gives up the copy outside the province's towns |

We had guessed that the mixer's repeats were the cause, since they had grown most. They were about a tenth of the messages.

### What stands in the way

- **The last dropouts' phones,** which alone put the total of a city past 2 s in two seeds of three.
- **Eleven entries for each lane,** eight of them recorders', and each with a note for at least eight keepers. Fewer would take another design.
- **Leaving keepers out under a load that all share.** That adds entries when they cost most. The rule bears on what counts as saved, so we did not touch it so near a release.

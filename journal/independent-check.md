# The first independent check of 0.11.0

A model that had not written the code listed the promises, recorded real clients while real servers failed, and held each record against the list. It found no lost ballot, no wrong total, no second vote, no early count and no false alarm, and changed no code.
**The promises about time were checked only under a light load.** The machine was short of processors, and the heavier votes starved their own simulated voters.

## The method

Each server is an unchanged `referendum serve` in a network namespace of its own. The voters use the package `voter` or the command `vote`, and officials use their own commands.
The checker is written from `docs/` alone, and shares no code with the product. It reads the sealed logs, checks signatures and roots, opens each ballot with its voter's seed, and counts again. It judges `audit`, `archive`, `results`, `verify` and the second verifier, and believes none of them.
It is the checker of [the last release](release-check.md), brought up to manifest 6. It caught all 59 errors that were planted in one true record, and signed anew with the offices' keys. [This patch](independent-check.patch) has it, with its driver and faults.

The builds were 474f0d97 for two small votes, 50be2224 for fourteen and ab7dbf76 for nine. Nothing later was run.

## The votes

| | |
| --- | --- |
| Votes with faults | 25, of which 20 had seven offices or more, and so six keepers |
| Faults | 690 in the record's own count, which takes some rounds of several as one |
| Devices | 45,121 |
| Ballots in the sealed logs | 26,750, of which 26,696 had their receipts fetched |
| Checks on a second device | 19,818, of which 4,776 got no answer from the office |
| Devices that waited in the waiting room | 5,204. Only 1,976 of those had today's rule, by which a room needs a last call of 4 min |
| Leaders that handed over | 10 |

Replicas were killed, stopped, paused, cut off in one direction or both, put behind a long queue, wiped, restored and deprived of their guestbooks. So were whole offices, two keeper offices at once, a third of all offices, and one replica of every office. In some votes a kill also dropped what was not synced. The billboard was killed too.
Most votes aimed faults at the 4 s around last call, and at the close, while up to 140 voters of a town took a ticket and left.

Two kinds of vote were aimed at the six keepers:

- In three votes, with eleven rounds in all, a town was cut off from two keepers, and then lost all its disks. Two of the other four went dark. Either a third was restored too, or one replica of each remaining keeper was. The last round of each vote was aimed at the close. No receipt was lost, and no order was needed.
- In six votes, two keeper offices of a town died near last call or the close, and stayed dead. The town sealed each time.

## The promises

| Promise | Result |
| --- | --- |
| Every receipt's ballot is in the sealed log. A held one counts, is marked as dropped, or was withdrawn | Held in all |
| Each count equals the voters' choices, and each total is the exact sum. No replica ever shows another | Held in all |
| Nobody counts twice, with two devices, a new letter, a move or paper | Held in all |
| No count is out before the district's last poll, on paper too | Held in all |
| "Not saved", "already voted" and each other refusal are true | Held in all |
| A second device shows the ballot that counts, and raises no false alarm | Held whenever it got an answer |
| A seed follows from the voter's code and check code, and the command's stored receipts have none | Held in all |
| A replica that is back from an old or empty disk gives no old answer, and ends well | Held in all, as far as readers, clerks and voters asked it |
| A seal lists the town's own outages of 2 s or more | Held in all |
| A punctual voter with a ticket is served or listed | Held, but for the first row below |
| A punctual voter who stays is served, is listed, or is covered by a mark | Held, but for the second row below |
| Visits end, and offices close, in time | Not shown under a heavy load |

## What the checker reported

Twelve of the 25 votes passed every rule, and in one of those nobody could vote, since its servers started too late. One more failed only because the script raised an error in one of its faults. No rule was loosened to pass the others. The **lag** is how late the simulated voters' own timers were, at worst.

| Report | Cause |
| --- | --- |
| In three votes, 15 voters with a ticket were not listed | Each time, the door that gave the ticket was cut off or silenced within moments, or its whole office failed, and that door's guestbook was then destroyed. That is the [stated limit](../docs/guarantees.md#lost-votes). The seal had a mark for 14 of them. The checker excused those by itself, and reported the last, whose door lost its file 18 s later |
| In one vote, a punctual voter was in no count and the seal had no mark, 12 times over the questions | The one whose record was read had reached no door for 80 s, and its retries came up to 25 s apart. The three that the checker printed left notices. That fits the limit for a device that stands still, but was not reproduced |
| In one vote, two latecomers were taken for punctual, and got a place in the list or a notice | Their tickets were dated 7 and 8 s early, where 3.75 s is allowed. The voters' program was over 6 s behind its timetable, and noted a visit's beginning only after it had set the time of Cast. That is the likely cause. It now notes the beginning first, and no later vote showed this |
| In nine votes, visits took over 40 s, checks got no answer, or an office stayed open until its hard stop | Their lags were 2.9 to 27 s. Three to five federations shared seven cores with other work. In two of them, 54 counted ballots were left without receipts, since the devices' last visits timed out. A real stall of a server under such a load cannot be ruled out from these records |
| In one vote, all servers ended during the last commands | The script's own time limit ended them. It also ended a 26th vote, with 300 voters a second and a waiting room, after its seals and before their download. That vote is not checked, and is in no figure here |
| In one light vote, a town stayed open until its hard stop, with a `reported` interruption and `cut-short` | About 140 voters' programs were killed together, and the last call was 8 s. That fits *lost-goodbyes-pass-for-a-blackout* |
| In that vote, one visit took 99 s | The voter was late for one question, and had already sent a ballot in it. Her device rightly believes no single replica's refusal then, and the second signature came only at the close. She had her other receipt after 8 s |

Four seeds were run twice, since their first runs were starved. Both runs are in the figures, and the second runs were starved too.
Of the ten votes with a lag under a second, eight passed every rule. The other two are in the first row and the last two.

## Not checked

- Servers or voters that lie, wrong clocks, browsers, and secrecy beyond the floor and the servers' logs.
- The proofs inside ballots and mixes, and the arithmetic of [the evening](../docs/formats.md#the-evening). Only the product's two recounts checked those.
- Manifest 5, upgrades, shared boxes, classes, pluralities, corrections, extensions of the paper polls, and the test before a vote.
- The default last call of 12 min, and so the faint signs, but for one vote with a last call of 4 min.
- How long voters wait, at any load. The next check should give each heavy vote three cores of its own.

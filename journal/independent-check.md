# The independent checks of 0.11.0

There were two. This page begins with the first, and [the last check](#the-last-check) covers the release's code.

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

## The last check

Another model that had not written the code used the same recorder and checker, in two rounds. It also read the newest code, and aimed at it.
**No round found a lost ballot, a wrong total, a second vote or an early count.** The first found four bugs, which are mended. Three of them came from reading, and no random fault had shown them.

### What was added

| New | How |
| --- | --- |
| Wrong clocks | A build whose `time.Now` can be set, and which is otherwise the same. One server of each office jumps three times, by 3 s to a day either way. So do all servers of one office, once. Two thirds of the voters' clocks are off by 7 s to a day |
| An upgrade | Release 0.10.0 freezes and begins the vote. All servers are replaced under load, at any time up to the close, together or office by office. Half of the earlier voters keep the old program, and half go on from their wallets with the new one |
| Shared boxes | A hamlet shares the box of each of three towns, and makes its own paper return |
| Power cuts | A disk in memory drops or tears whatever was not synced |
| Long last calls | Of 4 min with a waiting room, while the town's link carries too few packets. And of 110 s, while a busy town's voters are cut off until about the closing time, and its leader fails meanwhile |
| Times | 25 voters a second at each of four or five towns. Two holders of a town, or one replica of every office, lose their power for 10 s, and no order is given |

### What it found

| Bug | Found by | Mended in |
| --- | --- | --- |
| **An added door that was cut off from only the leader gave tickets, and handed in no joins.** The seal did not list those who then gave up. On real processes, 42 of 367 ticket holders were missing before the fix, and none after it | Reading | e3288d8d; see [the guestbook](guestbook.md) |
| **A second device raised a false alarm.** A voter who stayed until her ballot was dropped below the floor never got its check code | A vote without any fault | 61e9e29a; see [the check code](check-code.md) |
| A replica without a leader dropped the join of a voter whose spare letter its log still lacked | Reading | 5cf4f081; see [the guestbook](guestbook.md) |
| A leader behind a queue handed the lead again and again to a peer that reached no keeper. In the simulator, nothing was saved in up to 44 of 60 s | Reading | ffd6346a; see [slow machines](slow-machines.md#the-check) |

Each fix has a test that fails without it. The checker had excused the first bug as a lost disk, since it took any fault near an added door for that. It no longer excuses the cut that shows the bug, but still does any other fault near such a door.

### The first round

It had 32 votes: seven on 55083825, thirteen on ffd6346a and twelve on eacacf49. They had 711 faults, 91,819 devices and 97,079 ballots, each with its receipt. The voters' timers were never a second late. 23 votes passed every rule, and these are the other nine:

| Report | Cause |
| --- | --- |
| Two false alarms | The second bug above |
| Ten visits went on for 50 s after an overload had ended, until the voters gave up | The three that were read had lines of 1.5 s. A large office had dropped their dials, so most later ones were too short for those lines. That is by design, and is now a [stated delay](../docs/guarantees.md#delays) |
| One visit took 58 s | The latecomer with a ballot in a failed run, as in the first check. That is now a stated delay too |
| A large office closed 41 s after its closing time | An added door was cut off, and 140 voters' programs were killed together. The seal lists a `reported` interruption from then on, and the close was one way back after its end |
| One ticket holder was not listed | Her leader was cut off, and its disk was restored a second later. That is the [stated limit](../docs/guarantees.md#lost-votes) |
| Another was not listed | Release 0.10.0 gave her ticket, 0.85 s before the upgrade, and it had no guestbook. The checker now names that cause |
| `list not-served` named a resident whose letter was replaced after the close | The manual says that it should. The checker was wrong, and now expects her |
| Two records were not whole | One met the script's time limit in its last commands. In the other, the driver reported a device's planned death as an error. Both passed all other rules |

Those two changes to the checker have [since been read](#the-two-changes-to-the-checker). In three more votes it excused eleven ticket holders whose doors lost their disks within seconds.
Five of those had been turned away by a waiting room. Their joins reach the other replicas later than the manual said, and it now says so.

### The second round

It ran on 5df00bab. One later change to the program, a7f2e8a1, was on main by its end, and was not run. It had twelve votes with 267 faults, 30,649 devices and 31,474 ballots, each with its receipt. Eleven had new seeds, and one repeated the vote of the false alarm. The voters' timers were at most 0.2 s late.
Two votes had an upgrade, one had wrong clocks, two had shared boxes, six had power cuts, and two had long last calls. Each heavy vote had three cores, but shared two of them with other votes for part of the time.

| Promise | How it was checked | Checks, none failed |
| --- | --- | --- |
| A ballot with a receipt is in the sealed log | Each receipt's signatures and path, against that log | 33,041 |
| A held ballot counts, is marked as dropped, or was withdrawn | Each held receipt, against that log | 2,229 |
| Nobody votes twice | Each resident's letters, towns and paper ballots together | 32,880 |
| A count is the voters' choices | Each ballot is opened with its voter's seed, and the town is counted again | 73 |
| A total is the exact sum, and waits for every office | Each parent's seal, against its children's | 43 |
| A total never changes | Each seal that any replica showed | 644 |
| No count is out while anybody can vote | The time of each such reading, against each town's close | 2,479 |
| No batch is under the floor, and no server logs a voter or a token | Transcripts, and the servers' logs | 1,581 |
| "Not saved" and other refusals are true | Each, against the sealed log and the true time | 43,470 |
| A punctual voter who stays is served, listed or covered by a mark | Her true time of Cast | 27,386 |
| A punctual voter with a ticket is served or listed | The ticket's date. One was excused, since her whole office was restored 1.5 s later | 29,217 |
| No latecomer counts, and no office closes early | True times, whatever the clocks said | 31,547 |
| A second device raises no false alarm | What it found, against what the first was told | 16,423 |
| A paper return counts once | The district's book | 111 |
| A town serves again within 5 s, with no order | Its longest time without a receipt. That was at most 1.4 s after losing two holders, and 1.2 s after losing a provider. No visit took over 3.0 s | 23 |

Eleven votes passed every rule. In the twelfth, one replica left one health check unanswered for 2 s, after all faults had ended and all had sealed. It answered readers 7 s later. **We did not find the cause.**
The checker caught all 56 errors that could be planted in one of these records. Three more need a run, which that record's town did not have.

### Once more, on the release's code

The same harness and checker then ran unchanged on 2d88d733, after which no code changed. In 501 s on 32 cores it played 17 votes, with seeds from 1857401, 332 faults and 60,407 ballots.
No ballot was lost, no total was wrong, and no count came early. A town's longest time without a receipt was 1.4 s, after losing two holders or a provider. Again nobody waited in a waiting room.

**Fifteen votes passed every rule, and two did not.** Those two were traced by a model that had written part of the product, and nobody has checked that.

| Seed | Broken rule | Trace |
| --- | --- | --- |
| 1857403 | Two punctual voters whom the leader had answered are neither served nor listed, in two questions | By our reading the checker is wrong. After an outage of 115 s they first reached a door 0.1 and 1.6 s after those two questions had closed at their hard stop. The answer was an invitation for a third question, which was still open and in which both voted. Both left notices, and both seals say `uncounted`. The rule does not ask which question an answer is for. It was not changed |
| 1857405 | A replica had not ended 20 s after SIGTERM | The harness had made the syncs of its copies hang, 9 s before. We infer that it waited for one. Its office stopped and started again, and nothing was lost. **This is not mended, and has no test** |

In two other votes, 26 times a voter with a ticket was neither served nor listed, after her door had lost its disk. The checker takes that for a stated limit.

### The two changes to the checker

A further model read both in the patch. It did not run the checker, or see the records.

**Letters that are replaced after the close: this hides nothing.** The expected list now keeps a resident if every letter of hers is either good or cancelled as `lost`. It is still compared exactly, in both directions. [The manual](../docs/reference/orders.md) said before that check that the list lacks only those who have died, moved, lost the vote or changed to paper.

**Tickets of 0.10.0: the excuse is wider than its cause.** That release forgot only joins that were on their way into the log, for about 50 ms. The checker excuses every ticket from the opening until the last office has been upgraded, which includes some that 0.11.0 gave. It excuses the leader's answers in that time too, which the table above does not say.
So an upgrade that lost older requests of voters who gave up would not fail a vote. It would still show, since the checker prints each excused case as `KNOWN`, and the rounds report one. Her ticket came 0.85 s before the upgrade, which is longer than those 50 ms, so **her cause is likely and not proven.** The excuse does not reach receipts, totals, or voters who stay.

### What the last check did not cover

- **The waiting room of the release's code.** In the first round 1,373 devices waited in it, but its rules changed after that. In the second round's one vote with a room, packets to the town were dropped for minutes, and nobody was held there. 1,025 of that vote's 3,834 checks on a second device got no answer. We then repeated the first 85 s of a vote of the first round, in which only the voters' packets to the town are dropped. On 55083825 its room had held 243 devices within 10 s. **On 5df00bab it held none.** In the 50 s from the start of the losses, 294 visits had ended before, and 252 did now. So such losses no longer open the room, and in this one pair of runs that cost little.
- Servers or voters that lie, browsers, and secrecy beyond the floor and the servers' logs.
- Steady clocks that run wrong, and an office that starts while all its clocks are slow.
- The proofs inside ballots and mixes, and the arithmetic of the evening. Only the product's two recounts checked those.
- Classes, questions for one place of a shared box, pluralities, corrections, extensions of the paper polls, and the test before a vote.
- The default last call of 12 min, more than nine offices, and more than about 125 voters a second for long.
- The fix for the leader behind a queue, and that for the spare letter, were shown only in the simulator and a unit test.

`round.sh` in [the patch](independent-check.patch) plays such a round by itself.

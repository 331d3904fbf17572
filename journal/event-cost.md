# What each event costs

## The problem

In `rush.json` all servers took 7.4 to 8.2 ms for a voter, and the aim was 3. Other changes cut the number of entries and messages. This entry is about the cost of each event and of each connection.

**These changes gain under a tenth of the CPU, and about 2 of a voter's 107 packets.** The profile is flat, and no change of the plumbing that we tried or estimated is worth more than a seventh.

The *slice* here is twelve towns of `rush.json`, each at its own rate: 45 replicas and 111 voters a second. Two builds ran at once on the same four cores of a busy machine, for 16 to 26 s each.
Only the two figures of a pair can be compared. Two rehearsals do not always open at the same moment, so a difference under 5% in CPU may be noise. The counts are steadier.

## Where it went

This is for one voter at 9353c82b, with a thirteenth town of 110 voters a second.

| Count | Of which |
| --- | --- |
| 19 turns | 7.5 for messages, 4.5 after work, 4 for the voter, 3.1 for timers |
| 51 context switches | About 13 are of Go's monitor thread |
| About 165 system calls | 32 polls, 30 reads of which 13 found nothing, 21 writes, 17 to set the timer slack, 11 to set a timer, 4 syncs |
| 300 kB of garbage | Mostly the handshake, and copies of entries |

The handshake was 9% of the CPU, and the collector with allocation 9%. The simulated distance, which no real replica has, is also about 9%: the slice took 6.93 ms with it and 6.33 without.

With packets of 1,260 bytes, the slice has about 107 for a voter. That was counted once joins were no longer entries, with all the changes below but the last.

| Packets | With data | Bare acknowledgements | Opening and closing |
| --- | --- | --- | --- |
| To the voter | 20.5, of which about 5.5 are beats and news of the line | 4.4 | 1.1 |
| From the voter | 10.8 | 20.2 | 3.3 |
| Between servers | 29, of which 18 are full, mostly with copies of the log | 19 | |

A voter's kernel acknowledges nearly every packet, so each packet to the voter costs two.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| A leader that only asks whether last call is near goes by a time that was agreed up to 200 ms ago | It had polled its clocks in every turn, which was 2.2% of the profile |
| The wait for a served voter's goodbye ends when the voter leaves | 0.57 timers for a voter, each of which had found nothing to do |
| A door does not check again a join whose signature admission has checked | 0.9% of the slice's profile |
| An enquiry does not put the replica's status into words | 0.8% of a city's profile |
| A door's answer to a goodbye shares a packet with its acknowledgement and its close | The door's bare acknowledgements fell from 4.86 to 4.02 in a city. A real browser waits for that answer, and should save one more packet |
| *Those five together* | 7.66 to 7.05 ms, and 7.19 to 6.90 |
| Handshakes, voters' events and the check of a join run on the goroutines that a server keeps | None: 6.05 against 6.03 ms. It stays because it replaced two pools and their timers |
| A reader sleeps until a long TLS record is whole, by `SO_RCVLOWAT` | On a link of 150 Mbit/s with short packets: 47.4 reads to 40.3, 69.8 context switches to 65.8, and 7.98 ms to 7.76. Plain loopback delivers a record in one piece, so it can gain nothing there |
| Between offices, an answer needs no sign of life | Packets on plain loopback fell from 295 to 268 in villages, and from 58.4 to 57.1 in the slice. CPU fell by under 2% |

The last has a price. A replica whose peer's machine dies just after asking it something does not find the link silent until it next sends that peer a message. Links within an office are as before.
At first only messages under 512 bytes counted as answers, which gained nearly nothing: a keeper's answer has about 700.

## What failed, or was not built

| Tried | Result |
| --- | --- |
| The heap in huge pages | 6.15 against 6.32 ms with them |
| No immediate acknowledgements within an office | 106.7 against 107.4 packets. Most such messages get no prompt answer that could carry one |
| Admission takes the door's verdict on a join, so that a busy door checks all in batches | Not built. It might save 2% of a city, but a source would get its good name later, and the guard against floods rests on that |
| No read to learn that a socket is empty | Not built. Go forgets that a socket was ready before each read, so a wake-up could be lost |
| A roster of only the voter's neighbours, and shorter leaves in the receipts | Not built. They might save 9 packets, and both change what a voter verifies |

## One process for many offices

[shared-process.patch](shared-process.patch) runs the slice in three processes with one processor each. It shares no links, timers or syncs, and faults do not work. It was measured at 1b5fdbab, when joins were still entries.

| Go's monitor thread | CPU, ms | Context switches |
| --- | --- | --- |
| Slowed, as in a calm replica | 7.22 to 6.28 | 78 to 43 |
| As usual | 6.86 to 6.52 | 83 to 88 |

With the slowed thread a sync can hold up all the offices of a process for 10 ms. We did not measure what that does to the wait. The gain is 13% at best and no packets, for one crash that stops many offices, so it was not taken.

## A hot office that is short of processors

We expected wasted handshakes, void runs or elections to explain why `faults/surge-across-close` serves so many fewer on a slow host. A smaller copy had the city's three replicas on one core, 400 voters a second, 2.2 times that for 15 s, and its leader killed.

While that core was full, the office served about 560 a second. It held no election but the one for the kill, and 6 of 398 runs were void without a jam. Handshakes were 14% of its CPU.
The loss came afterwards. Voters who are turned away pause for up to 30 s, and the office served 367 a second over 37 s of backlog, and 127 in the worst ten. Eight met the hard stop of an office that was by then nearly idle.
We did not trace those voters, but that points to calling them when there is room, and not to making a voter cheaper.

A copy of `faults/overload-32` had 300 voters a second for that one core. It served all who stayed, at 84 a second during the backlog, with no election and 2 void runs of 49. Each is one run, and neither copy reproduced a steep fall.

## The check

A model that had not written these changes read those to the links, the handshakes and the check of a join, and found no fault.

- It sent long records through a socket in writes of 1 to 536 bytes, with packets of 296 bytes and receive buffers down to the kernel's least. The reader woke every time, and a deadline ended its wait for half a record. That was on one kernel only.
- A door skips the check of a join only if its bytes equal those that admission has checked, on the same connection.
- A handshake never waits for one of the kept goroutines, since another is started whenever none is idle.

The missing signs of life were only read, and not tried on a line that is cut just after an answer.

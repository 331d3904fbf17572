# The packets of a voter

## The problem

At full size the servers sent or took 162 packets for each voter, and packets [run out first](where-the-time-goes.md). The target was 100. For the servers' CPU it was 0.7 of release 0.11.0's.
Since that release, [a safety fix](tickets.md) had also raised the limits of `TestWhatAVoterCosts`.

**Both targets are missed.** On one machine a voter now takes 137 packets in place of 153, and 0.96 of 0.11.0's CPU. The test's limits are back, and those of the towns are below 0.11.0's.

## Method

The *slice* is every twelfth town of `rush.json`, each at its own rate: 13 towns with 0.3 to 108 voters a second, and 225 in all. Their mean rate is that of the full size.
It ran on five cores, on a loopback with packets of 1,260 bytes and a line of 900 Mbit/s, so that a burst arrives packet by packet. We counted from 12 to 48 s, which is 8,100 voters. The second half of that lies in the last minute before last call.
[scripts/packets](scripts/packets) has the tools: `build.sh` makes a program that lists its messages, `record.py` plays the slice and records every packet, and `count.py` prints the table.

A packet between two servers counts twice, since one sends it and the other takes it. Each figure is of one run. Messages repeat to within 1%. The total varies by about 2, because a late reader sends fewer acknowledgements, and the span holds more or fewer of the spare keepers' batches.

## The table

| Kind | 63bc5baf | Now | Floor | What the floor is |
| --- | --- | --- | --- | --- |
| **The voter's link** | **55.1** | **55.6** | **37** | As it was estimated for the target |
| Frames and handshakes with content, both ways | 24.1 | 24.0 | | |
| Beats, and news of the line | 5.0 | 4.9 | | Fewer would have her leave a silent door later |
| Her kernel's bare acknowledgements | 17.9 | 17.9 | | Linux answers nearly every packet after a pause, and no server can change that |
| The door's bare acknowledgements | 4.2 | 4.8 | | |
| Opening and closing | 3.9 | 4.0 | | |
| **The log's copies, the relay, and all else between offices** | **75.7** | **71.3** | **48** | |
| The log: about 1,350 bytes of a voter, to 2 followers and 18 keepers | 43.2 | 43.3 | 43 | 22 if only the 8 keepers of a quorum got it |
| Deposits and ballots, to the relay and back | 3.4 | 3.4 | 3.4 | |
| Keepers' answers, calls to neighbours, signs, and half-empty ends of records | 6.5 | 5.2 | 1.3 | One answer for each piece |
| Bare acknowledgements | 22.6 | 19.4 | 0 | A network card that merges packets sends far fewer |
| **Short messages within the office** | **22.6** | **10.1** | **5** | |
| Joins to the guestbooks, and their answers | 8.1 | 1.0 | 0.6 | The answers alone, with the joins in the beats' packets. The 1.0 is an estimate |
| Signs of life and heartbeats | 2.4 | 2.4 | 2.4 | Fewer would slow a failover |
| An entry's acknowledgements, news of its commit, and signatures | 1.5 | 2.0 | 1.5 | The rest of the data packets, so it has the errors of the two rows above |
| Bare acknowledgements | 10.6 | 4.7 | 0 | The gate times its link by them |
| **In all** | **153.5** | **137.2** | **90** | |

The rows of bare acknowledgements, of opening and closing, and in bold are counted packets. The others divide the counted packets with data by the sizes and numbers of the messages.

So what replicas send only to show life is 5 packets with its acknowledgements, and was never the large term. Nor is an entry's number of messages: keepers get 0.61 pieces for a voter and send 0.64 answers. **The bytes of the log's twenty copies are the large term,** with 43 packets and most of 19 acknowledgements.

## Each change

Each row has those above it. The commits of others that landed meanwhile are in the later rows too.

| Change | Its own row | In all | Guard |
| --- | --- | --- | --- |
| Before | | 153.5 | |
| Joins leave together, with a beat, and one book answers | Within the office: 22.6 to 10.3. The door's acknowledgements: 4.2 to **6.6** | 145.4 | `TestWhatAVoterCosts` |
| A link acknowledges a burst at every second packet | Acknowledgements of copies and between offices: 24.5 to 18.3, and 20.8 and 19.4 in the next two runs | 137.0 | `TestALinkDoesNotAcknowledgeEachPacketOfItsNextBurst` |
| A record fills 13 packets, and not 13.6 | A megabyte takes 830 packets in place of 855. That is about 1 for a voter, which the slice cannot resolve | 139.6 | `TestALongMessageLeavesInFullPackets` |
| The door does the same for a voter's answer | Its acknowledgements: 6.6 to 4.8 | 137.2 | `TestADoorSparesItself…` |

On twelve machines, one region had 102 packets for a voter with 0.11.0, 107 with 63bc5baf, and 102 with the first change and the work of others. Each is one calm span of 18 s. That count is over all machines, and cannot be compared with the 162. The other three changes were not counted there.

No test of CI counts the whole of a voter's packets, since that count depends on the machine's load.

### Joins

A ticket still waits until a majority of the books has the join, and all books still get it. Two things have changed.

1. While joins come less than 0.5 s apart, each waits for the leader's next sign of life, which is at most 125 ms, and leaves in that packet. It leaves at once if a frame of the leader waits behind its ticket, if its voter goes, or from 125 ms before last call on.
2. Only as many books are asked to answer as a majority needs. If they take over 25 ms, all are asked, until an answer is prompt again.

| For a voter, in `TestWhatAVoterCosts` | Town: syncs, messages | With six keepers, up to last call | Village: messages |
| --- | --- | --- | --- |
| The limits of 0.11.0 | 3.3, 5.1 | 3.9, 12.8 | 92 |
| With the safety fix | 3.34, 7.04 | 3.93, 14.57 | 92.75 |
| The door's own book waits too | 1.94, 4.65 | 2.56, 12.22 | 91.92 |
| **The door's own book is written at once** | 2.41, 4.65 | 3.01, 12.22 | 91.92 |
| The limits now | 2.6, 4.9 | 3.2, 12.6 | 92 |

The third row was our first design. `TestAFailoverListsThoseWhoJoinedInItsLastSecondAndNeverReturn` refused it: a power cut then forgot a voter whose join had come, and who had no ticket yet. No promise covers her, but she had been listed before, so the door's own sync stays.

**What it costs.** In a busy town a ticket comes up to 125 ms later, and for so long a join at the leader's own door is on one disk. A voter allows a sixth of the time to her first frame as further patience, so she leaves a silent door up to 21 ms later. We worked that out, and did not measure it. Followers replace a silent leader as soon as before.

**A wrong guess.** We expected the voter's link to stay as it was. But a join that waits 40 ms is acknowledged by itself, and Linux then answered every packet of her answer too. The last change above takes back three quarters of that.

**A test that failed by chance.** `TestStormAtTheDesk` wants a late card in one of its 13 storms, and had none with this change. Of 120 other storms, 23 had one without the change and 24 with it. So one change of messages in sixteen fails that test. It now runs all 40 seeds.

## What was tried and not taken

| Trial | In all | Why not |
| --- | --- | --- |
| [Packets between servers as long as the path allows](long-packets-between-servers.patch), on a path of 1,500 bytes | 127.4 | See below |
| The same with 9,000 bytes | **82.5** | See below |
| [A reader naps for 1 ms within a long record](reader-naps.patch), so that one acknowledgement covers more | 134.9, against 139.6 | It adds a millisecond to each round of each long entry, for a gain that a network card gives anyway |
| A reader does not wait for a whole record, since Linux then acknowledges every second packet | 137.9, against 134.9 | No gain |

The first two were measured by the loopback's size alone, with the voters' routes kept to 1,260 bytes. The patch does the same between machines.

## What stands in the way

**Of 100 packets.** The voter's link takes 56, and the bytes between servers 47 before any acknowledgement. So 100 is out of reach with these frames, twenty copies and packets of 1,280 bytes. One of the three must go.

| Way | It would save | It would cost |
| --- | --- | --- |
| Longer packets between servers | 10 on the Internet, and 55 in a data centre, as measured above | The promise that [a path which loses long packets](bugs/leader-loses-long-packets.md) costs nothing. A link can fall back, but only after some seconds, and within an office that is a failover |
| No copies to the ten spare keepers during a rush | About 30, by the table | A spare would first need all that it has missed, so an office would wait longer after a keeper's death. The packets would also only come later |
| A roster of only her neighbours, and shorter receipts | About 9, [by an earlier count](event-cost.md#what-failed-or-was-not-built) | Both change what a voter verifies |

## The CPU

`rush.json` ran in turn with both builds, on 32 idle cores of an AMD EPYC. The new build is abaa588f, which also has all other work since 0.11.0. All six runs passed, and 89.4% of the ballots were shuffled jointly in each.

| | 0.11.0 | abaa588f |
| --- | --- | --- |
| All servers' CPU for a voter, ms | 6.18, 6.05, 5.91 | **5.82, 5.85, 5.75** |
| The same at the largest office | 3.36, 3.32, 3.24 | 3.36, 3.42, 3.33 |
| `service_s.p99` | 1.03, 1.13, 1.00 | 0.97, 0.99, 0.98 |
| Seconds for which the cores waited for their host | 17, 139, 32 | 19, 19, 13 |

That is **0.96** of 0.11.0's, against a target of 0.7. No change was timed by itself.

**What stands in the way is a flat profile.** This one is of the slice's replicas, with 19,900 samples, and with the first design for joins. No row is near the 27% that are missing.

| Part | Share | Why it stays |
| --- | --- | --- |
| Handshakes | 15% | Half is X25519 and ML-KEM in Go's own TLS |
| Reading links, with the turns that follow | 14% | About 4 messages for a voter, each of which wakes a process |
| Voters' connections, frames and turns | 13% | |
| Ballots, shuffles and mixes | 10% | Each replica checks for itself |
| Go's scheduler and monitor thread | 9% | The same wake-ups |
| Keepers' checks, writes and reports | 8% | Two signatures and a sync for each piece |
| Collecting garbage | 5% | Less often [gained nothing](wake-ups.md#what-failed) |
| Writes to guestbooks and logs | 4% | |
| Writing to links | 4% | |
| The rehearsal's simulated distance | 3%, and its wake-ups | No real replica has it |
| The signature of a join | 2% | |
| Timers, and all else | 13% | |

Two things had been added since 0.11.0 without being measured.

| | In that profile | What was done |
| --- | --- | --- |
| `paceAppend` and `progressOf`, for each append | Under 0.05% | Nothing |
| `WebSocket.keepWatch`, for each write to a voter | 0.2% to set its timer, and 0.2% when that rang, without the wake-up | It rang once for each browser, between its briefing and its join. A briefing no longer sets it |

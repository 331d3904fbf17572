# Catching up within a budget

## The problem

A **refill** sends old entries to a keeper or a follower that has been away. Up to 0.11.0 it had a window of 4 MiB for each keeper and 32 MiB for each follower, and no other limit. Two failures showed that on real processes:

- [A refill of over 30 s never ended](bugs/refill-never-ends.md), because it made its leader hand over.
- [After a power cut, recovery waited behind refills](bugs/recovery-waits-behind-refills.md). At a third of the full size, returned machines took up to six times their usual traffic.

The rule that was wanted: the longer anything waits, the less it sends.

## The budget

`uplink.Budget` goes by a signal that existed, the queue that each machine sounds on its own link. Both ends' queues count. Keepers' copies from a leader or a peer, followers' logs and [downloads](bugs/auditors-held-a-town-open.md) all use it. A refill is exempt while entries cannot count without it, which the leader asks of the same rule that makes them count.

These designs were only reasoned through, and none was built:

| Option | Why not |
| --- | --- |
| Pace the bulk connection by the kernel's round trips | That connection also carries live entries, so refills would need a third. A connection made behind a queue never learns its true round trip. The simulator could not test it |
| Pause after each piece for as long as it took | It halves a refill on a thin line that has no other traffic |
| Begin every refill small, and double with each acknowledgement | It reaches the full window in seven round trips, long before a sounding reports anything, and slows a free link |
| The leader is the one source | A peer is nearer. Behind a thin uplink, one emptied replica would take 44 s in place of about one. So a peer that delivers comes first |

## Resuming

A draft lies at the end of the copy's file, so that a liar's entries can be cut off. But a new term's claim must be stored too, and must never be lost with them. These were reasoned through as well:

| Option | Verdict |
| --- | --- |
| Cut the draft, store the claim, and write the draft again | Each election would copy up to a whole log, in memory |
| Store claims in a second file | Its loss could not be told from its absence |
| Leave a wrong draft in the file | One liar could fill every copy for good |
| Record a move of the claim at the file's end, and redo it at the start | An entry's bytes are its sender's choice, and could pass for that record |
| **Store the claim among the draft, and write it over the draft if that is cut off** | Chosen. A claim costs one write, as before. A power cut during the rare move reads as damage, which is safe |

## What each change gains by itself

These are counts in virtual time, from the tests that the two bugs' pages name. The backlog is 12.3 MB, and the thin uplink carries it in 40 s. Each row is one seed.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| No handover for a refill | A keeper office, a restarted follower and a follower that was cut off, over the thin uplink | A handover in each | None |
| The budget | Bytes to one of those behind a lasting queue, in the first 10 s and the next minute | 12.3 to 13.3 MB, and nothing left | 0.83 MB at most, and 0.72 to 0.82 MB |
| | A free link | 200, 50 and 50 ms | The same |
| | **Worse:** the thin uplink with no other traffic | The line needs 40 s | 85, 50 and 75 s |
| | **Worse:** from the end of a lasting queue to the end of the refill | | 13 to 15 s |
| Resuming | Four elections and two restarts of the keeper, 15 s apart | It never ends | It ends |
| One source | An emptied keeper, whose peers and leader both run | 22.8 MB in 10 s | 16.7 MB in 8 s. The leader's first window is still sent |
| Answers among the urgent messages | A restart while the connection for entries passes nothing | It does not recover | Under 1 s |
| Rarer questions | Messages in 20 s behind a queue, from a recovering replica and from a leader, that nobody answers | 1,100 and 252 | At most 88 each |
| Rarer signs | A message that takes 10 s | 101 | At most 20 |
| Rarer offers | A notice that waits 5 s; another entry in its second minute | 24; 30 | At most 5; at most 10 |

Questions get rarer only behind a queue, so a failover on a free link keeps its times. The pings with which a leader near the close calls other offices are unchanged, since the seal's interruptions are dated by them. So is the guestbook's repeat of its joins.

## On real processes

Other work shared the machine in all these runs.

| Case | Before | After |
| --- | --- | --- |
| The power cut, with voters who never back off | The first of the three towns' returned replicas recovered 64 s after the power. 1,963 of 17,010 were not served | With an early form of these changes, after 14 s. 1,128 of 16,923 were not served, so the voters' dials alone keep those links full |
| The power cut, with voters who back off | The voters' change alone also served everybody | Everybody of 16,852 was served. The three towns had a majority back 6, 10 and 11 s after the power. The total came 61 s after the closing time, which is **worse** than the 44 s of the voters' change alone. An interruption that was reported at one town lasted until its hard stop, and was not traced further |
| The same with 7,500 packets a second in place of 9,000, and another seed | An early form of the voters' change alone still collapsed | Everybody of 16,858 was served, and the total took 59 s. The towns had a majority back after 2, 2 and 19 s |
| The keeper behind an uplink of 5 Mbit/s | No copy after 171 s, 180 MB sent for 27, six handovers | A copy after 96 s, 44 MB sent in all for 34, no handover. The line alone needs 54 s |

Each cell is one run. With two keepers, one of them emptied, and a closing time of 330 s in place of 220, the copy took 137 s and 94 MB for 28, with no handover. So that office's three replicas were sent their pieces one by one, which is still open. Five other runs of these two cases could not be set up. The machine was busy, and the log came too late or was too long for the script: voters had lodged, which takes more bytes.

The target of 10 s for a town that lost its majority is not met. Nothing was run on many machines.

## What stayed open

[full-links.md](full-links.md) goes on from here.

- A refill begins with a full window, since a queue shows only after a second. Many refills at once still make one burst.
- The budget is each refill's own. Replicas on one machine share only the queue that they see.
- A refill that the office needs is not paced, and can make another replica on the same machine hand over.

# Single dials: how a waiting voter gets quieter

## The problem

After a power cut, the dials of waiting voters kept the returning machines' links full, and their towns could not elect a leader. [The bug's entry](bugs/waiting-voters-never-got-quieter.md) has the cause. The rule that we wanted is that the longer a voter waits, the less she sends.

What stands against it is the close. An office stays open for one **way back** after any trouble, and a minority of its doors may stay dead. So within a way back of each failed dial, a voter must dial one door more than may be dead.

## What we chose

After 5 s of quick rounds she makes exactly those dials, evenly spread. `pace.promised` works each pause out from `timing.WayBack` itself, so the two cannot drift apart. The way back, the seal and both recounts are unchanged, and votes under older manifests need nothing of their own.

No office closes until `last_call` after a punctual voter began. Until two minutes before then her pauses grow to 30 s, and most dials end after 3 s. That was the rule of large offices alone, in a file of its own.

These are one voter's dials, and the first packets that Linux sends for them, in the second to fifth minute at a small office (`TestTheLongerAVoterWaitsTheLessSheSends`):

| The office | 0.11.0 | With a last call of 8 s | With the default |
| --- | --- | --- | --- |
| Has no leader | 426, 426 | 32, 32 | 9, 9 |
| Has one door left | 136, 409 | 32, 81 | 10, 29 |
| Drops dials, and she has a ticket | 88, 446 | 32, 167 | 9, 37 |
| Drops dials, and has never answered her | 38, 195 | **32, 169** | 10, 40 |
| Has stopped, as a browser sees it | 24 to 57 | 32, 32 | 10, 10 |

**The fourth row gains little near the close.** Nothing has shown that voter that her line is quick, so each dial must last 5 s, and the kernel sends it five times. Only a longer way back would help her.

A page whose enquiries are dropped sent 600 packets in ten minutes, and now sends under 90. A notice that finds no leader makes 13 dials in place of 24.

## The runs

Each is one run of the power cut on ten pretended machines, with no change to the servers. Other work kept the cores busy. The runs of this design had early forms of it, which shortened pauses by up to a quarter, and halved them before the hard stop.

| Packets a second; seed | Voters | Unserved, of about 17,000 | The total, after the closing time |
| --- | --- | --- | --- |
| 9,000; 1 | As in 0.11.0 | 1,963 | 103 s, only once the links were widened |
| 9,000; 1 | Single dials | 0 | 44 s |
| 7,500; 2 | Single dials | **1,596** | 85 s, only once the links were widened |
| 7,500; 2 | Single dials, and a longer way back | 372 | 68 s |

So single dials alone do not end every collapse. In both of the last two runs the returning links stayed full, with 900 and 620 first packets a second on links that carry 7,500 together.

## What lost

**A longer way back** ([the patch](single-dials-longer-way-back.patch)) lets a small office's pause grow to 30 s after trouble of over 15 s, which halves the dials. It served more in the last run above. But the close takes trouble after last call for a search since last call. So every failover near the closing time would cost 39 s in place of 24 s, unless the rule told the two apart, in a new format and both recounts. Try it again if voters' dials still fill links once the servers are quiet.

**Pauses of up to a minute** while the office cannot close sent as many packets as pauses of 30 s with short dials, and doubled the wait.

**Going by the device's clock** to know that the close is far off would help plans with a short last call. A clock that is slow would then cost a punctual voter her vote, so the clock only ever shortens a pause.

**Halving the pauses before the hard stop** sent an office that stayed full up to 64% more dials than 0.11.0 did. Now a voter dials every 2 s for the last 8 s, and no oftener before. The figures below were taken with 3 s, which [missed an office](bugs/last-dials-were-too-far-apart.md) that came back late.

## What a check of the change found

A model that had not written it ran real processes, and found three regressions.

| Find | What became of it |
| --- | --- |
| A voter on a second device, or one who began after last call, took her office to be unable to close. She paused for 30 s through its closing time | Fixed: her long pauses also end two minutes before the closing time by her clock. `TestAVoterWhoBeginsShortlyBeforeTheCloseKeepsToTheWayBack` |
| After an outage of 6 s the last voter had her receipt in 7.4 s, where it was 1.7 s. After one of 30 s that left a door dead, it was 49 s in place of 3 s | Eased: a pause was as long as the search, and is now a third of it after a refusal, and in a small office's long pauses. That costs about four dials in the first minute. `TestAVoterIsSoonBackAfterAShortTimeWithoutALeader` |
| With clocks that were a minute slow, 7 of 24 voters missed an office that was back 9 s before its hard stop | **Open,** as *slow-clock-sleeps-through-the-hard-stop*. Without the time of day, only dials every 2 s for good would catch that, which is the bug. A refusal could carry the office's time, which would help wherever one door answers |

The first table's counts moved by at most one dial with these changes.

## Overloaded offices

`TestPausesLeaveNoOverloadedOfficeIdleBeforeItsHardStop` plays a fiftieth of two heavy scenarios against an office that takes voters at a fixed rate. It has no cost for a dial. Each cell has the voters who were taken, and the first packets.

| Voters; room for | Drops dials: 0.11.0 | Now | Says that it is full: 0.11.0 | Now |
| --- | --- | --- | --- | --- |
| 220 at a small office; 60% | 131, 8,858 | 131, 8,438 | 131, 1,008 | 131, 1,247 |
| 90% | 197, 7,283 | 197, 6,795 | 189, 882 | 197, 985 |
| 120% | 220, 5,749 | 220, 5,271 | 220, 773 | 220, 773 |
| 500 at a large office; 60% | 299, 12,926 | 299, 14,474 | 299, 2,105 | 299, 2,742 |
| 90% | 449, 9,621 | 449, 10,190 | 448, 1,845 | 449, 2,085 |
| 120% | 500, 6,324 | 500, 6,208 | 496, 1,545 | 500, 1,549 |

No share fell. The additional packets are those before the hard stop.

On eight cores `overload-at-close` served 85.5%. `checks/overload`, which needs twelve, served 32% and failed. Its processes got 7% of those cores, since other work and the host took 85%, so that run shows nothing either way.

## The page's size

The changes of this release took the page 2 kB over its limit of 850,000 bytes. The client is now built without inlining in package `wire`, which saves 9 kB. Doing that in `voter`, `federation` or the runtime made it larger, and in seven packages together it saved 3 kB. We did not time the parsers.

## Two tests that turn on luck

`TestDoorsThatFailWithTheVotersNetworkHideNoBlackout` allows 45 s, and the rule can take a little more. It passes only if the first voter is back within about 0.6 s. In 0.11.0 its office closed a few milliseconds inside the limit. It passed and failed as other changes shifted the seeds. Each witness within 4.2 s of a lull had moved the reported outage's end, and so the close. Now witnesses stop moving it once twenty more than are needed are back (`judgeLull`).

The marked `TestStragglersAtABusyOfficeAddNoSecondWayBack` once passed, although its bug is still there. It now plays four outages.

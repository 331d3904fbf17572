# A waiting room that any cache can serve

It goes on from [narrow-links](narrow-links.md). [protocol.md](../docs/protocol.md#the-waiting-room) has the rules, and this entry the reasons. **It nearly doubles what a full office serves, but it misses most of its targets, and the gate stays.** The rule of calling has [since been replaced](calling.md).

## The problem

A voter who waits for a full office dials it again and again. Each dial crosses the link that she is waiting for, so a crowd outside halves what the office serves. No rule at the office can cure that, since a packet has arrived before it can be refused. The crowd must wait somewhere else.

An earlier trial put an **usher** beside the voting page's host. It handed out numbers, and called them while the office had a free seat. But every waiting voter talks to that one process, it forgets the order when it restarts, and its rate and seats were set by hand. A signed **sheet** of turns needs no key at the host, and no server for each waiting voter.

### Why a turn is spread over ten seconds

The usher counts those who wait, and a leader cannot. It learns how many voters have each second's turns only after it has called them. If turns were the bare times of Cast, one step into a tenfold surge would call thousands. The spread turns that step into a slope. The price is that the earliest goes first only to within ten seconds.

### Can a place be forged?

The credential's part cannot. The time of Cast is the voter's own word, and **no design of this kind can do better**. A cache gives every reader the same bytes, so whatever an early voter can show, a late one can show too. A voter who alters her client gains her own place, once, and needs a credential on the roll for it.

## The first build, and why it collapsed

These runs were of 1716f3a3, whose capacity was about 240 voters a second, with a cache of 0.25 s. Rates are voters served a second while there was a backlog, and in its worst ten seconds.

| Scenario | The gate | The first sheet | The usher |
| --- | --- | --- | --- |
| `narrow-surge-3` | 97; 30 | 191; 141 | 209; 155 |
| `narrow-surge-10` | 134; 39 | 176; 103 | Not finished |
| `narrow-failover`, p99 of the wait | 45 s | 9.7 s | 4.1 s |
| `narrow-surge-3`, with the billboard dead for 10 s | | **Collapsed**, in both runs | Not run |

That build had no gate, since the gate dropped those who had been called. We found three faults by reading it, and did not run it again to tell them apart. Newcomers who never got a sheet dialled an office without a gate, which serves nobody. The leader refused those who got through, as out of turn, after their handshakes were spent. And it went on steering by sheets that nobody had.

## What makes it safe

| Danger | Rule | Option that lost |
| --- | --- | --- |
| The billboard dies | Only a sheet that it has taken counts. The leader reckons with the last one just as voters do, and then acts as if it had no room | |
| It takes sheets and shows none | Nobody is refused once a fifth come out of turn | Always refusing wastes a handshake for each |
| The gate drops called voters | Each door's window has room for all the seats, unless it gets over three times the dials that are called | With no gate a flood or a dead billboard stops the office |
| One replica signs sheets | A follower signs too, and posts them. So they also avoid the leader's link, and the next leader has the last one | A majority's endorsement every few seconds is a second statement for the page to read |
| The leader lies | A voter heeds the room only until 2 min before the earliest close | Going by the manifest's closing time lets a liar hold a device whose clock is slow. So a queue of over 10 min spills over to the gate |
| One door says that it is full | That takes the leader's own door, or two others | |
| The office closes on a voter who has lost the billboard | A sheet lives no longer than the pause of a voter who was turned away, so the way back of `full` covers it | A cause of its own changes the seal and both recounts. Its way back would be the sheet's life and a dial, which is the same 37 to 39 s unless that life is too short to ride out a dead billboard |

So a seal is still marked if the last punctual turn is called within 39 s of the hard stop. A voter whose line failed just before her turn may really be outside then.

## What was measured

Each figure is one run of `referendum rehearse` on four cores, with seed 1 and a cache of 1 s. Compilers and tests shared those cores at the lowest priority. Release 0.10.0 cannot limit packets, so the gate is that of the same build.
Six keepers have brought the leader's link to about 48 packets a voter. In calm, 150 a second gave no backlog and 175 did, so **we take the capacity for 165**. The surges are thus nearly 5 and 16 times that, and the 130 a second around them is 80% of it.

| Case | The gate | The room | Dials for a served voter | Met the hard stop |
| --- | --- | --- | --- | --- |
| `narrow-surge-3` | 69; 24 | **139; 95** | 24.8, and 1.57 | 4,369, and none |
| The billboard dead from 22 to 32 s | | 132; 91 | 2.28 | None |
| A billboard that takes sheets and shows none, in an earlier build | | 78; 31 | 19.2 | 3,436 |
| `narrow-surge-10` | Not run | 134; 92 | 2.17 | 226 |
| `narrow-failover` at 140 a second | 106; 84, with a p99 of 38 s | 143; 115, with a p99 of 17 s | 3.28, and 1.53 | None |

That is 80 to 84% of the capacity, as was wanted. **The targets of 1.2 dials and of a p99 under 5 s after a failover are missed.** Nothing was measured at a small office or with added doors. [Later runs](#the-cases-that-nobody-had-measured) had a proxy, a hung leader and a long overload.

### Every run on the way

All are of `narrow-surge-3`. Each row is the one above with the changes that it names.

| Build | Rates | Dials | What it showed |
| --- | --- | --- | --- |
| The rules above, with the gate aside only for as many dials as are called | 119; 102 | 2.50 | A dropped dial comes again each second, so the gate never stood aside |
| Three times as many | 116; 74 | 1.75 | Pages that looked every 5 s skipped the room at the onset, and were refused |
| Looks every second before Cast, no refusal of those who began at the onset, and a gentler controller | 66; 0 | 5.40 | Void, since tests took its cores |
| The same again | 111; 92 | 5.92 | The gate dropped called voters, their turns passed for empty, and the leader called everybody |
| Nobody is called while doors hold voters back, and at most 15% more than were served | 126; 98 | 1.59 | With the billboard dead for 10 s and half a batch less in line, 121; 78. Voters went on at a pace that was learnt before the surge |
| The surge's density is expected, and not only learnt. Short batches may start while no run is under way | 133; 97 | 1.56 | |
| Seats follow the best rate, and not the last | 126; 79 | 1.81 | A new leader saw only the stays of a full link, and gave itself 400 seats. `narrow-surge-10` had 118; 68 |
| It inherits the quickest stay | 139; 95 | 1.57 | |

Seats follow the best rate because of a run with a city's three replicas on one core, and voters who all used the command. There one restarted door opened the room by its own word, at an office that was serving 700 a second. The leader then called as many as it had just served, which fell to 160.

### Where the processors are the limit

One pair of runs had a city's three replicas on a core with three busy loops, and 780 voters a second for 8 s. With the gate alone there was no backlog, and the p99 of the wait was 11 s. **With the room it was 25 s, at 219 voters a second.** That run's simulated voters lagged by 2.7 s before the room opened, so the two do not compare well. But its seats stayed at 300 while voters waited in line, since they followed one quick batch.

Seats now follow the usual stay, and limit the runs only while the leader's links show that they are full. In the simulator, the waits after a moment of strain then end at 16 s in place of 23 s. The rehearsals above are from before that change. [The check](#the-check) rehearsed it, and **the room was still slower than the gate**.

### The page's weight

The room added about 6 kB to the page in parts. The scripts now lose their indentation too, and the runtime's unexported functions keep only the start of their names. That is all that the runtime looks at, and a trace leaves them out. The second gained 4.8 kB.

## What is left

- The command never waits for its first look, so its first dial often skips the room. That is why the scenarios whose voters all use it have no room.
- A sudden surge puts 600 or more in hand before the first sheet is read. Most of the spare dials are theirs, and the office serves them at the gate's rate.
- A voter who skips her enquiry has no keys until her turn, so she cannot prepare her ballots, and learns late that she has voted already.
- The file has about 170 bytes for each full office. A file for each would show the town of a voter who waits.

## The check

A model that had not written the room tried to jam it. Only the rehearsals and the tests that are named were run. The rest was read.

| Tried | Found | Done |
| --- | --- | --- |
| A lying leader, and a late billboard with a slow device | With a `last_call` under 4 min, either can hold a punctual voter past the close. No server has seen her, so she is on no list and the seal has no mark | Such a plan gets no room (`TestAPlanWithAShortLastCallHasNoWaitingRoom`). The rule is not the voter's, because rehearsals have a last call of 8 s and need a room |
| The same with a longer `last_call`, several closing times, an extension or a reload | Nothing. She leaves the room 2 min before her earliest close, by a stopwatch, and a door dates her by her own word. But she then has those 2 min, and not 12, to ride out an outage that the office cannot see | |
| A flood that strains the doors for a second in every 1, 3, 12 or 28, at an office with 20 voters a second | It opens the room, and voters waited for up to 6.5 s. No queue grew, since the leader pauses only while half its seats are taken | `TestAFloodInPulsesKeepsNoWaitingRoomShut`, in the simulator, which has no gate |
| The rehearsal's checker | Any wait for a turn excused leaving that voter behind once she stood in line. Any latecomer's wait excused a `cut-short` | Both are taken back (`TestAwaitingATurnExcusesOnlyWhatItCanCause`) |
| What the billboard's host learns | Each town's entry has an address of its own, so an organiser could have told the towns apart by the requests of the command and the package | They look only if all towns have the same one (`TestNoLookAtTheWaitingRoomShowsATown`). The page is the host's own program anyway |
| | The looks still show about when a voter cast, and how long that took | [The manual](../docs/reference/voting.md) says so |
| A leader that loses its majority and is elected again | It had posted none of its own sheets, so it had none to go on from, and called its whole queue at once | It keeps them (`TestALeaderThatIsElectedAgainGoesOnFromItsLastSheet`) |

A follower signs a sheet of any life, so a liar's sheet can hold those who have read it after the liar is switched off. The voter's own limit ends that too.
Not tried: a flood of posts at the billboard, a real flood, a proxy, added doors and five replicas.

### Its rehearsals

All but the last are of 56fbd375. All have seed 1, and ran on four cores that tests shared at the lowest priority, and on a disk that they shared too. The runs marked * logged each tick.
In the first three, the city's replicas had one core, and 780 voters a second came for 8 s, with the leader killed. The simulated voters lagged by 1.4 to 2.3 s in those.

| Case | Served a second; in the worst ten | Wait, p50 and p99 | Dials | Mean sync |
| --- | --- | --- | --- | --- |
| Processors, the gate alone | 283; 248 | 7 s, 23 s | 3.73 | 153 ms |
| Processors, with the room | 183; 96 | 24 s, 33 s | 2.92 | 63 ms |
| The same* | 222; 143 | 16 s, 27 s | 2.48 | 137 ms |
| `narrow-surge-3`, which the rehearsal called void | **65; 0** | 55 s, 124 s | 26.2 | 204 ms |
| The same* | 145; 93 | 35 s, 58 s | 1.51 | 8 ms |
| The same*, with two replicas paused from 30 to 42 s | 108; 0 | 55 s, 79 s | 3.08 | 2 ms |
| `narrow-surge-3` with the fixes above, at 31888610 | 135; 107 | 37 s, 62 s | 1.55 | 3 ms |

**Where processors are the limit the room loses**, which was *room-is-slower-than-the-gate* until [the next section](#only-full-links-open-the-room). The ticks show why. A pause for strained doors lasts until the line is nearly empty, and those who are called then take seconds to arrive. Opening the room only for full links would not help, since a leader that is short of processors takes its links for full too.

**The void run collapsed to the gate's rate, and 4,898 voters met the hard stop.** Its seal said so. Its disk stalled, and it had three elections and over 7 s without a leader. We have no ticks of it, so the cause is not known. Looking for it, we found the leader that forgot its own sheets.

## Only full links open the room

A third model took up the loss where processors are the limit. It logged every tick of `narrow-surge-3` without its limit on packets, with the city's three replicas and some busy loops on one core.

Doors that lack processors are strained whenever those processors are busy, which is just the state that we want. The leader took that for a reason to pause, and so called in bursts. Its line swung between 70 and 950 voters. It also opened the room at 120 voters a second, before the surge had come.
No rule of calling can beat the gate there. A dropped dial costs the processors next to nothing, and the gate always has the next voter ready, while a called voter takes seconds to come.

**So the room now opens only if the leader's links have lately been full** (`Caller.isFull`). Once it is open, it calls as before. The check had said that this would not help. But in these runs no leader that lacked only processors took its links for full, even in a tenfold surge.

| Option | Result |
| --- | --- |
| Open only for full links | Chosen. Where processors are the limit no sheet is issued, so the office is that of the gate |
| Also pause only for full links | Taken back without a run of its own. A leader's window lapses now and then while the room works, and a queue that has been called cannot be called back |
| Call twice as many while half the seats are empty | The model's two overloads take 79.5 and 186 s, in place of 81.5 and 192 s. The gate takes 75 and 180 s |
| Expect a surge's turns 3 s later | 79.75 and 185 s; with the row above, 79 and 184 s. That still misses 5%, and both would call more into a full link, so neither was rehearsed |

What those two would have eased is now *room-opens-slowly*. The price of the rule is that a leader must see full links at its own door, which takes over 256 voters in hand there. An office with added doors may therefore open no room, and has then the gate alone. That was not measured.

Each row is one run on four cores of a busy machine. The seeds are new, and each seed's runs followed one another.

| Surge, busy loops and seed | Build | Served a second, from 10 to 40 s | Wait, p50 and p99 |
| --- | --- | --- | --- |
| 780 a second, one loop, 11 | The old rule | 387 | 4.0 s, 16 s |
| | The gate alone | 391 | 1.1 s, 19 s |
| 780 a second, four loops, 12 | The old rule | 280 | 11.8 s, 27 s |
| | The gate alone | 361 | 2.0 s, 30 s |
| | The new rule | 388: **met** | 1.4 s, 22 s |
| 2,600 a second, four loops, 13 | The new rule | 269: **missed** | 14.9 s, 48 s |
| | The gate alone | 373 | 5.3 s, 44 s |
| The same, 23 | The gate alone | 356 | 4.6 s, 44 s |
| | The new rule | 321: **missed** | 7.1 s, 45 s |

The new rule issued no sheet in any run. **Yet in both tenfold surges it was behind the gate, by 28% and 10%, and we do not know why.** In the second the whole gap arose in the first ten seconds, and while there was a backlog it served 319 a second against 248. In the first both served 260 then. The runs of seeds 12 and 13 still had the second option above, which does nothing while the room is shut.

## The cases that nobody had measured

All have the links of `narrow-surge-3`, whose capacity is 165 a second, so 80% is 132. Each row is one run, and the short ones mostly ran two at a time on four cores. **No case met 1.2 dials.** No seal was silent about a voter who was left out.

| Case and seed | Served a second; in the worst ten | Dials | 80% of the capacity |
| --- | --- | --- | --- |
| `narrow-surge-3` with the old rule, 12 and 17 | 131; 91, and 131; 98 | 1.59 and 2.25 | Missed, at 79% |
| `narrow-surge-3`, 14 | 140; 108 | 2.03 | Met, at 85% |
| Its leader hung for 10 s, 15 | 130; 79 | 1.70 | Missed, at 79% |
| The billboard dead for 10 s, 16 | 124; 82 | 2.65 | Missed, at 75% |
| `narrow-surge-10`, 19 | **88; 29** | 18.3 | **Missed**, at 53%. 5,134 met the hard stop, and the seal said that it could not count |
| Behind HAProxy, 17 | **0; 0** | 463 | **Missed.** There was no seal 180 s after the hard stop |
| Threefold for 2 min, across a last call of 6 min, 22 | **87; 0** | 17.6 | **Missed**, at 52%, and the order was lost after 150 s. 7,846 met the hard stop, and the seal said that it could not count |

The rehearsal called the last three void, since its cores were at times all busy. Two earlier runs, behind HAProxy and of a long overload, starved each other of cores and have no figures.

**Behind HAProxy** no dial is dropped, and the replicas lost each other within seconds of the surge. With the old rule the room opened, and the office lost its leader all the same. That run was stopped after a minute.

**A leader can call its whole queue by mistake.** Voters who join over 4 s after their call are not counted, so their turns pass for empty ones. The pace then rises, which makes more of them late. That ended the room's gain in `narrow-surge-10`, after two elections, and in the long overload. It may also explain the check's void run. It is not mended, and the office is then left with its gate. In `narrow-surge-10` the links showed as full at the first strained tick, so the old rule would have opened no sooner.

**Seats grew with the stays that they caused.** That is what led the long overload there. The quickest stay was forgotten over two minutes, and all later ones were those of a full link. So the seats rose from 200 to 1,046 in 140 s, stays reached 9 s, and the leader was lost.
[A patch](room-seats-kept.patch), which was later taken back, keeps the quickest stay while voters wait for full links. One run tried that, with the same seed and a threefold minute. Over the first 205 s of the queue its leader served 137 a second by its own count, against 110 before, and it kept the order. Its seats stayed under 320, but for moments in which the links no longer showed as full, when they reached 1,185. The other rows are from before this change, and the long overload was not run again.

## The second check

A model that had not written the last two changes tried to jam them.

**The replaced tests are as strict.** The workload that is now marked as *room-opens-slowly* failed in the same way before the change, under its old name. The test that took that name fails with the old rule, at 94.75 s against 75 s.
The test of an office that was full for a moment now lets nobody wait if the links have room. Its new case takes 19.8 s under both rules. If a leader no longer calls twice as many for free seats, the old test and the new both fail.

Each row below is one rehearsal with the links of `narrow-surge-3`, on four cores, beside another. The old rule is the same code without the last two changes. Rates are voters a second while there was a backlog.

| Case and seed | Now | The old rule |
| --- | --- | --- |
| Three added doors and no fault, 31 | 120, and nobody met the hard stop. The room opened 17 s later than under the old rule | 92, and 1,807 met it |
| 60,000 residents, a surge of 500 a second, and a leader other than replica 0, 32 | 114 | 108 |
| 150 ms more on every link of the replicas from 25 s, in place of the kill, 33 | 68, and 4,855 met the hard stop. The gate alone had 64, and 4,840 | 79, and 3,696. That run was void for busy cores |
| Behind HAProxy, on eight cores, 34 | **0.** The leader was lost before a room opened | The room opened, and the leader was lost all the same. That run shared its cores at first |

**Keeping the quickest stay has a price.** In the third row the links showed as full throughout, and the leader kept 200 seats while stays were 6 to 9 s. In a model with stays of 4 s it serves 50 a second of 240 for good, where the old rule is back at 228 in the third minute.
No rehearsal was long enough to show that difference. A leader cannot tell the two cases apart without trying more seats, as the gate's window does, and that was not built.
**So the change was taken back,** since it failed a test that had passed before it. The older bug stays, as *room-seats-keep-growing*, although it is probably the one that users would meet more often. This section's runs of the new rule had the patch in.

**Behind the proxy the office does seal.** The machine was at most 55% busy, so the collapse is real. The crowd was stopped at 150 s, and the total came at 170 s. It had the ballots of all 875 voters with receipts. The seal listed 8,653 as not served, and said that it could not count the others. That is *overload-stops-a-town-behind-a-proxy*, whose marked test is only a model with an estimated cost for each dial.

Not tried: a process without `CAP_NET_ADMIN`, whose window, by reading, shows full links in the same way; a thinner line; a failover while the room is open; and release 0.10.0, whose rehearsal cannot limit packets.

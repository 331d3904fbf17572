# How a leader calls its waiting room

It goes on from [waiting-room](waiting-room.md). [protocol.md](../docs/protocol.md#the-waiting-room) has the rules. **The new rule ends the two faults that a power cut had shown, and serves a few percent more on a narrow link. It has not been shown to save a city on many machines.**

## The problem

In a power cut on 19 machines, a city's [seats froze](bugs/room-seats-froze.md) while its runs were slow, and its [room emptied itself](bugs/room-emptied-itself.md) when its doors dropped dials. Both come from something that a leader cannot see directly.

| What it sees | One cause | The other |
| --- | --- | --- |
| Stays are long | It has too many seats | Its keepers or relays are slow |
| Few voters come | The turns were empty | Their voters are stuck at the doors |

The old rule guessed, with a dozen constants. The new one asks a question in each case.

## The rule

It has one aim: **call as many as keep the office's places taken.** The places are its seats and half a batch in the line. Two estimates serve that aim, each in a file of its own.

| Estimate | How it tells the causes apart |
| --- | --- |
| The seats | A trial. After ten stays it halves them for one. If stays then shorten, they were of its own making |
| The density of the turns | Lateness. A voter's turn shows when she was called. While doors are strained, only those who join within 3 s are evidence, and if most are later the call is taken back |

That a call can be taken back matters most. An error is then cheap, so the pace needs no cap, a room opens by the same step, and a new leader needs no sheet to collect the crowd of an outage.
The cap on the pace and on its growth, the 15% limit, the pause for strained doors with its budget, the slow forgetting, and the separate rule for offices whose links are not full are gone. Yet the package has grown by about 170 lines. It is one aim and not one formula.

## Options

| Option | Result |
| --- | --- |
| No seats at all, with the gate's window as the only judge of the capacity | Not built. In earlier runs the gate served 106 to 119 a second behind a small crowd, where seats served 139 |
| Keep the quickest stay for good | [Tried before](room-seats-kept.patch). It serves 50 of 240 a second once stays become long |
| Learn the density as a ratio of two means, and stop forgetting while voters are stuck | In the model the estimate still fell, and 90,000 voters were dialling after a minute. Each voter now moves its logarithm, so one who is late makes up for her absence |
| Leave out the ramp of a room that has just opened | The model's city stood idle for 4 s after each opening |
| Call everybody once the office has been idle for 3 or 6 s | Voters who take 4.5 s to come passed for an idle office, and the room emptied again and again |
| Take the call back, and keep the density | **118 a second, with 7.3 dials a voter,** on shared cores. Doors that let in only as many as are served hide the crowd, so the estimate stayed at 90 where the truth was 780. It now doubles at each step back, and the same seed gave 144 and 1.9 |
| Try for more also while doors are strained | Two tests of the simulator failed, since an office that said it was strained called everybody |
| A voter whom a stale sheet calls pauses as if she had dialled all along | She made six dials in 25 s with it and without. Taken out |
| No voter begins at the leader's door | Kept. The leader's share of the joins fell from 23% to 7%. Its gain was not measured apart. The leader's window then lapses, so the room no longer goes by that once it is open |

## In the model

`city_test.go` has a city with doors, seats and a delay. These are its figures for both rules.

| Case | Before | Now |
| --- | --- | --- |
| Runs take 3 s in place of 1 s | 42% of the capacity | Over 85% |
| Doors drop every dial for a minute, at a capacity of 1,200 a second | 15,900 dial after 6 s | About 9,000 after 60 s |
| A new leader meets 60,000 voters | 30,500 still dial after 15 s | Under 3,600 |
| The town has become idle | Voters are held for 33 s | 10 s |
| Runs take 1 to 8 s by fits | Not run | 75%, and 68% while the quickest stay followed single batches |

Voters who take over 4 s to act on a sheet still make the calling swing. The model then serves 64 to 97%, by chance.

## In rehearsals

All have the links of `narrow-surge-3`, and the seeds 51 to 53. Old (8293190c) and new (520b7a93) ran in turn on a machine of 32 cores that did nothing else, six cases at a time on five cores each. Figures are voters served a second while there was a backlog.

| Case | Old | New | Met the hard stop, old | New |
| --- | --- | --- | --- | --- |
| `narrow-surge-3` | 137, 130, 135 | 142, 139, 145 | None | None |
| Its worst ten seconds | 97, 90, 104 | 100, 86, 103 | | |
| `narrow-surge-10` | No report, 121, no report | No report, 141, 135 | 1,685 | 1 and 166 |
| Two leaders hang for 3 s, and then a majority for 8 s | 110, 109, 105 | 126, 111, 120 | 696, 48, 804 | 0, 487, 20 |
| The billboard is dead for 10 s | 123, 125, 129 | 119, 132, 130 | None | 13, 0, 0 |
| Its worst ten seconds | 78, 83, 94 | **19**, 65, 84 | | |

The runs without a report were stopped after 165 s. So were all those of two more cases, a majority that is dead for 25 s and 150 ms more on every link.
The hanging replicas stand in for the disk that once stalled, since a rehearsal cannot slow a disk. Neither rule collapsed as that run did, so its cause is still unknown.

### A majority that is dead for 25 s

This case has the surge of `narrow-surge-3`, and its outage ends at the closing time. Each row is one run with the seed 44, on a busy machine and beside other rehearsals. All three were void, since the cores were full for a moment of the surge, so they are only a lead.

| Rule | Served a second | Dials a voter | Met the hard stop | `narrow-surge-3`, the same seed |
| --- | --- | --- | --- | --- |
| Old (63bc5baf) | 59 | 33 | 5,625 | Not run |
| New (41f329fe) | 72 | 22 | 4,486 | 148, and 89 in the worst ten seconds |
| [With a fourfold guess at a hidden crowd](calling-fourfold.patch) | 59 | 23 | 5,693 | 135, and 57 |

**Near a closing time the room still needs a leader.** A sheet then lives 30 s at most, so the whole crowd had left the room before the majority was back. The new leader took it in again, but needed 40 s of steps back to learn the density, and served about 100 a second meanwhile. A bolder guess left the office idle for 10 s, and was not kept.
After the hard stop, those who were left waited in the room for up to a minute more, only to be told of the close. The patch ignores strain once all lanes are closed, which did not shorten that.

## On many machines

One run of 520b7a93 had 156 offices on seven servers, of which one lost power and two were short of packets. Hosts stole 17%. **It was worse than one run of the old rule, and worse than one without a room.** The city served 11 to 15% of its arrivals during the cut, where the old rule had served 38 to 50%. From 165 s its crowd came in, the leader had 128 runs under way, and it did not recover.

That scenario has a last call of 4 min, so a voter heeds the room for 2 min. By the times, the queue left the room by its own clock. The seats now stay in force until the line is short, and no longer follow the luckiest second. Both changes came after the table of seeds 51 to 53.

One run of 7d6aea44, which has both, was at a third of the full size. Hosts stole 17%, and half of the city's leader. It did not collapse, but levelled off at 58% of its earlier service, with a p99 over 154 s. The room held 100,000 at the city, and all voters sent 113,000 first packets a second. It was stopped at 240 s.

## What is left

- A leader reads no sheet from the billboard. After a whole office has restarted, those who had read the last one wait until it calls them, even at an idle town.
- Without a leader, the last sheet goes on calling at four fifths of the pace for a minute, and calls everybody within two, or within 30 s near a closing time. Those voters are then only as quiet as their own pauses make them. To hold them longer takes a sheet that one replica can renew, and so one liar.
- A leader that lies can [still hold its voters](bugs/sheet-outlived-its-liar.md).
- Without a room, the leader still takes a full share of the voters (*leader-takes-a-full-share*).
- A room opens only for full links. No rehearsal with too few processors was run again.

# A waiting room that any cache can serve

It goes on from [narrow-links](narrow-links.md). **The waiting room is not in the product.** [waiting-room.patch](waiting-room.patch) has a build that carries a surge in rehearsals but collapses if its board dies, and [the last section](#what-is-left) says what it lacks. The gate stays until then.

## The problem

A voter who waits for a full office dials it again and again. Each dial crosses the link that she is waiting for, so a crowd outside halves what the office serves. No rule at the office can cure that, since a packet has arrived before it can be refused. The crowd must wait somewhere else.

An earlier trial put an **usher** beside the voting page's host. It handed out numbers, and called them while the office had a free seat. That served 82% of capacity. But every waiting voter talks to that one process, it forgets the order when it restarts, and its rate and seats were set by hand.

## The rule

1. A voter's **turn** is the time at which she pressed Cast, plus 0 to 10 s that follow from her credential.
2. While an office is full, its leader signs a **sheet** four times a second. It says up to which turn voters may dial, how fast that moves on, and who leads.
3. The leader calls as many voters as it has been serving, and more or fewer to keep its **seats** filled. It has seats for those whom it serves in a second, and for two batches at least.
4. A voter dials only once her turn is called, or if she has no sheet that is under 20 s old.

For example, a voter casts at 12:00:00, and her credential adds 4 s. The sheet of 12:00:30 has called 12:00:02, and moves on by a quarter of a second each second. She dials at 12:00:38, unless a newer sheet says otherwise.

An office counts as full once it has twice its seats in hand, or once voters come two and a half times as fast as its seats allow. Its first sheet calls the present moment, which holds back nearly all who are not in yet.

The **board** is one file, `turns`, beside the voting page. It has the latest sheet of each full office, and is empty in calm. Leaders post to it. It has no key, and keeps nothing for a voter.

### Why a turn is spread over ten seconds

The usher counts those who wait, and a leader cannot. It learns how many voters have each second's turns only a second after it has called them. If turns were the bare times of Cast, one step into a tenfold surge would call thousands. The spread turns that step into a slope. The price is that the earliest goes first only to within ten seconds.

### Can a place be forged?

The credential's part cannot: the roll is frozen, and the leader checks it. The time of Cast is the voter's own word, and **no design of this kind can do better**. A cache gives every reader the same bytes, so whatever an early voter can show, a late one can show too. A signed sheet proves that she came no earlier than it, and never that she came no later.

The office takes that word already, to decide who was punctual. A voter who alters her client gains her own place in the queue, once, and needs a credential on the roll for it. To prevent even that, some server must sign a date for each voter, as an usher could. That needs a key in the manifest and a request that no cache can answer. We think it not worth that.

### What it must do, and how

| Need | How the design meets it |
| --- | --- |
| The page, the command and the package | All use `voter.Room`. The session begins no dial while it is held, and reports how far the turns have yet to move |
| No new step for a town | The manifest has the board's address for each office. `referendum page` serves the board, and the leader works out its seats |
| A calm voter pays nothing | She goes by the last file that has come, and never waits for one. All voters fetch the same file, so its host learns no calm voter's town. One who is about to be called looks more often, which shows that hers is among the full ones |
| A board that fails or lies costs no vote | **Not met yet**, by items 1 and 3 below. It cannot sign. If it stalls, voters go on at the last sheet's pace, and dial after 20 s. They count a sheet's age from the quickest that they ever got, so passing sheets on slowly does not hold them. They ignore one that is a minute from their own clock, so an earlier rush cannot be played again |
| Skipping gains nothing | The leader refuses a join whose turn it has not called. A flood has no credentials, so it takes no seat, and does not count toward the pace. It can still fill the link |
| The close | While a turn of a punctual voter may be uncalled, the leader enters an interruption with the cause `full` at each tick. The usual rule then holds the office open, and marks the seal at the hard stop. The way back after it is longer than a sheet's life |
| A failover | The new leader reads the board, and goes on from the last sheet |

## What was measured

Each figure is one run of `referendum rehearse` on four cores, with the narrow scenarios. Every build is 1716f3a3 with the design added, and its capacity is about 240 voters a second.
Offices have had six keepers since. In one calm run after that and other changes, the leader's link took 51 packets for a voter in place of 39, so measure the capacity again before you compare.
Rates are voters served a second while there was a backlog, and in its worst ten seconds.

| Scenario | | The gate | The gate, with the leader's share | **The sheet** | The usher |
| --- | --- | --- | --- | --- | --- |
| `narrow-surge-3` | Rates | 97; 30 | 114; 17 | **191; 141** | 209; 155 |
| | Dials for a served voter | 13.0 | 7.4 | **1.15** | 1.07 |
| `narrow-surge-10` | Rates | 134; 39 | Not run | **176; 103** | Not finished |
| | Dials | 9.1 | | **1.19** | |
| `narrow-failover` | p99 of the wait | 45 s | 42 s | **9.7 s** | 4.1 s |
| | Dials | 3.5 | 3.5 | **1.18** | 1.07 |
| `narrow-surge-3`, with the board dead for 10 s | Rates | | | **Collapsed** | Not run |

The sheet's failover ran before the last change to the pace. The sheet's two surges served every voter who stayed, but failed the checker by item 2 below.
Simulated voters read the board from a cache in their own process, which costs them a round trip and no connection. The usher's voters ask it by UDP with no round trip, and its rate and seats were set by hand for this link.

**So the sheet serves 73 to 80% of capacity with nothing set by hand, and the usher does better.** We wanted 80%, and a p99 under 5 s after a failover, which only the usher gives. We built the sheet because it needs no key and no server for each waiting voter. If the items below do not close that gap, an usher that sets its own seats is the thing to build.

**With the board dead for 10 s, the office collapsed in both runs.** In the first it served 38 a second, with 21 dials for each, and 6,713 of 12,832 voters met the hard stop. That run shared its cores with other work, and the rehearsal declared it void for that. In the second, of the final build, hardly anybody was served once the board had died, and we stopped it after four minutes without a total.
We have not found the cause. Our guess is that voters who go on at the last pace fill the link, the leader's posts then get through no more, and after 20 s everybody dials an office that has no gate.

## What failed on the way

All are runs of `narrow-surge-3`, unless stated.

| Tried | Result |
| --- | --- |
| The room beside the gate | 157 a second, with 3.4 dials for each. The gate dropped those who had been called, so the leader took their turns for empty and called everybody. The patch therefore opens no gate at an office that has a room |
| Calling an office full only by its voters in hand | 167, and under 15 for two spans of 5 s. Enquiries filled the link before anybody had joined. Now dials count too, and a voter makes no enquiry at a full office |
| Starting runs for all who were in hand, and short ones | 30 of 317 runs were void. While it calls, a leader now starts only full batches, and no more than its seats. With the last change that gave 180, and 4 void runs |
| Going back to the present at each overrun | In `narrow-failover` the leader called the same empty seconds again and again, and the p99 was 13.3 s. Now it goes back only from nearly open, and does not take those who rejoin after a failover for a rush. That gave 9.7 s |
| Any pace up to four seconds a second | In the model of `internal/room`, the leader raced through turns that had been served, and into the crowd behind them: 3,585 were in hand. Now the pace can only double, and that peak is 389 |

## What is left

Apply the patch with `git apply --3way journal/waiting-room.patch`. It adds `"waiting_room": {}` to the narrow scenarios, and `"down_s": [from, until]` in that kills the board. Begin with `protocol/sheet.go`, `internal/room/caller.go` and `voter/room.go`.

These must be done before it lands:

1. **A board that dies must not bring the office down**, as it does above. Find the cause first. Voters could slow down as their sheet ages, and spread their return over minutes. A follower could post the sheets, and the gate must be there for this case.
2. **The seal owns up needlessly.** After a long `full`, the way back is about 45 s, although those who were called are in within seconds. If the last punctual turn is called that near the hard stop, the seal says that voters may have been kept out. The checker rightly fails such a run. Give the room a cause of its own in package `shutting`, whose way back is a sheet's life and one dial. That changes the seal, and both recounts. Teach the checker that a voter who awaits her turn is being kept out.
3. **One lying replica can hold all voters until the close**, since any replica's signature makes a sheet. Have a majority sign the sheet's time and leader every few seconds, as they sign a confirmation. Also end each wait two minutes before the earliest close, by `Session.slack`.
4. **The page in parts is 3 kB over its limit** of 850 kB. The whole page is within its own. The page's part is compiled but has never run in a browser, and the command's has never run either. Both need tests over HTTPS, and `page --check` and the settings for nginx must allow for `turns`.
5. **Nothing sets the address yet.** `freeze` should take the page's address once, from the plan, and give it to every office. A page that is published with `--static` needs `referendum page` behind that one path.
6. **An office with a room has no gate, even while the board is down.** Let the gate act only while no sheet is getting out, until it can be deleted. The leader's posts must also leave through an operator's proxy.
7. **Seats assume that a voter is served within a second.** With far relays or many questions, a large office would be held to 200 in hand. Let the stay be twice the quickest of late. Nothing has been measured where the processors are the limit, behind a proxy, at a small office, with added doors, or for more than two minutes.
8. **The board's cost.** Each open page asks every second, and the file has about 100 bytes for each full office. Ask only from the code until Cast, and list only the offices' numbers, with a file for each. The 1 s for which a cache may keep it must be measured, since rehearsals have 0.25 s. Every replica of a town also takes four more turns a second, even when idle.
9. **The simulator does not play it.** `Line.Call` and `Session.Turn` have no clock or socket, so it can. The refusal of those who skip, and the interruption, have no test of their own.

These would gain the most after that:

- The onset. Voters read the board a second late, so a sudden surge puts up to 1,000 in hand. The leader then starts too slowly, which is most of the p99 after a failover.
- A voter who skips her enquiry has no keys until her turn, so she cannot prepare her ballots, and learns late that she has voted already. The board could carry the keys.
- The command looks at the board only as it starts, so its first dial skips the room. In the rehearsals that is one voter in ten.

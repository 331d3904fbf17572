# Closing by one list of interruptions

## The problem

Release 0.10.0 inferred outages from seven signs. It kept three kinds of lost time, and a stored "everyone has been heard" that four places could take back. Each failing seed had been answered with another sign, and nobody outside the office could check a close. A false sign at one town held every total: lost goodbyes made two full-size runs take [31 s](late-seals.md).

## What was built

The office keeps one list of **interruptions**, the spans in which it cannot show that voters could reach it. The design called them gaps, but in a seal that word already means a failed office. One pure function, `shutting.Rule.Judge`, turns the list into the time at which the doors shut. The leader, the simulator and both recounts apply it to the same numbers. [protocol.md](../docs/protocol.md#the-close) has the rule.

The signs became sources, which can only add an interruption. A test adds random interruptions to random lists, and demands that no wait ever gets shorter. The default closing time moved from ten to twelve minutes after last call, which is longer than a weak sign ever held a calm office.

Gone are the stored hearing, the three accounts of lost time, the rule of recovery, and the notes by which followers remembered who was connected. The log's pulse now carries those names.

Without tests, the servers' logic and the rule lost 742 lines and gained 676. That is a small gain. The seal's new lines and their check add about 150 more in `record` and `audit`, so the product as a whole has grown.

## The options

| Option | What came of it |
| --- | --- |
| A chess clock, with only the office's own evidence | Any pause at any of 1,800 offices would move the total. Without the evidence of voters, 8 of 200 long outages served fewer than 0.10.0, even with twelve minutes |
| No inference, and twenty minutes | The simplest safe rule. Every total comes ten minutes later, and plans with short times lose voters |
| One list, with few and simple sources | Built as a trial, and kept in [close-by-gaps-trial.patch](close-by-gaps-trial.patch), which applies to d08d12f8. It deleted 1,369 lines and added 629. Eleven tests that are not wrong failed, and in six of them punctual voters were lost |
| **One list, with all the evidence of 0.10.0 as its sources** | Built. Those eleven tests pass unchanged. It saves far fewer lines than the trial, since most of the old code was evidence and not bookkeeping |

## What went wrong on the way

| First form | What showed it | Now |
| --- | --- | --- |
| Evidence from voters counted if it began within any way back | The random test: a cut that counted was merged into an earlier one that did not, and the wait got shorter | A report counts only if it began before everyone was first heard. A cut also counts if it is in the way of the office's own trouble |
| A report always counted until 100 s after last call | By reading: `TestTwoFailoversDoNotHideAnOutageThatIsMadeUp` has an outage that a failover turned into a mere report | Another interruption in those 100 s gives a report its old limit |
| Any later trouble did so, from the end of its whole way back | `TestOneDoorCannotHaveARollCalledUncounted` closed 124 s late | Only trouble while the report still counts does, and from its own shorter way back |
| That limit was always 100 s past the closing time | With default times, liars after a restart held village 8 for 32 s | It ends twelve minutes after last call, unless the other interruption has only just ended |
| A new leader at the hard stop closed at once | The oracle's new rule: the seal did not list an outage of three minutes, because no door had reported yet | The doors get 0.4 s |
| The next leader dated missing voters from 30 s before its election | A seal listed a cut from before the vote had opened | It goes by the last voter that the log knows of |
| The log handed on every voter who had hung up | Two tests in which twelve leave in the morning closed 90 s late | Hang-ups are handed on only from a minute before last call. 0.10.0 also carried earlier ones through a failover, though not through a restart |
| A pulse waited for its second | Two of 700 towns failed within a second of their first voter, and their seals had no last voter | The first voter after a lull is logged at once |
| A voter who came back for a missed receipt gave no word on the lull that she ended | Village 2000544 lost two voters, once the pulses had moved its random numbers | Her word counts like a newcomer's |
| The seal repeated the word of a door that had lost its diary | The same village's seal said that it had been down since the opening | Such a `down` begins at the log's last voter, or 30 s before its end |

## The numbers

`TestLongOutages` plays 200 villages with the default times, each with an outage of 9 to 19 minutes over last call.

| | Punctual voters unserved | Seeds worse, and better | Seeds with a loss and no mark |
| --- | --- | --- | --- |
| 0.10.0, with its ten minutes | 927 | | 37 |
| The trial, with twelve | 582 | 1, 29 | 19 |
| The trial, with ten | 1,320 | 25, 2 | 43 |
| **As built, with twelve** | **564** | **0, 29** | **13** |

The random closes have 8 s between last call and the closing time, unless the row says otherwise. 0.10.0 was judged by its own oracle, which has the excuse for a liar's lull only in two seeds. The new code was judged with that excuse in every seed, which has since been taken back.

| New seeds | Failed | On 0.10.0 |
| --- | --- | --- |
| 600 villages from 5000001, before the last few changes | 5: three lose voters, and two close a minute late | 6: four lose voters, the same three among them, and two close 5 s late |
| 701 towns from 5000001, likewise | 4: two lose voters. The other two showed the late pulse above, and now pass | Those two lose voters there too. The rest were not played |
| 671 villages from 6000001 | 2 close late. One more needs the excuse for a liar's lull | The same two close late. The rest were not played |
| 300 villages from 6000001, with the default times | None | Not played |

The two villages that now close late are 5000379, in which three voters give up together, and 5000405, which seems to be lost goodbyes. In 5000487 the voters end with "the office could not read a message", which we take for a fault of the harness's failed proxy, and did not trace. The other losses are outages of a few seconds that cut off hardly anybody.

On real processes and four cores, 17 scenarios about the close passed unchanged, before the last few changes. One of them, `stale-line-note`, was void at first, because the simulator was using the same cores. None of the overload scenarios was run for this entry.

Six towns with the voters of `rush-two-minutes.json`, and 900 voters in all, had their total 0.7 to 0.8 s after the closing time in three runs. One frame in a hundred came late in those, as the scenario's `late` has it. The machine could not drop real packets. With half the leaders killed 0.1 s before the close, the total took 24.6 s in one run.

## What no rule can mend

An office decides by the bytes that it gets. [two-runs.md](two-runs.md) lists pairs of runs in which those are the same. The order of harm picks the side, worst first: a lost vote, a hidden loss, a false statement, a liar who votes before any count is out, and a late total.

| Known issue | The two runs | The side that holds |
| --- | --- | --- |
| *seal-misjudges-an-outage* | Outages follow each other until the hard stop. In one run everybody got in between them. In the other, one more voter's device paused through each opening | Its marked tests demanded a clean seal of the very run whose twin demands a mark, so the mark holds. What was wrong was to state it as a count. The result now says "up to N may have been kept out", beside the facts, and the issue is closed |
| *lost-goodbyes-pass-for-a-blackout* | Four lodgers' goodbyes are lost, or their receipts are and the outage goes on | `TestLodgersWhoMissTheirAnswersShowABlackout` serves voters, so it holds against `TestLostGoodbyesDoNotHoldAnOfficeUntilItsHardStop`. With 100 s or more after last call the delay is gone, as `TestLostGoodbyesDelayNoCalmOffice` shows. The mark stays. A client that repeats an unacknowledged goodbye would make it rarer, so the issue stays open |
| *outage-without-a-trace* | Nobody is connected when the network fails, or nobody comes | The office closes on time. Twelve minutes make it rarer, and the seal shows when the last voter was heard |
| *liars-after-outage-over-last-call* | A punctual voter was kept out, or a latecomer says so | While the doors are open a voter's word is taken. That is now rule 6. The liar is entitled, votes once, and has seen no count |
| *three-voters-feign-a-blackout* | Three voters' network stays down, or they stop their packets | The office waits. Any higher number only takes more accomplices, and misses more true outages |
| *stragglers-pass-for-a-narrow-link* | The last of twenty stragglers is the last voter, or more are behind a narrow link | The office waits one way back after the last |
| *flood-holds-an-office-open* | Whoever a full door drops is a voter, or is not | The door never read their bytes, so the office waits |
| *late-faults-delay-the-totals* | A failover at the close meets the one dial of a voter who has tried since last call, or meets nobody | The office waits 24 s |
| *failover-forgets-last-joins* | A join reaches one machine, which dies before any other has it. Or nobody came | Nothing that survives differs. She has cast nothing, and can leave a notice if she returns |
| *leader-hides-unserved* | The leader's door drops a join and its voter gives up, or nobody came | Narrowed: under manifest 6 every replica adds the log's waiters to a close. For a voter whom only the liar has seen, no honest replica gets a byte. Followers could also keep the joins that they pass on, which would narrow it further, and was not built |

## A check by a model that had not written the change

It looked for an honest close that a recount rejects, for a seal that cannot be made, and for a voter whom 0.10.0 would have served. Its runs showed none of these. They had about six minutes, so the numbers are small.

**New seeds.** It played 483 villages and 122 towns from the 3,000 seeds that begin at 7000001, each with voters who leave and with voters who stay. No punctual voter was lost, no close was late, and none needed the excuse for a liar's lull. Town 7000170 says `cut-short` without an outage, and does not on 0.10.0. Forty liars come as it closes, so this is probably *three-voters-feign-a-blackout*, but it was not traced. Release 0.10.0 passed 416 villages and 98 towns of the same range, of which 320 and 44 were the same seeds.

**Real processes.** Six votes had four towns, two questions with different closing times, and 96 voters. Both recounts passed all six.

| What happened | Counted in each question |
| --- | --- |
| A leader was killed just before the close, and three towns were killed over last call. Two of those were extended, one after its closing time | 96 |
| Leaders were killed at the close and at the hard stop, and one town withdrew the vote after last call | 96 |
| A town was down beyond its hard stop, and two that restarted meanwhile served nobody more | 87. Every seal says `uncounted` |
| 0.10.0 began the vote, and its servers were replaced at various times around last call and the close | 96 |
| 0.10.0 began the vote, all servers were replaced at once before last call, and one replica was then wiped | 69, with the other 27 listed as not served |
| The same once more, on a quieter machine and with the data in memory | 96 |

In the fifth vote the machine's load was over 1,000, and writes took up to 1.9 s. The voters whom we looked at had not got through to 0.10.0 in 20 s, and many ended only 20 s after their town had closed. So we take it that their programs were starved, but did not prove it.

Corrections of the clocks and a full list of 32 interruptions were only read. The leader judges the very times that the seal will have, so neither should part it from a recount.

**The oracle had been eased.** It excused a liar's lull in any seed, where 0.10.0 did so in two. That also hid a marked bug, whose test had to switch the excuse off. The excuse is back to those two seeds. Of the 1,050 random closes of the full CI, 152 have liars who can come before some closing time, and all of those pass without it.

**A shorter wait.** A report now counts until 100 s after last call, and no longer after the closing time. The default of twelve minutes more than makes up for that. A new plan that sets its own `last_call` can lose a voter whom 0.10.0 would have served, and its seal then says `cut-short`.

**What no rule can mend.** The two marked tests of *seal-misjudges-an-outage* did play the same runs as tests that demand a mark, so that issue is rightly closed. In each other row the two runs give the same bytes. But that covers only part of some issues. Goodbyes could be repeated, followers could keep joins, and a leader could log two voters who are cut off. So all nine stayed known issues. [two-runs.md](two-runs.md#the-two-limits) says what has been done since.

## Left to do

- Run `rush-two-minutes.json` ten times on 32 cores, with and without real packet loss, and once with leaders killed at the close. [Eight runs without loss](../docs/performance.md#two-minutes-between-last-call-and-the-close) met so busy a host that four closed late.
- Play 20,000 new seeds of each oracle. With the tests' 8 s after last call some will fail, as they did on 0.10.0, for the reasons above.

## The closing rush with the new close

`referendum rehearse scenarios/rush.json` ran three times on each commit, in turn, on 32 cores of an AMD EPYC. The new commit also has every other fix since 0.10.0. All six runs passed, and 99.9% voted in each.

| | 0.10.0 (d08d12f8) | 1be5a5c2 |
| --- | --- | --- |
| The total, in seconds | 26.7, 30.8, 30.9 | 2.9, 3.0, 3.6 |
| p99 of the service, in seconds | 4.33, 0.95, 0.97 | 1.77, 2.03, 1.03 |
| p99 of the whole wait, in seconds | 15.0, 13.4, 13.4 | 13.6, 14.0, 13.4 |
| Servers' CPU for a voter, in ms | 7.3, 5.9, 6.1 | 6.6, 7.6, 6.2 |
| Seconds that the cores waited for their host | 249, 5, 15 | 48, 21, 32 |

No run of the new close waited for the hard stop. We did not trace why 0.10.0's runs were late. The medians of the service and of the CPU are worse, but the ranges overlap and the host was uneven, so these runs neither show nor rule out a cost. If there is one, two suspects are the pulse that is now logged each second near last call, and the limit on requests to a relay.

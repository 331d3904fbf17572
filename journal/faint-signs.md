# Faint signs of an outage

## The problem

An office ignored one voter who was cut off, two who hung up, any number who fell silent, and a voter who told of a short wait. If the voters' network then stayed down until the close, the seal had no mark. That was the known issue *outage-without-a-trace*.

A [policy that lets voters lodge sooner](waits-in-vain.md) also made four tests of the close lose voters. We had guessed that the close relies on those who still wait in line. The set-up of the three scripted tests bears that out: thirty voters fill the pool within a second, five or ten follow, and the network fails one to five seconds later. The old forecast kept those few in line, where the outage cut them off. With the first form of the new one they had lodged and said goodbye. The fourth test is a random close, which we did not trace. All four pass with the forecast as built.

## The options

| Option | What came of it |
| --- | --- |
| A busy office that suddenly hears nobody enters an interruption | Not built. It would mend all of the above, but calm evenings give the same bytes. A third of the random closes have their crowd stop 12 s before last call, at up to 110 voters a second, and the oracle demands a close on time and without a mark. In the four tests the crowd stops 5 to 8 s before. Only a threshold that is fitted between those could pass both |
| The last voter's device stays connected after her receipt, as a probe | Not built. It is the one way to get new evidence, and does not depend on the patience. It needs a change of the protocol, and a page that stays open |
| Believe faint signs under every plan | Not built. With 8 s after last call, one last voter who loses her signal would hold every total for 100 s. `line/testdata/returns.txt` demands the opposite for four sleeping devices |
| **Believe them wherever a report cannot keep a calm office open** | Built. That is so with 100 s or more after last call, and so by default. Other plans [have since got the mark](#a-mark-under-every-plan) |

The rule is that only a voter who is heard shows that voters can reach the office. If the last news is that one has been cut off, or that two have hung up or fallen silent, a report goes on until anybody is heard. A lone dropout is left out, because the oracle demands a clean seal of an evening that ends with one.

## What it gains, and what it does not

It adds the mark, and serves nobody more: a report never holds the doors past the default closing time. `faint_signs_test.go` has each sign, with and without a failover.

It also makes up for part of what a shorter patience takes away. A town with five voters a second used to have dozens in line, and now has about five who are lodging. An outage then counts as `reported` more often than as `cut-off`, and only the latter keeps the doors open until the hard stop. So in such a town an outage of 12 to 22 minutes could end with a mark, where the voters would have been served. [The check](#the-check) has measured that, and mended most of it.

No older sign became needless, since plans with short times still depend on them. All the marked tests of the known issue have 8 s after last call, so all still fail, and the issue stays for such plans. Three of them have no sign at all, and show the [limit](two-runs.md#the-two-limits).

## The check

A model that had not written the change found three faults, and each has a test in `faint_signs_test.go`.

**Needless marks.** An office notices a dropout seconds after she has gone, and took her for its last news although others had got through since. A loss now counts only if nobody has been heard since it happened. `TestOrdinaryEvenings` has the worst calm evening: voters come until last call and nobody after it, and the packets of 2% stop for good. Each cell has 100 seeds, and no close was late.

| Voters a second | Marked before | Marked now |
| --- | --- | --- |
| 1 | 6 | 1 |
| 5 | 23 | 7 |

So a federation of many towns should expect some marks on a calm evening. One latecomer who gets through ends the doubt of a faint sign. No mark makes a question undecided. A first form of this measurement lost 5% of the voters, and broke off wherever a town had not sealed on time, before the change as after it.

**A lost mark.** A new leader dropped the sign if the last voter had been heard over a minute before last call. It now goes on with it. A sign is still lost if the leader fails before it has noticed, or before that minute.

**Lost votes.** These are 150 towns of `TestLongOutages -in-towns`, with the default times. In 100 villages the patience made no difference.

| Patience | Punctual voters unserved | Seeds worse, and better | Seeds with a loss and no mark |
| --- | --- | --- | --- |
| 10 s | 965 | | 8 |
| 3.5 s | 550 | 2, 10 | 10 |
| **3.5 s, and a busy office that stops dead waits** | **459** | **2, 14** | **10** |

The shorter patience serves more, since fewer are in line behind a proxy that fails. But seed 95 lost 48 voters whom 10 s had served, and the new rule serves them. Still worse are seed 119, which loses one voter to an outage with no sign, and seed 135, which loses eight in place of six. In seed 81 the loss is halved and the mark is gone, since the power fails before the sign is noticed. The first row is today's code with 0.10.0's patience, and not that release.

The price of the rule is a total that waits for the hard stop if a rush ends before last call, its last voter's packets stop, and nobody else comes.

**New seeds,** all with a patience of 3.5 s, and before these fixes.

| Random closes | Played | Failed |
| --- | --- | --- |
| Villages from 11000001 | 390 | 11000065 closes 23 s late. A door that flaps kept a slow voter out for 9 s, and she tells of the lull. The wait is right, but the oracle knows no outage for that fault. It is left as it is |
| Villages from 12000001, with the default times | 230 | In 12000124 one liar ends a lull, and the seal has a mark. It is marked as *three-voters-feign-a-blackout* |
| Towns from 13000001 | 100 | 13000071 loses the one voter whom a failed proxy has cut off. It is marked as *outage-without-a-trace* |
| Towns from 14000001, with the default times | 150 | None |

All three fail with a patience of 10 s too. Village 9000848 is now marked as *lost-goodbyes-pass-for-a-blackout*.

After the fixes we played 300 villages from 15000001, and with the default times 150 villages from 16000001 and 100 towns from 17000001. Towns 17000030 and 17000035 close a second question about 40 s late, and did so before the fixes. Each has forty liars, and its seal lists the `cut-off` that twenty can feign. That is a [limit](two-runs.md#the-two-limits), which the oracle does not excuse with the default times.

## A mark under every plan

An office still ignored faint signs with under 100 s after last call, or under manifest 5. A new leader also lost one that its predecessor had yet to notice, or had noticed over a minute before last call.

Now every office notes every faint sign. Where a report could keep a calm office open, the sign goes on a second list, which holds no door. The close judges both lists together, and marks the seal if they are not made up. A pulse carries that list and the standing sign as they are, where the next leader used to guess from the interruptions. One who finds no names in the pulse counts those who have joined since the log's last ballot.

These are calm closes with 8 s after last call. The rushes are `TestCalmRushes`, with the dropouts of `rush.json` at 0.3 to 10 voters a second. The evenings are `TestOrdinaryEvenings` with that closing time, in which the packets of 2% stop for good. A close is late if it takes over 2 s.

| Rule | Of 400 rushes: marked, late | Of 200 evenings: marked, late | Of villages 1 to 500, the oracle fails |
| --- | --- | --- | --- |
| Before | 0, 0 | 7, 11 | 0 |
| **A faint sign marks the seal** | **0, 0** | **8, 11** | **0** |
| It also holds the doors, like any report | 0, 0 | 8, 12 | 7, which close 1 to 20 s late |
| One dropout is a sign too | 29, 0 | 11, 11 | 3, which are marked |

The wait of one unanswered dial was meant to be a sign, but never was, because the office takes a round trip too much off each wait. Villages 3000973, 3001118 and 21001349 lost 8, 55 and 7 voters under a clean seal. We first took that for a limit, but to believe it failed none of the 500 villages, and marks those three. The table predates that. With `-lost-dials 0.03`, 3 of 600 rushes are now marked, and none was before this section's changes. One of the three is due to that sign. One rush closes 12 s late, before and after.

Four real rehearsals had 28 towns and the voters of `rush.json`, at 200 a second on six busy cores. No promise was broken, and the totals took 2.0 to 2.4 s. We read the seals of two, and none of those 112 had a mark.

Three first forms marked calm closes that the oracle or a test wants clean.

| First form | What showed it | Now |
| --- | --- | --- |
| A hush counted however short it was | Village 152, in which it lasted 0.13 s | It must outlast two dials, since a shorter outage keeps nobody out |
| A silent voter was dated anew when her time to come back ran out | Towns 120 and 403 | She counts once, from when her answer was due. With the default times that had been a needless sign too |
| Any word of a wait from before the lull counted | Village 1262 | Not while an earlier report is being made up, which explains that wait |

The oracle wants a clean seal if two quit last on a calm evening, or one liar ends a lull. Both now get the mark under every plan, so a new seed can fail for that, as 12000124 does with the default times. We did not widen its excuses.

### What is left

In each case the office gets the same bytes from two runs. [The second check](#the-verdict-on-what-is-left) accepts only the last as a limit.

| One run | The other | What shows it |
| --- | --- | --- |
| A proxy fails under one voter, who is back after 16 s (town 13000071, village 2006075) | She gives up | Both end her connection without a goodbye. She is listed as not served. To mark every such seal took the calm rushes from 0 marks to 29, and to wait for her would hold every total for one dropout |
| One voter's packets stop, and the leader dies before it has logged that | She hangs up, and the leader dies | `TestALeaderThatDiesCannotSayWhetherItsLastVoterWasCutOff` compares all that the other replicas get. It takes a few seconds to notice, and up to one more to log |
| Nobody is connected, and nobody who was kept out gets in before the close (village 21001555) | Nobody comes | [The first limit](two-runs.md#the-two-limits) |

With short times a marked seal can still have lost voters, as in villages 2005084, 3000594, 21000983, 21001484, 21002034 and 24000163. The third row above is the attempt to serve them. It costs little in one town, but one late town holds every total.

### New seeds that had passed before

We played 2,160 new villages from 21000001, 460 towns from 22000001, and 220 towns in the dark from 23000001, all on 55083825. Ten villages failed, and each lost votes. Five of those had passed on 9353c82b or on 0.10.0, as had the marked village 5000379.

| Village | Cause | Now |
| --- | --- | --- |
| 21001344 and 21001586 | Voters told of a lull, and the leader failed in the second before its next pulse. We traced only the first | An interruption that voters have shown is logged at once |
| 21000965 | Two voters had waited for two dials. The office takes a round trip too much off a wait, so it believed that only of lines under 50 ms | Up to 250 ms of that is given back |
| 21000532 | The only one who told of the lull had joined just before it, and so was no newcomer. The older commits lose the same 23 votes, and pass because she comes a little later | A voter who has been away for longer than a failed door explains is heard like a newcomer |
| 21001734 | Not traced. The first voter is back 23 ms before the closing time | It passes, which may be chance |
| 5000379 | Three hung up, and the next leader took them for cut off. 0.10.0 had forgotten them | They count as having hung up, so three others who get through outweigh them. `TestAFailoverKeepsTheCountAgainstOldHangUps` passes too |

The last has a price. If a proxy fails for only some voters, the leader fails too, and others then get through, the doubt is dropped, as it was in 0.10.0. Without a failover it stays. That lost votes, and [has been taken back](#the-second-check).

Village 11000065 passes today. Town 13000071 and village 9000848 fail on both older commits too. So do towns 17000030 and 17000035, with the test carried over. Village 12000124 fails on 9353c82b, and we did not carry its test to 0.10.0.

After these changes we played the seeds below. That is far from 20,000 of each. The two in bold have [since been traced](#the-second-check), and pass. The other two are neither marked nor mended.

| Commit | Played | Failed |
| --- | --- | --- |
| 8409b194 | 480 villages from 24000001, 40 towns from 25000001, and 40 in the dark from 26000001 | Village 24000163 loses one voter, under a mark. It fails on both older commits too |
| 89c83223 | 660 villages from 27000001 | 27000317 waits until its hard stop, as on both older commits. **27000060 passed until these changes.** A liar ends a lull just before the close, and the seal has a needless mark. He says what the honest witness of village 8000749 does |
| 89c83223 | 100 towns from 28000001 | **28000023 passes on 0.10.0,** and fails from 9353c82b on. It loses one voter behind a failed proxy, now under a mark. We did not trace it |

## The second check

Another model that had not written them checked the changes since [A mark under every plan](#a-mark-under-every-plan).

**Lost votes.** The cure of village 5000379 had a new leader weigh inherited hang-ups afresh, and two voters on another network were then enough to drop the doubt of six. In `TestAFailoverDropsNoDoubtOfAProxyThatHasFailedForSome` the office closed on thirty who were kept out, and the other eight missed their floor. Before that cure all 38 were served, as they are without a failover. The village gets the same signs, and a late total is the lesser harm. So the cure is taken back, and that village and `TestAFailoverKeepsTheCountAgainstOldHangUps` have their old marks again.

The urgent pulses lost votes too, in village 31000914, which both older commits pass. Four in line hung up. That was a new sign, so a pulse went at once, and it no longer named them, because they had yet to be judged. The leader paused 0.1 s later, and the next did not wait for them. Near last call such voters now stay named until they have been judged.

**The seeds.**

| Seed | Cause | Now |
| --- | --- | --- |
| Town 28000023 | It was no regression. The harness of 0.10.0 let a failed proxy answer a dial, which brought the voter back 3.5 s sooner. With today's proxy 0.10.0 loses her too. But the loss was real: two punctual voters told of the outage, and were ignored, because a slow voter's join had come 1.3 s after last call | A lull that has kept a punctual voter out counts for her questions, even if it began just after last call. All are served |
| Village 27000060 | A liar says that he began 1.8 s before a lull. That was only a faint sign, so the office marked its seal and did not wait. Village 8000749 got the same word, and lost two voters | The word is believed up to 3 s before a lull, which is how long an ordinary dial may take. Village 8000749 serves all, and has lost its mark. In 27000060 the seal is clean, but the liar earns one way back, which is [the second limit](two-runs.md#the-two-limits). The oracle is unchanged. One who claims an earlier start can still cause a needless mark |
| Town 13000071 | The office waits 11 s for one slow voter who has fallen silent, and she is back 1.2 s later. A second has hung up at her door before the leader met her, which counts for nothing. Nobody tells of the outage before the close | It still fails, and keeps its mark. She is listed as not served |

A first form of the first fix took a witness's word for every open question. A script in `kept_out.txt` rightly forbids that.

**The replaced tests.** The old failover tests did demand the wrong thing: their twelve hang up as they would behind a failed proxy, and a leader that lives doubts that too. But the new ones allowed either seal. Of their twelve runs without a later voter, eight now demand the mark, and four a clean seal as before. The three scripts were exact already. In `waiters.txt` the leader dies 10 ms after ten goodbyes, and the next gets what it would after ten hang-ups. A leader that lives longer could log such goodbyes, and does not. That needless mark is among the known issues.

**What held.**

- An urgent pulse needs a new interruption, and two of one cause merge unless a way back lies between them. We had up to 300 voters vanish and boast of waits for 125 s, in 16 patterns. The most was 147 pulses, of which the largest had 263 bytes, and at most 29 were urgent.
- By reading, the log's latest waiters depend only on the entries that were applied, and a restart applies them all again. They are at most 64. Only a new leader reads them, and they can add a mark, or a report under the default times, but no count.
- We found nothing in the two changes to the guestbook, which we only read.

**Real processes.** Four towns had 797 voters, and 8 s after last call. On a calm evening all voted, no seal had a mark, and the total took 0.11 s. Then we hung the voters' connections of three towns for 5 to 7 s over last call, and killed the leader of one. All 786 who stayed were counted, and the seals list the 11 dropouts. One town waited until its hard stop at 30 s, and has a mark. Both runs predate the fix of village 31000914.

**New seeds.** 300 calm rushes with `-lost-dials 0.03` had no mark and one late close, before the changes to the lull and after them. We played 2,400 villages from 31000001, and three failed. One was 31000914. The other two are neither mended nor marked.

| Village | What happens |
| --- | --- |
| 31002249 | A proxy fails for 34 s, and the leader pauses. Its successor sees one hang up, and others do so at their doors before it has them in line. The seal is clean, and 54 are unserved. It fails on both older commits too |
| 31002395 | A liar ends a lull, and says that he began 4 s before it. The seal has a needless mark, where both older commits gave none. To ignore such word again would hide the loss of his honest twin's neighbours |

After the last fix we played 600 villages from 32000001, 80 towns from 33000001, and with the default times 100 villages from 34000001. Villages 32000287 and 32000526 close 5 to 15 s late, and in the second four liars vote. In each a door has failed, and a voter tells of a lull. Both fail on 55083825 too, and are not marked.

### The verdict on what is left

| Case | Verdict |
| --- | --- |
| No sign at all | A limit. An office that ever closes a calm evening closes this one |
| One dropout | No limit. No wait is long enough for every outage, but a mark would end the hiding. It costs 29 needless marks in 400 calm rushes, and a cost is no proof. guarantees.md had listed this among the limits, and no longer does |
| One voter is cut off, and the leader dies before it has logged that | No limit. The two runs do give the same bytes, but a new leader could mark both, and only an office with a failover would pay. Nobody has tried that. The case is also wider than was said: early in the day a new leader misses nobody whose ballot is held, however many were connected |
| A marked seal that has lost voters, with short times | No limit. To hold the doors made 7 of 500 villages 1 to 20 s late, and the order of harm puts a lost vote first. The oracle demands that those close on time, so it would have to change too |
| A faint sign, and then a voter on another network | No limit. It was missing from the list. The office could wait for more than one, as it does after stronger signs |

So *outage-without-a-trace* stays a known issue.

## The last check

A model that had written none of this read 49a38cc9, a7f2e8a1 and 1ea94f68, and compared 7594cfef with 55083825. It changed no code.

**New seeds.** All 100 towns from 42000001 passed. Of 1,200 villages from 41000001, two failed. Both lose the same number of voters on 55083825, and neither is traced, mended or marked.

| Village | What happens |
| --- | --- |
| 41000908 | The office pauses for 10 s, and the voters' network fails meanwhile for 34 s. If held voters stay connected, seven are unserved, and the seal of the first question, which lost four of them, **has no mark** |
| 41000936 | The voters' network fails for 12 s while the other offices pause. Two or three are unserved, under a mark |

Village 31002395 still gets its needless mark from one liar, which *three-voters-feign-a-blackout* now says plainly.

**Aimed outages.** [A sweep](faint-signs-sweep.patch) has up to eight voters, many with round trips of 0.7 to 1.5 s, and 8 s after last call. Their network or proxy fails once about last call, and in a third of the seeds the leader dies within 6 s.
It is built to be hard, and does not set apart outages that leave no sign. A loss is hidden if the seal has no mark, and lists fewer than were lost. Each column has the same 3,000 seeds.

| | 55083825 | Before 1ea94f68 | 7594cfef |
| --- | --- | --- | --- |
| Punctual voters lost | 1,953 | 1,858 | 1,858 |
| Seeds with a hidden loss | 653 | 465 | 467 |
| Seeds with a mark and no loss | 46 | 254 | 247 |

Against 55083825, 59 seeds lose fewer voters, and no seal hides a loss that it used to show. **Two seeds lose voters who used to be served:** four in seed 234 and three in seed 2558, both under a mark.
In each a pulse has named two voters. The leader then loses one of them, which is a new faint sign, so another pulse goes at once. It dies 0.2 s later or less, and the next leader waits for nobody.

| Seed | What the urgent pulse says |
| --- | --- |
| 234 | It names both, but no longer says that the lost one is expected in spite of her answer. So the next leader expects only one. That began with c9f49cbf |
| 2558 | It names nobody, since one hang-up is not named, and one voter is too few |

That is the kind of fault that a7f2e8a1 mended for four hang-ups. By reading, 55083825 would have said the same in its next pulse, up to a second later. So the gap is old, and now opens sooner. A cure would keep every name until its voter is back or judged. We did not try that so near a release, nor the default times.

**1ea94f68 has a price.** It saves seven needless marks, and takes the mark from two seals that were right to have it. In seeds 1179 and 1308 the only witness has a round trip of about a second, and has lost one dial. Four voters and one are then lost under a clean seal, as they were on 55083825. *outage-without-a-trace* now has both cases.

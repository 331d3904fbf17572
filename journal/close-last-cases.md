# What is left of the close, and why

The close had six open wrong answers, and some needless marks. This page has the arguments for those that we could not mend, and the attempts that failed. The fixes are in [bugs](bugs/README.md): [the deadline](bugs/one-straggler-voided-a-deadline.md), [a wallet's tries](bugs/join-left-out-the-wallets-tries.md), [a trickle](bugs/trickle-got-the-weaker-mark.md), [slow clocks](bugs/slow-clocks-and-few-keepers.md), and [two signs that reached no seal](bugs/signs-that-reached-no-seal.md). A model that had not written them [has judged two of the arguments](#a-check-of-these-arguments).

## A second device under a firm deadline

*No office can serve this voter and refuse an honest latecomer, however long it waits.*

| One run | The other |
| --- | --- |
| Ada tries at 19:59 on a phone that has no signal, and puts it away. At 20:05 she types her code into a laptop | Ada stays at home. At 20:05 she types her code into a laptop |

The phone has sent nothing, and never does. So the laptop and every server get the same input in both runs, for ever, and waiting adds nothing. The first run has a punctual voter, and the second a latecomer whom the law's deadline excludes. A plan must choose. One that names `closes` serves both, and keeps the promises about a second device whole. One that names `deadline` refuses both.

| Way out | Why it is none |
| --- | --- |
| Take her ballot provisionally | Whoever decides later has the same two runs before him |
| Ask her whether she has tried before | It is the one piece of new evidence, and it was not built. Every refused latecomer would be offered a button that counts her vote, and nobody could check the answer. The deadline would then bind only those who choose to be bound, which is the plan with `closes` |
| Have the phone hand its try to the laptop | That is the same wallet, and it works today |

She has not lost her vote at the refusal, since the phone is served until the closing time.

The same holds for **a clock that is set between two tries,** if the first reached no server. A try at 19:59:40 by a clock that is an hour fast leaves the same wallet as one at 20:00:20 by a clock that is 40 s less fast. A clock that counts from the device's start would tell them apart unless the device has restarted, but a browser has none that outlasts its page. We did not build that for `vote` alone.

## A voter who gives up at a door that is cut off

*No seal can list her, and a mark would be on every seal of a town with a dead replica.*

In one run a replica loses its power. In the other it loses its links to all servers, a voter joins at its door, gets no ticket, and leaves for good. The other servers get the same input until that replica is back, which may be never. To wait helps only if the cut ends before the hard stop, and it would hold every total for ten minutes whenever any replica of the federation is dead. If the door is back before the close, it hands her join in today.

A mark on both runs is possible. But it would say that all of a town's non-voters may have been kept out, for the very fault that an office is built to survive, and in which every voter who stays is served by another door within seconds. She has also been promised nothing: the door [gave her no ticket](tickets.md), so she stands where a voter stands whose dial reached nobody, and who gave up. Her wallet has her try, so she is served or leaves a notice if she ever runs it again.

## Ringing back against voters who hung up

Two last dropouts who hang up or fall silent mark a seal, and three can hold a town with short times. The [ring](ringing-back.md) does not count against them, because a proxy would answer for its voters. A door now knows of most proxies, so we let the ring count against every voter who is not known to be behind one. [This patch](ringing-back-hang-ups.patch) does that.

| | Today | With the patch |
| --- | --- | --- |
| 200 calm evenings with the default times, whose dropouts come back: marked | 0 | Not played |
| 200 more, whose dropouts never do, and are 6% of the voters: marked | 5 | 1 of those 5 |
| Village 5000379 | 60 s late | On time |
| 200 long outages, where the office does not know of its proxy: further seeds with a loss and no mark | | **1, with 17 voters** (seed 164) |

The last row is the other side of the same bytes. A proxy that only voters use, and that keeps their addresses, closes its connections just as their programs would, and its kernel answers the ring. By our reading, so would the kernel under the rehearsal's own fault `cut_voters`. A hidden loss is worse than a needless mark or a late total, so the patch is not in the product, and village 5000379 stays late. What would decide both is an answer from a finished voter's *program*, which no proxy can give. That needs clients that stay connected for a minute.

We could not reproduce the nine towns of [run 21](power-cut-runs.md#the-deciding-runs) whose reports never ended. Their dropouts all came back, and those mark nothing in the simulator. With the default times such a report holds no total.

## One voter who is cut off as the leader dies

The next leader cannot know whether she hung up or was cut off, and takes her for a dropout. [This patch](last-comer-marks-the-seal.patch) has it take her for a sign, which does mark that outage. But it also marks every seal whose last voter gave up during the office's own failure, although the seal lists both her and that failure. Seven tests demand a clean seal of those bytes, such as `TestAPowerCutForgetsNobodyWhoHasATicket`, and so does the promise that a seal which accounts for every voter has no mark. So the case stays in *outage-without-a-trace*.

## Forty liars under the default times

Eight of 500 towns closed a second question 9 to 41 s late. In each, twenty liars or more got in while that question was still open, and said that they had been kept out. Twenty honest voters behind a narrow link send the same bytes, and those behind them must be served, so the guarantees allow this wait. The oracle now states it for the default times: at least twenty liars got in, the seal lists a `cut-off` that meets them, and the close comes within one way back of the last.

## Excuses

| Excuse | Now |
| --- | --- |
| A mark that liars have caused | It is again what it was before ef893f40: three liars within a way back of the close, and never in a run that is played without excuses |
| A lull that a liar ends, in any seed | We put back the list of seeds that 0.10.0 had. Villages 283 and 316 of CI's range then fail, and they close as late without today's changes. In each a liar ends a lull that the seal lists, which is the [fifth pair](two-runs.md). A list of seeds would break with each change of timing, so the excuse stays |
| `shutting.TestAnInterruptionCanOnlyAddTime` | It stays. Half of its 10,000 cases make the old demand, and the others test a part of the rule that 0.10.0 lacked |
| `TestSlowVotersCannotPutOffTheHardStop` | It stays. Its old form demanded that nobody be saved, which held only by the luck of one seed |

## A trickle behind a lull

This is open. With 8 s after last call, a narrow link can first show as a lull. The office then takes all who trickle in during the way back for voters who return from that lull, and closes on the rest with no mark. In the simulator that left out 137 of 160. Until the doors shut, both runs give the same bytes, and `TestStragglersAddNoSecondWayBack` demands that close. With the default times the trickle outlasts the way back, and is seen. It is a case of *outage-without-a-trace*, and `TestATrickleBehindALullIsServedOrMarksTheSeal` is marked. The [eleven voters](guestbook.md) whom a town at full size told *unheard* under a clean seal would fit it too, but nothing is left of that run by which to tell.

## A check of these arguments

**The voter at a door that is cut off is a limit.** The other servers get the same input as if that replica were dead, and it may never come back. So no wait decides it, and she was given no ticket.

**The second device and the clock that is set stay bugs.** The two runs are the same for today's programs. But each has a way out that was named and not built: her own word, which the office already takes from her device, and a steady clock. So each has a marked test.

Another such model read the remaining arguments. None of them shows that no fix exists.

| Case | Verdict |
| --- | --- |
| Village 5000379 | A real attempt has failed, for a sound reason: a hidden loss is worse than a late total. A way out is named and not built, so it stays a marked bug. It is a regression since 0.10.0 |
| One voter who is cut off as the leader dies | A trade against needless marks, which the patch shows to be possible. It stays a bug |
| Forty liars | Sound, since twenty honest voters send the same bytes. The oracle allows a wait that it did not allow before |
| A lull that a liar ends | The excuse is still wider than in 0.10.0, and rests partly on the office's own seal. So that part of the aim is not met |
| A trickle behind a lull | The same bytes come only until the doors shut, and a mark needs no wait. It is rightly called open |

## What a false sign does to a deadline

That model also played calm towns with a `deadline` on real processes, with 105 s after last call. Each town had one event in the half minute before the deadline, and then latecomers. All sealed on time and with no mark.

| Event | Latecomers |
| --- | --- |
| None, also with one address for all voters, or with a dead replica | Refused |
| Health checks, and connections that say nothing | Refused |
| The last voter hangs up, or her packets stop | Refused |
| One abandoned TLS handshake | Refused |
| **Two abandoned TLS handshakes,** which need no credential | **Counted** |
| **The last voter hangs up, and shares her address** | **Counted** |
| **Her packets stop, and a scanner leaves connections idle** | **Counted** |

Without latecomers, two abandoned handshakes and the dropout with a shared address each had the seal say `cut-short`. A health check that connects and resets at once voided no ring.

In the last three rows the seal lists a `reported` interruption, so the guarantee holds to the letter. But nobody was kept out, and the cost of [those signs](bugs/signs-that-reached-no-seal.md) had been given only as a needless mark. We tried no fix. A way that loses long packets gives the same stuck dials, and without the waiver its voters would be refused on a second device. It is *false-sign-waives-the-deadline*.

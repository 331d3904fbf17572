# Machines whose links are full

It goes on from [where the time goes](where-the-time-goes.md). [The reference](../docs/reference/network.md#a-machine-whose-link-is-full) has the rules that came of it.

## The problem

At full size a sixth of the machines were slow, and their trouble outlasted the last arrival by two minutes. The run's data show why.

- **Dials that could not finish kept the links full.** At the end machine 77 accepted about 90 connections a second, while its kernel had 10,000 time-outs a second. By our reading packets waited for over 5 s, so voters gave their dials up. The kernel answered each again and again, and the voter's rejected each answer.
- **The gate could not see that.** It goes by the lobby, which such a dial never reaches. On the worst machines several gates dropped nothing at all. About two thirds of the dropped dials were at sound machines.
- **Leaders stayed where they were.** A late message is not silence, so followers kept them. And a slow long message counts as a sign of a thin line, which forbids a handover. There were 91.
- **A slow keeper held up its peers.** An office's last replica passes large pieces on. Sound leaders called a sound keeper late 5,694 times where that replica's machine was bad, and 362 times where only the first's was.
- **Runs went to all relays in turn,** the slow ones too.

## In small

[slow-machines.sh](slow-machines.sh) rehearses eight towns with 110 voters a second on three cores. Two of eight pretended machines each have one link with a queue of ten seconds. It needs about 2,100 packets a second, and usually has 2,800. For 30 s it has fewer.

Before this work **the queues never drained,** with 1,300 packets or with 900, and nearly half of the voters had no answer when we stopped it 85 s after the cause. Two fifths of the packets were the kernel's answers to dead dials, and the rejections of those.

A first version had the queue on the way out, where TCP holds each connection to four packets. That understates the queue, and overstates how slow the links are. It was run to its end once: 55.8% voted, and there was no total.

## The rule

A replica measures the queue on its own machine's link, by how soon the kernels of six peers acknowledge a few bytes. It then gives way, and remembers nothing once the queue has gone.

| Other measure | Why not |
| --- | --- |
| TCP's mean round trip | It lags by eight samples, and an idle link keeps an old one. It only starts the soundings |
| An echo by the peer's program | A busy peer would look like a queue |
| The handshakes of voters | In a collapse none ends, and a village's few voters may all have bad lines |

## What was measured

Each figure is of one run with the same seed. Other programs shared the cores, at times to the full, so **equal runs differ by a factor of two or more.** Without a fault the mean stay is 4.7 to 5.1 s, most of it for company, and the p99 of `service_s` is 2.3 to 3.8 s.
The last column is when the queues had drained, of which 40 s is the best possible.

| Packets a second | Build | Mean stay | `service_s.p99` | Total | Drained at |
| --- | --- | --- | --- | --- | --- |
| 1,300 | Before | | never | never | never |
| | **Now** | 7.4, 10.2, 20.1 | 22, 36, 57 | 7, 22, 32 | 45, 50, 70 |
| 900 | Before | | never | never | never |
| | **Now** | 14.7, 27.2 | 62, 82 | 31, 35 | 75, 95 |
| 1,600, for good | **Now** | 9.3 | 31 | 21 | 60 |

In all of those at least 98.3% voted, where 99.7% do without a fault.

Each rule was then taken out by itself, at 1,300. That build still spared keepers, and took the first successor that had room.

| Without | Mean stay | The same in the four towns with no slow replica | p99 | Finding |
| --- | --- | --- | --- | --- |
| Nothing | 9.2 to 13.4, in five runs | 5.8 to 9.0 | 36 to 58 | |
| Dropping dials | | | never | **It never drained.** This is the cure |
| The handover | 15.7 | 7.2 | 68 | It drained at 90 s, in place of 50 to 65 |
| Passing nothing on | 10.8, 23.9 | 8.9, 15.0 | 41, 75 | It probably helps sound towns |
| Longer patience for slow links | 12.7 | 8.4 | 55 | Within the noise |
| Passing slow relays over | 10.0 | 6.6 | 44 | Within the noise |
| A leader's ignoring its follower's queue | 11.1 | 7.5 | 43 | Within the noise |
| Keeping little unsent in the kernel | 9.2 | 5.5 | 47 | No gain shown |
| Sparing keepers | 7.4 to 11.6, in four runs | 5.8 to 7.5 | 27 to 53 | No gain, so it was removed |

Asking a keeper behind a queue less often showed no gain either: at 900, the mean stay was 17.6 and 20.0 s without it. The rules whose gain did not show are kept because each is small, and its test shows by a count or a bound what it prevents.

Two other cases were run once with each build.

| | Before | Now |
| --- | --- | --- |
| The same machines' processes stand still for five sixths of the time, and their links are wide | p99 17 s | 8 s. Both recover |
| A city with a waiting room overloads its own links, of 4,500 packets and a queue of a second | Mean stay 23.9 s; total after 42 s | 23.1 s; 52 s, with two handovers |

## What failed

| Tried | Result |
| --- | --- |
| Sending a keeper behind a queue no copies while the others are enough | No gain. We suppose that the backlog then falls due at the worst time, with a new leader or list. It also thins the copies out. [The patch](slow-machines-spare.patch) has it |
| Reporting a queue only after two whole soundings | The queue grew faster than it was measured. At 900 the first handover came 21 s after the opening, and now comes after 13 s |
| Asking followers whether they have room | The question waits in the same queue. They now say so in every message |
| The first follower that says so | It was often on the other slow machine, had not noticed yet, and then kept the lead for 30 s. The leader now takes the one that answers soonest |

We first took the shut gates for the cause. It was the open ones.

## What is left

1. **A door that drops a dial near last call delays its town's close** by a way back, although the other doors took the voter. The embargo makes that everybody's delay. The close already allows for a minority of silent doors, so it could count only a majority's drops.
2. A town with two replicas behind queues can take 10 to 40 s to elect its successor, and a town with three slow keeper offices waits for them.
3. A small office's voters all dial replica 0 first, and go on at over a packet a second while nobody answers. At 900 packets those dials alone take two fifths of the link.
4. TCP fills any queue with copies of logs while the link is too slow for them. Nothing bounds that yet.
5. The rehearsal cannot make such a queue by itself, so CI has no scenario for it.
6. The capital's backlog after its failover, and the dials between servers at the close, were not traced.

## The check

A model that had not written the change read it, and found two faults. The runs above were made before both fixes, and were not repeated.

- **A relay that was merely quick drew every run.** It gave its keys at once and never mixed, while the others were 0.4 s away. In the simulator it got all 20 runs, and the voters had to lodge. No ballot was lost. Now no relay is passed over for one that has failed or held up one of its last eight runs, or left a voter out (`TestAQuickRelayThatSpoilsItsRunsDoesNotGetThemAll`). A quick relay that mixes each run within 1.5 s still gets them all.
- **Far peers passed for a queue,** whenever one peer in the office was slow. A sounding took off the distance of the nearest peers, although far ones had answered. At 0.6 s from the other offices, both sound doors would have dropped most dials. Each peer is now allowed its own distance, up to 0.7 s (`TestFarPeersDoNotPassForAQueue`). That was found by reading, and the test has made-up times. The price is that a link which was made behind a queue hides up to 0.7 s of it.

A later check found a third. **The lead went again and again to a peer that reached no other office,** since room was all that the leader asked for. That peer could not be elected, and gave the lead back. In the simulator nothing counted in 39 to 44 of 60 s if the third replica was dead, and in 23 to 29 if it had a queue too. A replica that has lacked its keepers now offers no room until it reaches them again, so one attempt is lost, which takes up to 5 s (`TestLeaderBehindAQueueDoesNotLoseTheOfficeToAPeerThatIsCutOff`). Having the peers try the keepers first spared that attempt too. We dropped it, since the question would wait in the queue before every handover.

A test with real sockets shows that dials which are dropped for a queue are reported as turned away. The rest was only read, and no whole server was run.

| Question | Answer |
| --- | --- |
| Whom does a sounding reach? | Only replicas to which a link is open. It dials nobody, and an idle replica has no new timer |
| Can a liar or a starved process show a queue? | A liar holds up only its own acknowledgements. Time in which the process stood still does not count |
| Is a dead link noticed as soon? | Yes, if its round trip was under a quarter of a second. A slower one gets four round trips more, and 20 s at most |
| Does an entry count with fewer keepers? | No. The rule is untouched |
| What if every door has a queue of 0.7 s from another cause? | Each lets one dial in 32 through, however few voters there are. Nobody has measured what that does to a village |

# The roll call, and blackouts

Superseded by [lost-time](lost-time.md).

It changes how [lost-time.md](lost-time.md) admits and counts, and keeps its way back.

## The problem

One guess, that the office was *calm*, decided three things: how long to wait, whose word to take, and whether the seal could count. Whatever made the office wait also let liars in and spoilt the seal.
Whatever it did not see, such as a failure of the voters' network, did neither.

## What we built

- **Count.** A join leaves a claim, which does not expire. It goes into the log within 0.2 s if its voter leaves the line, 2 s if it drops out of a run, 10 s if it stays, and from 1.2 s after last call.
- **Admit.** The first time that the office is calm, 5 s or more after last call, it logs that it has heard everyone. After that and the closing time, it serves only voters whom it has met.
- **Uncounted** now means that this moment never came. An outage after it costs time, and leaves the count whole.
- **Wait.** A leader also counts as trouble that its voters' connections die together, or that no other office answers.

| option | what came of it |
| --- | --- |
| Always wait the longest way back, 19 to 35 s | Not built. It delays every total, and still misses any longer outage. The oracle passes without it, but for outages that leave no trace |
| Signed tickets | Not built. They change the join, the wallet and the browser's storage, and cost a signature for each voter. The log says the same for one or two entries a close |
| Have waiting voters answer each beat | Not built. A frozen tab would look like an outage. The kernel's acknowledgements say the same, and need no new frame |
| `TCP_USER_TIMEOUT` | Not used. A thin line that is busy uploading acknowledges late, and would be cut. We ask whether any packet at all has come |

## What failed on the way

- **Any three voters who left together held the office open to the hard stop.** A test whose crowd is stopped at once showed it. A goodbye now counts for nothing, a closed connection for 15 s, and only packets that stop for as long as it takes.
- **A slow voter's join, in flight when the network failed, ended the blackout.** A join no longer wipes the count of those lost.
- **Voters who were waiting for their receipts were not counted as lost,** so an office that went dark in its last run closed on 81 of them.
- **One voter could feign a blackout,** since we counted connections and not voters, and each loss put off the final batch even past `LastRun`. A model that tested the fix on real processes found it: 35 voters were unserved with no fault.
  It also found three blackouts that went unseen: among voters who had a gathering, in a run that most had answered, and beside one voter on the office's own network. Packets that stop now count whatever their voter was doing, and a few who stay veto nothing.
- **A voter who hears nothing says goodbye,** which gets through if only the way to it has failed. We had looked for a retransmission, which comes later. A goodbye that leaves a beat unacknowledged now counts as packets that stop.
- **A leader that died in a blackout's first seconds took the line with it.** In the last minute the log now says how many to expect back.
- **Any voter who got through ended a blackout, and a line of three vouched for the uplink.** Both could be on another network. [partial-blackout.md](bugs/partial-blackout.md) has the rule that replaced them.
- **A latecomer on another network, or an earlier question's last call, hid a blackout.** Losses now count if they may have begun before any open question's last call. That can hold the earlier question until its voters are back.
- **Three liars could feign an outage** by pointing at any earlier moment when the line was empty. That span must now have just ended.

## What no protocol can tell apart

Take two evenings on which an office hears nothing from before last call until after the closing time. On one, Ann began before last call, and her network was down. On the other she began after the close, and lies.
Every server gets the same bytes at the same times. So an office serves both or neither. We serve both if the office has its own sign of an outage over last call, and else neither, and count both.

An outage of the voters' network while fewer than three are connected, which lasts past the closing time, gives the office the very input of an empty town.

## Why a time signed by another office does not help

If only the office is down, a punctual voter could fetch a signed time from another office, and a latecomer could not. A stamp keeps a liar out only if voters without one are refused. So the question is when the office may refuse them.

| it refuses those without a stamp | what follows |
| --- | --- |
| After every outage | Whoever's own network was down has none, and loses the vote that it gets today |
| After an outage of its own machines | A power cut takes the town hall and the town's network together. An office that was dark cannot know which it was, so these are Ann's two evenings again |
| If some of its voters did get stamps | They may have been on another network, which is [a bug that we had](bugs/partial-blackout.md). And a few voters could then shut out everyone whose network was down |

Each gives up the promise that whoever asked by last call is served through an outage, and takes honest votes in a plain fault to stop liars who have such a fault to hand.

Nor would a stamp stop the harm, which is a vote cast in knowledge of another town's count. It shows that a voter asked, and cannot show what it had chosen: a ballot that is tied to a credential is not secret.
Whoever means to wait for the count can fetch a stamp before last call, as it can join and leave today, and choose later. Only liars who had not thought of it beforehand would be stopped.
What would end the harm is to publish no count until every office has closed, and then one failed town holds every total. This is an argument by a model; no stamp was built.

So lying latecomers still get in after an outage that begins before everyone is heard, and ends less than a way back before the closing time. That includes one that ends before last call, since honest voters are still backing off. `TestAnOutageOverLastCallLetsNoLyingLatecomerIn` shows that, as a known bug.
Three voters can feign such an outage if they are a fifth of the line, and a lying door can report one.

## What it costs

- Two to five more log entries at each close, up to eight more while a line grows in the last minute, one for each voter who leaves the line, at most five a second, and one every 2 s while voters wait long.
- A ping to another office twice a second, from a minute before last call. A write of 13 bytes as often, with no sync.
- After short trouble near last call the close comes up to 4.8 s later.
- `not-served` now includes voters who joined and went away for good, so more results say that they could have changed.
- An office that loses the packets of a fifth of its line, and gets back neither half of those voters nor four times as many others, waits until its hard stop.

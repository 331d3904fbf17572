# One outbox and one proposer

## The problem

Offices tell each other things over links that lose messages, so each sender repeats until it has an answer. That loop was written six times, each with its own timer. Only two asked whether the office's line was full, and one never backed off. "Do not propose this entry again while it is on its way" was written five times, with three different rules. Earlier bugs came from one copy lacking what another had: [polls that jammed a thin line](bugs/polls-jam-a-thin-office.md), [a list of cancellations that did the same](bugs/cancel-list-jams-a-thin-office.md), and [an uplink filled with repeats](bugs/slow-uplink.md).

| Sender | Pauses before | Waited on a full line | Longest pause now |
| --- | --- | --- | --- |
| Seals | 250 ms | Yes | 250 ms |
| Questions to holders | A quarter of the wait, up to 2 s | Yes | 2 s |
| Notices of extensions | 250 ms | No | 2 s |
| Returns of paper ballots | Doubling, up to 4 s | No | 4 s |
| Withdrawals | Doubling, up to 4 s | No | 4 s |
| Boards of officials | Doubling, up to 8 s | No | 8 s |

## The design

[`outbox`](../internal/node/outbox/outbox.go) decides when to send, and its owner decides what. The owner works that out from the applied log in each round, so there is no queue that a failover or a restart could lose.

[`proposer`](../internal/node/proposer/proposer.go) has one rule: a leader keeps an entry for as long as it keeps its term. Returns and boards used to wait 5 s and 2 s for their entries instead, and so proposed them again on a slow log. The package has two types, because after a failover either the sender asks again or the replica does.

## The options

These were weighed by reading the code and its tests. Only the chosen design was built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What does the outbox keep? | Only times | A queue of messages. Each protocol has its own acknowledgement: a hash, a count of filings, a closing time. Returns also change their recipient and their content between rounds |
| How do pauses grow? | A quarter of the wait | Doubling. It would delay totals, since questions to holders went by the quarter. The price is paid in an outage: in its first 16 s a return is sent 17 times, where it was sent 8 times |
| Do seals back off? | No | A total must follow within 250 ms of a healed link, which `TestATotalWaitsForACutOffChildAndSaysSo` checks after a cut of five minutes. A seal is small, and goes to one replica in each round |
| Does a full line hold back news? | No, only repeats | Holding back both. Any peer can pretend to be slow, and could then delay a total by 20 s |

Each seal now has its own outbox. With one for all, the seal of each question would have sent all earlier ones again.

## What stays apart

- The **embargo's** reports are never acknowledged. The parent stores nothing of them, so they go on until the seal, and one that was held back would delay every town's count.
- A town's **disclaimer** of an extension and a parent's **reminder** have no acknowledgement either.
- The **mixer** paces batches by a window of bytes, and turns to another holder instead of repeating.
- A **parent** keeps seals and declarations on their way into its log by itself. A declaration waits there for conditions and can lapse, and a follower passes a seal on every 250 ms, where a backlog would back off.
- The desk for **voters' notices** gathers many into one entry, and has one entry under way at a time.

## The numbers

These are the messages of six simulations with one seed each, before and after seals, returns, boards and withdrawals had moved. A change in timing also changes the simulator's later random delays, which can move a count by a few either way.

| Simulation | All messages | Of the kind that it exercises |
| --- | --- | --- |
| `TestEveryoneIsCountedAfterOneVisit` | 434,255 and 434,255 | Seals: 66 and 66 |
| `TestNoQuestionAddsTheKeySetToTheLogAgain` | 20,863 and 20,881 | Seals: 725 and 724 |
| `TestABookOfSeveralDeliveriesArrivesWhole` | 3,789 and 3,765 | Returns: 144 and 144 |
| `TestAWithdrawnVoteTakesNoReturn` | 3,128 and 3,128 | Withdrawals: 108 and 108 |
| `TestAReplacedOfficialSignsNothingMore` | 8,521 and 8,486 | Boards: 606 and 588 |
| `TestAnOfficeItsHoldersAndItsParentShowAnExtension` | 2,828 and 2,828 | Extensions: 162 and 162 |

Only the first was counted again once notices and questions to holders had moved too. It gave the same figures, with 534 messages to and from holders. The time of a total was not compared directly. No first copy leaves later than it did, and `TestTheTotalWaitsForNoTimer` still holds.

Without tests, comments and imports, `internal/node` went from 22,576 to 22,564 lines. With comments and imports it grew by 69.

## The wrong guess

A review expected this change to delete about 600 lines. It saved no lines. The timer of each loop was only 10 to 20 lines, and the rest of those files is the protocol: whom to believe, what an answer means, and whom to pass by. The two new packages take as many lines as the copies did. What is gained is that the rules are stated and tested once, and hold for every sender.


## The check

A model that had not written the change read each sender for a statement that is never sent again, and each user of the proposer for an entry that is never proposed again. It found neither. The replica applies every entry of a leader's term, with or without effect, so a refused return or board is no longer under way either.

It planted 26 faults in the two packages, and their tests missed six. Those were a long round that got no more time on a full line, two timers that were not cancelled, two entries that stayed in memory, and a backlog that tried again only once. The tests now find all 26.

A full line can hold back a repeat for longer than 20 s, since that time starts anew with each batch that the town has mixed. It ends when the mixing does, which is before the town's seal, so it costs only time. A notice of an extension, a board or a withdrawal waits that long only if its first copy was lost.

# Lodging on the page

## "Held" ends the visit

A held ballot needs nothing more from its voter, so the page could either stay for the receipt or end the vote.

| Option | Why or why not |
| --- | --- |
| Stay connected until the floor | That may be days. The tab would keep the code all that time, and the screen would suggest that the voter must wait |
| **End the vote, and ask again whenever the code is entered** | The code is erased at once, and a household moves on to its next voter |

While the screen is still up, which is two idle minutes at most, the page sends an enquiry every five seconds. It joins only when that says that the ballot is no longer held. A join each time would have the leader answer for nothing.

With gatherings went the code that was kept for the whole browser, its copy in the cache, the button that forgot it and the calendar reminder.

## What was wrong at first

- The briefing named only spent questions. A second device would have offered a held code its questions again, and after last call have said "You have not voted". The briefing now names the held ones too.
- Stop went by whether the wallet had an unsettled run. A lodgement without an answer binds just as much, also after a reload.
- **Send now** was offered only once the office had said how long the line is. A voter who was cut off from a run is never told that, and a test with a long patience left her with neither Stop nor a way on. It is now offered from the join.
- The screen watched a held vote only on a later visit, because Cast takes the visit out of the booth. The first test had entered the code again, and so missed it.
- The first text read "Yours is saved, and will count, as soon as 20 people…". On a phone's screenshot the line broke after "Yours is saved, and will".

**Send now** is on the waiting screen, and not on the review. There it would be a question for every voter, and would draw many away from the joint shuffle to save a few seconds.

## From Cast to the answer

`TestBrowser/alone_in_a_village` logs it, for three questions on loopback. Three cores of a busy AMD EPYC ran Chromium and twelve replicas, and in the later runs a second shard too.

| Answer | Milliseconds in each run |
| --- | --- |
| Held | 272, 521, 286 |
| Saved, by the voter who completes the floor | 441, 663, 219 |

## Keeping a voter in line, in a test

Most browser tests need a vote that waits, and an office now has a lonely voter lodge at once. So a test's town has a patience of six hours, and 75 neighbours lodge first. The forecast then expects a batch for as long as a test takes.
An office also has a voter lodge who is slow among quick ones, and a busy machine can make the page slow. So the neighbours declare a second of work, and nobody stands out.

## Shards

`TestBrowser` ran its subtests one after another in one vote. Each shard now has its own federation and browser, and ends with an audit of its totals. One shard runs for every two cores.
Each pays for that set-up and close, so three cores gain little. With enough cores the whole should take as long as the longest shard, which was not measured.
On three busy cores all sixteen shards took 8 minutes, two at a time.

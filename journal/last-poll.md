# No count before the district's last poll

## The problem

A model that had not written the code ran a province's vote as its officials would. With online voting until Saturday and paper polls until Sunday, release 0.10.0 published "15 for “yes” and 10 against" a day early, while paper ballots were still handed out. When it then tried to extend the paper hours, as a court may order, it was told "the office has closed this referendum". The two faults belong together: if paper hours can grow, every count of that question has to wait for them.

Three things were missing.

- The [embargo](embargo.md) went by the online close alone, and compared closing times. A town waited only for towns with the same or an earlier time, so an extended town held nobody back.
- It ended at the hard stop, whatever was known. A town that is extended while it is cut off from its parent looks exactly like a dead one.
- The town kept it by itself. Its holders gave a share to any town that showed a warrant.

## The rule

Each town has one time, when its **last poll** closes. That is the later of its online and paper closing times, with extensions. The holders' record of a closing, intents, notices, ends and declarations of failure all go by that time, in place of the online one. None of that machinery was added to.

A town's last poll is closed by an entry in its log: the close, or the lapse if paper outlasts it. Behind that entry the town takes no order, so it takes no extension. The town then reports to its parent, and the district's replicas sign an **all-clear** once every town has reported or is recorded as failed. Holders, `recover` and every office that takes a return ask for that statement.

So the argument is short. If an all-clear exists, each town has either logged the end of its last poll or been recorded as failed. The first excludes a later extension by that town's own log. The second excludes it by the holders' end, as it did [before](../docs/keys.md#extensions). And a town that was extended first does not report before its new time. No clock and no timeout is part of this.

## Options

None was timed. They differ in what they need when an office is cut off.

| Option | An extension needs | A count needs | Verdict |
| --- | --- | --- | --- |
| Holders wait for a time in the manifest, and a notice moves it | Its own holders | A clock | Unsafe. The holders of another town may never get the notice, and cannot tell |
| Keep the hard stop as the end of the embargo | Its own holders | A clock, if a town is silent | Unsafe in the same way, ten minutes later |
| The district's log orders extensions and the release | The district | The district | Safe, and a dead town holds the others only until the hard stop. But a town whose line to the district is down could not be extended, and an outage is the usual reason for an extension. It is also a second arbiter beside the holders |
| Every town says that it has closed, or is recorded as failed | Its own holders | Word of every town | Chosen |

Somebody has to wait during a cut: either the extension for the district, or the counts for the town. The total waits for that town in any case, so the chosen rule delays only the counts of the other towns and provinces. It also made the embargo simpler, since a report is now one bit in place of a time.

## What it costs

- A silent town holds all counts of the district until it is back or recorded as failed. In 0.10.0 they came out at the hard stop. Seven days and one overtime after the planned last poll no extension can be running, so the embargo ends then without an all-clear. That is also the way out for `recover` if the district's office is gone.
- Each replica checks the signatures of one majority for each referendum. The messages are those of the old embargo, and one more to each holder that is asked for a share.
- A lodged ballot's receipt is checked against the seal, so that check now waits for the last poll. A run's receipt can be checked against the closing's root from the online close on, as before.
- An office can be recorded as failed only after its last poll. It could not have sealed sooner.

## What followed from it

- **A box without ballots** needs no holder, and sealed at the online close. But a seal tells the parent that all the town's polls have closed, and this is the very town whose paper hours officials want to extend. Under manifest 6 it seals at its lapse. That also lets its seal count as `voided`, and not as `dropped`, the voters who have since voted on paper. Its sealed log still lists them as not served. A first version had no `voided`, and a run on real processes then said that the total left out a voter whose paper ballot was in the box. Under manifest 5 it seals as before, so that old logs replay to the same state, and paper hours cannot be extended alone.
- **A town that waits for another's polls** would have been overdue 20 minutes after its own, and could then have been recorded as failed although it was running. A parent now hears the objection of a child that has reported, until one overtime after the all-clear.
- **A town that lies** can report early. Each parent therefore also waits, by its own clock, for the latest time that it knows beneath it. A town that hides an extension from all offices above it can let the others' counts out, but `extend` then tells the officials who has not confirmed.
- **`catchUpPaper`** gives a paper voter the ballot of a question that is extended after her order left it out. It went by who was entitled at the online close. With extensions after that close, two of them would have registered her twice, so it now goes by who is entitled at that moment.

## A missed floor

A town's status shows how many ballots it holds. If the paper polls close later, the monitor raises an alarm from the online close on, and officials have until the paper close to extend it. A card or an order for paper then voids the held ballot.

If both polls close together there is no such time. Three ways were weighed.

| Way | Verdict |
| --- | --- |
| A fixed pause before every count, in which a town can reopen | It delays every total of every vote, and a poll that can reopen after it has closed breaks the argument above |
| A town below its floor waits for its officials' word | One village whose officials are asleep would hold up the federation, and a single voter could cause that |
| An alarm well ahead, and an extension of the paper hours before the close | Chosen |

The monitor warned from half time on of a pool that filled too slowly, but not of one with 19 of 20 ballots shortly before the close. In the last tenth of the voting time it now warns of every pool that holds a ballot. That is 2.4 hours of a one-day vote. A pool that gets its first ballot in the last minute gives no real warning, so the guide tells officials to plan `paper_closes` some hours after `closes`.

## Wrong guesses

- It seemed that an ordinary extension could simply count as one for paper at a town that has closed online. But a notice has only the order, so the offices above could not have told which polls were open. The order now says which it is for.
- It seemed that the recount could tell from a sealed log whether late orders follow it. The download does not read orders, so under manifest 6 both fetch that record whenever the plan has `paper_closes`.

## A check by a model that had not written the change

It read the code against the argument above, and found no way to an early count or to a vote after one. It found that things which used to follow the online close had silently moved to the last poll, and two faults in how the all-clear travels.

| Found | Mended by |
| --- | --- |
| `list not-served` and `list kept-out` needed the seal. So clerks could no longer learn whom to offer a paper ballot while there was still time to cast one | From the online close on, an office says of each credential whether it is listed |
| A province that was cut off from its district, and recorded as failed, went on answering its towns. They never asked further up, and neither sealed nor took a return for seven days | A parent answers only while it is answered itself |
| A parent began to answer only at the hard stop, when its towns already took it for silent. With one dead village, every town of the country would have called the district at that moment | A parent answers each repeated report |
| The record that officials sign said "None" under extensions after paper hours had been extended | The last such order is read with the town's other late orders |
| A reader of results took a town's late orders for final by the planned paper close | It goes by the extended one |

For the cut-off province, the district could instead send the all-clear to all offices beneath a failed child. It would have to repeat that for seven days, since a town may restart and forget it. Asking costs nothing while all is well. Its price is that all towns call the district once that has been dead until the hard stop, as they do with their returns.

One case is left. A province that is cut off from above and also waits for a silent town has not reported, so it cannot tell that it is cut off, and goes on answering. Its other towns get the all-clear once its officials have recorded the silent one as failed, or have stopped the province. No total waits for that.

# The pool: who lodges, and how the office takes it

Superseded in part: [tail](tail.md) replaced its gap and its margin.

## The problem

[lodging.md](lodging.md) gave a voter without company a way to leave a ballot. The office still had to decide who takes it. The joint shuffle was to stay the way for all who have company, and a lone voter was to have an answer within 2 s.
A log entry costs the federation about 10 ms of CPU, for its syncs and witnesses. And the close, with its roll calls and blackouts, was built for voters who wait in line.

## The leader asks

| Option | Verdict |
| --- | --- |
| A lodgement as the first frame | It would save a round trip. But a first frame has at most 512 bytes, and one lodgement has 709. Dates, tickets and refusals would need a second path |
| The voter sends one whenever it likes | It can cross an invitation, so the leader would have to take it out of a run |
| A join, and then the leader asks | Chosen. Lodging is two more states of a voter in the line |

So "one join of a credential is present" is all that keeps a lodgement from voiding a run. A voter stays present until its entry is applied, even after hanging up. Without that, `TestNoLodgementVoidsARun` fails.

After the entry the voter is simply admitted again, and admission tells any voter what the log says of its lodgements. The first answer, a repeat, a failover, a visit after the close and the receipt at the floor are thus one path.

The leader could propose lodgements unchecked, since every replica checks them anyway. But a door or a voter could then fill the disks with false ones. So it checks first, and trusts its own entry afterwards.

## The forecast

A voter who waits in vain is worse off than one who lodges at once. `BenchmarkWhoLodges` plays 90 s of Poisson arrivals at one simulated town, with 2% dropouts, a patience of 10 s and a floor of 30. The figures are of four seeds (`-benchtime 4x`).
Each cell has the percentage who shuffled, and then the percentage who waited over 2 s and lodged after all.

| Rule | 2 a second | 3 | 4 | 5 | 7 |
| --- | --- | --- | --- | --- | --- |
| Everybody waits out their patience | 0 / 81 | 23 / 62 | 76 / 11 | 84 / 4 | 91 / 0 |
| Wait if the mean forecast fills the batch | 0 / 0 | 3 / 8 | 64 / 11 | 84 / 1 | 91 / 0 |
| **If half a deviation less does** | 0 / 0 | 0 / 3 | 56 / 7 | 84 / 0 | 91 / 0 |
| The same, and as strict once the wait has begun | 0 / 0 | 0 / 0 | 35 / 7 | 80 / 2 | 90 / 0 |
| If one and a half deviations less does | 0 / 0 | 0 / 0 | 8 / 0 | 66 / 0 | 88 / 0 |

In the other rows with a forecast, a wait goes on while two deviations more would fill the batch. Only the voter at the front is judged, since those behind have more time.

- The rate of the last 64 arrivals stays near zero for the first 60 of a crowd that follows a lull. A quarter of the rate of the last eight notices it sooner.
- Voters whom an outage has kept out join with no patience left. Each would find a short line and lodge, so that no line ever formed. They therefore get a second to find company (`TestOverloadIsNoReasonToLodge`).
- Relays that are overloaded look like dead ones, and at first a whole line then lodged at once. Now four batches do at a time (`TestALongLineDoesNotAllLodgeForRelaysThatAreLate`). An office in trouble also waits longer for a lodgement, in place of asking for it again. Both came from reading the code after a rush had collapsed, and neither is shown to be the cause of that.
- An empty pool counts those whom it has asked. Otherwise far more than a floor of a crowd lodge (`TestOnlyAFloorOfACrowdLodge`).

## Entries

These are all of the log's entries a second, in the same benchmark.

| Gap between entries of lodgements | 1 voter a second | 2 | 3 | 7 |
| --- | --- | --- | --- | --- |
| 0.5 s, with a claim logged for each lodger whose entry is still to come (three seeds) | 1.19 | 1.99 | 2.49 | 1.89 |
| **0.5 s** | 1.16 | 1.79 | 2.27 | 1.92 |
| 1 s | 0.96 | 1.26 | 1.56 | 1.84 |

A gap of 1 s saves up to a third, and would put a lodger's worst wait over a second. A lone voter waits for no gap, and costs one entry. Above two entries a second the rest are mostly roll calls.

## What went wrong

**The office saw no blackout.** The first random close under lodging left a punctual voter in no count. The voters' network had failed while several lodgers waited for their answers. The leader counted only voters whom it still owed a token, and hung up as it sent the receipts.
The first guess was that doors need only report stopped packets of those voters too. That changed nothing, since that fault closes connections, as a proxy does. Now the lodger hangs up, and one who goes without a goodbye counts as lost (`TestLodgersWhoMissTheirAnswersShowABlackout`).

**That mend then held a close open.** It also had a new leader await the held voters who had stayed connected. If the old one died just after serving them at the floor, they never came back. They are now taken off the roll call before that entry (`TestTheLeaderFailsAtEachPointOfALodgement`).

**It also saw blackouts that were none.** In seed 155 lodgers hung up without a goodbye, one after another, and a lane stayed open until its hard stop. A lodger who has got through since the first went missing is now not counted. Nor is one who only asks for its answer again: voters whom a lying leader kept asking had held the close for as long (`TestRunsUnderLodging/ALeaderCannotCallABallotThatCountsNotSaved`).

**A blackout after last call was not thought worth a wait,** in seed 598, since its 27 voters made no batch. To wait for any three would let three dropouts delay a total by half a minute. Three who had sent their lodgements now suffice.
That in turn let liars who lodged just before the closing time open the lane to latecomers, in seeds 105 and 729. A lodger who joins over 5 s after last call is now no sign.

**Real goodbyes get lost.** In `overload-at-close` all 52,801 voters were served, and the seal still called the rest of the roll uncounted. From the voters' history the lodgers seemed innocent, since none had tried again.
A trace showed the last four of them ending without a goodbye, one round trip after their receipts. Probably a reset overtook it. An end within the time for an answer and 0.1 s now counts as a goodbye, and so does any during long trouble. With 0.3 s the first random close failed again.
That was the fifth mend of one sign. It should go once the close no longer rests on a line.

**A leap of the leader's clock stopped the line.** The time until which the leader waits for scattered voters was taken from the office's clock, while that was an hour ahead. The final batch had ignored that time, and so had hidden it. The choice now goes by the steady clock.
Playing the existing tests of the close with lodging switched on found this.

## What it costs the total

These are single runs of the default rehearsal, on four cores of a busy machine. It has a failover, and dropouts who return after some seconds.

| Version | Voters served, of 2,300 | p99 of `service_s` | From the closing time to the total |
| --- | --- | --- | --- |
| 0.8.0 | 2,233 | 6.3 s | 2.2 s |
| Lodging, waiting 8 s for a silent lodger to join again | 2,289 | 2.4 s | 6.8 s, at two offices |
| **Waiting 2 s** | 2,289 | 2.4 s | 6.0 s, at one |

0.8.0 waited for no single dropout after its final batch, since it could not have served one. Now each punctual voter can be served, so one whose connection breaks at the closing time holds the lane for the 5 s of a way back.

## What is left

- A quiet office has no line, so most outages of its voters' network leave no sign. Voters whom 0.8.0 would have waited for can then be in no count. The close needs a rule that does not rest on a line.
- For the same reason, liars can feign an outage at an office that has answered its last voter. That case of *liars-after-outage-over-last-call* comes up in seeds 142 and 766 of the first 900 of `TestRandomCloseUnderLodging`. In 0.8.0 the answers of the final batch showed that the network worked at last call.
- Three held voters whose packets stop together, and who never return, pass for a blackout until twelve others have got through.
- The code for gatherings, the reserve and final batches is still there, for manifests without lodging, which only tests make.

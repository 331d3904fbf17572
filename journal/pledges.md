# Who pledges

Superseded by [one-round](one-round.md).

## The problem

A lying leader is in every majority. It can have one follower sign a run's hold and the other its void, read the batch, run it again without one voter,
and subtract. The first defence had a relay ask the remaining follower before it countersigned the void. But a relay cannot wait for a replica that may be dead,
and the leader could kill that follower with one heartbeat that committed beyond its log. Delaying it for 500 ms did as well. The simulator played both to the end,
and the leader learnt the victim's choice. Release 0.5.0 had the same limit.

## The options

| option | outcome |
| --- | --- |
| Replicas pledge, and drop false heartbeats (5cd9b79 has the pledges) | The heartbeat is now dropped, but a leader feeds its follower's whole log and has other ways to stall it |
| Replicas keep their proofs on disk | Not built. A stopped replica answers nothing |
| Relays pledge, and only a void is polled | Not enough. A relay that restarts at any later time has lost its pledge, and gives the key of a run that was voided and run again. So does one that was down during the poll |
| Relays pledge, and every key is polled too | Not built. It adds a round trip between relays to every run, and 500 ms while any relay is silent |
| The same, but the relay that has just mixed a run waits for nobody | One crash of that relay after it gave the key frees the void |
| The same, and it shows the hold to the next two relays | Chosen. An ordinary run pays four small messages that nothing waits for. Telling all relays would cost a large office up to 31 checks of the hold for each run |

The third and fifth are now controls in `TestPlantedBugsAreCaught`, in which the attack succeeds.

A relay pledges before it asks, in one turn, so a key and a poll that cross, or two contrary polls, cannot both succeed. They can both fail. That takes a hold and a void of one run,
and so a liar who has led, and such a liar can withhold service anyway. `relay.TestLeaderGetsTheKeyOrTheVoidButNotBoth` tries 60 random orders.

Relays link only when they have something to say, and a handshake on a slow link can outlast the poll. So they greet each other when an office asks for keys.

## What went

The replicas' book of pledges, the rule that a follower signs second, the collector's number in the signed hold, and the means to sign later what a peer had asked for.
No attack by one liar was found that any of them alone stops. A follower that gets a key early gains nothing, because the relay that gave it refuses the void.

A close still issues a held run in no lane, and does not void it. The relays would refuse such a void, and its voters would have no answer.

## A relay's lie

A run with a false spare has been read and must still be voided, so its void is of another kind and is not polled. The leader cannot forge one: a follower signs it only after
checking the spare, or two relays' word, itself. Those two must be of different offices. Where all the maker's fellows are of one office, two of them have to do, or one lying
relay could hold a batch for ever.

## Memory

Holds spend entitlements, so the roll bounds them and all are kept. Voids are not bounded, because a voter can have any id of an older term voided. Dropping the oldest would let a flood
free a relay from a pledge. So at 65,536 the lower half by id goes, and every id up to there counts as void. Replicas sign no void of a term to come, which would
otherwise let one liar block that term in advance. The price is that over 32,768 countersigned voids within one term could make relays refuse the keys of that term's later runs.
Those would stay held until a relay restarts.

## Figures

From asking for the countersignature to getting it, in `simulation.TestAVoidWaitsOnlyForASilentRelay`, in simulated time:

| who is silent | replicas pledge | relays pledge |
| --- | --- | --- |
| the former leader | 501 ms | 3 ms |
| the run's relay | 3 ms | 501 ms |

The second row is a loss. A relay whose link breaks, as when its process dies, is not waited for.

One run each of `referendum rehearse scenarios/faults/relay-restart-slow-links.json`, on a shared machine, served all 6,907 voters with 4 void runs. The service time under faults was
1.32 s at the median and 3.80 s at p99 before, and 1.31 s and 3.79 s after.

Of storm seeds 1 to 3,000, one failed: in 2464 a voter was told that it was stranded in the second question, and the seal did not count it. The trace points to two devices that
took turns with one credential at the close, and not to pledges.

## What is still open

- A poll passes over a relay that it cannot reach. A leader that reaches a relay which the others do not, or while that relay is stalled for 500 ms, can get both ends
  (`relay.TestLimitARelayThatOnlyTheLeaderReachesGivesTheOtherEnd`). Whether a leader can stall a relay by flooding it was not measured.
- Pledges are in memory, and a restarted relay does not fetch them again. Once all who had one have restarted, even one at a time, it is gone. That is three relays for an ordinary key, and all that were reachable for a void.
- A lying relay together with a lying leader needs none of this.

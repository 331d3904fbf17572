# Leads on keepers that were no new bug

| Lead | How it was tried |
| --- | --- |
| A status says "waiting for an answer from replicas []" | The script that reported it deletes all digits from a log's lines before it counts them. Each branch that prints this list runs only if it has a member |
| A stop sleeps for 20 ms | It [waits for its queues](stop-drops-its-last-messages.md) already |
| An office with a dead replica and a restarted one seals late | `faults/dead-plus-restart` and `faults/five-dead-plus-restart` passed with three seeds each, on four busy cores. The run at full size was not repeated, and is still not traced |

## Tests that keep an order or a later seal

| Test | Why its earlier form is wrong now |
| --- | --- |
| `faults/all-relays-dead`, `faults/long-line-failover` | They kill three of a town's four keepers, and demanded receipts. Only the town and its parent could hold those ballots, and the loss of an office and one keeper must lose none. So only an order may allow that |
| `TestALastMixWaitsForTwoHoldersThatAreAwayAndSaysSo` | The town restarts with its only listed keeper while a left-out one is dark. `TestStartWaitsForAKeeperThatMayHaveBeenTakenBack` ends with such disks, and loses an entry if the start does not wait |
| `TestWithAllRelaysDeadForGoodEveryVoterIsServed` | Keepers play no part. The relays' towns are silent, and may be cut off and still serving, so a seal before their hard stop could publish a count while they vote |

**Cost.** The leads changed no code. The orders and the waits for keepers in these tests are [the cost of two copies](../two-copies.md#where-an-office-now-waits).

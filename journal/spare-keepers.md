# Spare keepers

## The problem

Under the rule of [two-copies](two-copies.md), an entry counts at two of up to four keeper offices, so a restart has to hear every one of them. A town that lost two keepers at the wrong moment waited for its officials, and one that lost two holders could not count without them.

The aim, from seven offices up, is that an office saves, elects, restarts, seals and counts by itself after any two other offices are lost, or one of three providers. No receipt may be lost if the office and one keeper lose their disks together. No small federation may be worse off.

[Four of six](four-of-six.md) reached most of that with a new protocol, but it made small federations less available, and it needed other fault tests. This entry is the other way: the same protocol, with one more number in its formulas.

## The design

A reading never needs more than four keeper offices. Any beyond four are *spare*, and whatever a note needs of some number of offices, it needs of that many more. [The rule's README](../internal/node/witness/README.md#five-or-six-keeper-offices) has the formulas and their proof. No message and no entry changes.

The lists do the work of a change of membership. Each keeper that is left out makes the panel smaller, so six keepers that die one after another stall nothing until two are left.

With up to four keepers nothing is spare. The old package and the new one gave the same answer for writing, reading, electing and the next list in two million random states of one to four keepers.

## Stalls

These are the percentages of offices that still have a majority of their replicas, and cannot **save / elect / restart**. All failures come at once, before any list is written. Each figure comes from 200,000 draws, judged by the rule's own code.

| Dead | Four keepers | Six keepers |
| --- | --- | --- |
| 10% of machines | 0.7 / 1.0 / 12 | 0.0 / 0.0 / 8.8 |
| 33% of machines | 40 / 47 / 80 | 18 / 18 / 86 |
| 10% of offices | 0.4 / 5.1 / 34 | 1.6 / 1.6 / 1.6 |
| 33% of offices, at random | 11 / 40 / 80 | 32 / 32 / 32 |
| One replica of every office, and 10% of the rest | 57 / 57 / 100 | 8.7 / 8.7 / 100 |

Six keepers are worse at one thing: when whole offices die at random, three of six are gone more often than three of four. The last column of the last row is for a restart in the same two seconds. After those, a list has left the dead replicas out.

An entry goes first to a majority of each of four offices, which is eight replicas where it was six. A large entry crosses the leader's line four times before it counts, and not twice. So a town on a thin line saves large entries about half as fast.

## Evidence

The storms of the smaller federations ran with six keepers for 400 new seeds each: all faults, every office at once, joint losses of two kinds, a liar, and replaced machines. None of those 2,400 lost an entry or failed to recover. The model of `replica` finds no loss with six keepers in 2.2 million states, with up to three terms.

On real processes, `two-holders-lost`, `provider-lost` and `all-relays-dead` serve every voter who stays, and reach a total with no order. In the first two, no voter waited more than 3.3 s for a receipt once admitted. `long-line-failover` kills three of seven offices, and keeps its order.

## Who may record a count

A holder helps with a batch or a closing only if a majority of the town's *recorders* has logged it, so that a lying town cannot have two sums decrypted. To count without any two offices, the recorders must be all six keepers.

**The first version let a town's operator do that alone.** It spread the six over three operators, two each, so two were the town's own. Two sets of four can share just those two. The operator could log one closing with the second operator, and another with the third.

No other choice of quorums helps. If a town is to count without the second operator, and also without the third, then those two quorums share only its own. So **with three operators, secrecy against one operator and a count after the loss of any one cannot both be had.** Secrecy wins. The manifest says for each town whether its six keepers record, and `freeze` allows that only if the town's operator runs at most one of them. Otherwise the three holders record, as before. Such a town still saves and closes without an order, and needs `recover` if two holders are gone.

Four operators are enough for both. So is one replica of each office at each of three providers, which the inventory's new column `provider` arranges.

Six recorders have a price. A town that loses three of them needs `recover`, even if two holders are alive. A rule that also accepts two holders and any third recorder would mend that. But two quorums could then share just one office that holds no key, and that office and the town could have two sums decrypted.

## What failed, and wrong guesses

- **Letting each order take one office off the panel.** Orders could then save a town that had lost four or five of six at once. `TestStartWaitsForADarkKeeperThoughTheOthersRanOn`, run with five keepers, lost an entry: the town is restored to before the orders, those who were given up are back, and they are a whole reading. An order now gives up only the second copy. If four of six die at once, one must be rebuilt first.
- **Five keepers in a federation of six.** The formulas allow it, and the tests of the rule cover it, since a list can leave five. But the fault tests of four keepers run in such a federation, and five do not meet the aim either. It keeps four.
- **Adding keepers by spacing alone.** In `all-relays-dead`, one town got all three offices of a province as recorders, and never counted. `freeze` now avoids a third keeper under one parent.

## What this does not end

**A liar beside an old disk** still forks a log. Making every certificate carry the keepers' reports is not enough:

- With two or four keepers, two sets that each hold a light note can be disjoint. An election would have to hear both halves, and then a failover beside a dead keeper would stall. It could be excused from that if its voters are a majority without the last leader.
- A liar can first leave out two of six keepers, so six are no safer than four.
- After an order, an entry counts at fewer keepers, and only the leader has seen that order. A liar can claim one. The list would have to carry the officials' signatures, and every later reader of the log would have to know who the officials then were.

So a fix exists in outline, and it changes every federation's messages. It has not been tried under this rule.

**An office and its last keeper that are lost together** still lose entries. With six keepers that takes four earlier deaths and an order. In a federation of two there is no other place for a copy. In a federation of three, the choice is between one copy and a stall whenever one neighbour fails, and the fault tests require the first.

**A dead keeper is left out, and not replaced.** A replacement would need ranked spares in the manifest, links to them, and room on their disks.

**A restart needs whole offices,** three of six, or four if a replica of its own is missing. So it waits if a replica of every office fails at the same moment as the restart.

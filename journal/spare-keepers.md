# Spare keepers

## The problem

Under the rule of [two-copies](two-copies.md), an entry counts at two of up to four keeper offices, so a restart has to hear every one of them. A town that lost two keepers at the wrong moment waited for its officials, and one that lost two holders could not count without them.

The aim, from seven offices up, is that an office saves, elects, restarts, seals and counts by itself after any two other offices are lost, or one of three providers. No receipt may be lost if the office and one keeper lose their disks together. No small federation may be worse off.

[Four of six](four-of-six.md) reached most of that with a new protocol, but it made small federations less available, and it needed other fault tests. This entry is the other way: the same protocol, with one more number in its formulas.

## The design

A reading never needs more than four keeper offices. Any beyond four are *spare*, and whatever a note needs of some number of offices, it needs of that many more. [The rule's README](../internal/node/keeping/README.md#five-or-six-keeper-offices) has the formulas and their proof. No message and no entry changes.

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

`overload-at-close` ran three times in turn on 9de171df and on e94abc19, which has six keepers among other changes. All six runs served every voter. The servers took 1.94, 2.03 and 1.36 ms of CPU for a voter before, and 2.61, 2.05 and 1.57 ms after. Only the last pair had a quiet host, and it differs by 16%. In one run each of a city at 200 voters a second, the leader's link carried 38.6 packets for a voter before, and 50.8 after. Neither cost has been traced to the keepers alone.

`rush.json` then ran three times in turn on 0.10.0 and on 9e0c78a9, with seed 20270110, on 32 cores. That commit has six keepers, [their reports in every certificate](liar-beside-an-old-disk.md) and [the guestbook](guestbook.md). No run broke a promise, and 99.91% voted in each.

| | 0.10.0 | 9e0c78a9 |
| --- | --- | --- |
| Servers' CPU for a voter, in ms | 6.2, 6.0, 5.9 | **8.0, 8.2, 7.4** |
| p99 of the service, in seconds | 1.40, 1.10, 1.03 | **5.00, 6.32, 1.48** |
| p99 of the whole wait, in seconds | 13.7 in each | 15.9, 17.4, 13.8 |
| The total, in seconds | 2.9, 2.9, 3.0 | **31.2, 30.8,** 4.5 |

So the three changes together cost about a third more CPU, nearly all of it outside the largest office. In two runs the median wait rose to 2.5 and 3.6 s, so we take it that the machine was full. The late totals of those two were not traced, and no run has measured each change alone.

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

## A check by a model that had not written the change

### What was mended

- **The outage of one region stopped towns elsewhere.** `freeze` kept three keepers from one parent, but not from one region. The table counts the offices that are left with too few keepers when a region or province goes dark with all beneath it, in sum over all of those. `freeze` now keeps three from one region too, counting the holders and the parent. With fewer than three regions no choice of six can, and it chooses as before (`TestNoThreeKeepersAreInOneRegion`).

  | Offices that stop saving / towns that cannot count | 0.10.0's choice | Six keepers, at first | Now |
  | --- | --- | --- | --- |
  | `lanvale.csv`, 1,953 offices | 8 / 432 | 178 / 177 | 0 / 0 |
  | `wide.csv`, 668 offices | 5 / 187 | 41 / 39 | 0 / 0 |
  | `checks/shared.csv`, 20 offices | 0 / 8 | 8 / 6 | 0 / 0 |
  | `town.csv`, 12 offices in two regions | 6 / 0 | 9 / 2 | 9 / 2 |

- **With two operators, an office's own ran three of its six keepers.** Once one other keeper was left out, those three were enough for an entry, and they are usually the nearest. One failed office and one fire could so lose ballots, which 0.10.0 survives. This was found by reading, and not played. Giving the other operator four would mean that no order helps after its loss. So such an office keeps the four keepers of 0.10.0, and does without the spare ones (`TestNoOperatorRunsAnOfficeAndThreeOfItsKeepers`). With three operators the office's own still runs two, which the guarantees now say.
- **`extend` was content once three of six recorders knew.** One of those may be the town's own, and with the other three it could record a closing at the old time. The command now wants four. Its test had passed for another reason, since one of the offices that refused was above the town.
- **The monitor said that two holders would end the wait** of a town that needs four recorders, and `recover` called offices silent that it had not listed.

### The rule

The proof was read against `quorum.go`, `lists.go`, `election.go` and the replica's recovery, and no hole was found in it. Its third step is not true of a note that rests on an order, and now says so.

After an order, three of six hold an entry, and a reading may meet just one of them. If that one is restored with the office, and the other two are silent, the entry is lost. A marked test now plays that, under *office-and-keeper-lost-together*. To end it, either the order or the restart without two keepers would have to go.

`TestRestoreToAnyStepOfAShrinkingList` is new. Keepers leave until two are left, some by order, and some come back. The office is then restored to any step, all who had left return, some of them empty, and two that have the newest entries are late.
Its first form lost entries in one of 2,000 new seeds. There it had emptied both keepers that held the only copies, and given both up by order, which no promise covers. It now empties only keepers that the office has gone on without, and the same 2,000 pass. The six other storms with six keepers passed 1,250 new seeds each.

### On real processes

Seven offices lost no receipt, and passed the audit, in three trials. In the first, four keepers left in turn, and the town was restored with one of them while the last two were cut off. It waited for those. In the second it was restored with one keeper, while two others were dark. In the third it lost three recorders, with two holders alive, and `recover` gave its count.

The table has one run of each fault, on four shared cores. The times are those of the worst town, from the fault to the first receipt of a voter who came after it. They include the wait for a batch, of up to 3 s. No run needed an order or `recover`.

| Lost for good | Killed | Silent |
| --- | --- | --- |
| Two of a town's holders | 1.2 s | 1.8 s |
| One of four operators, with four of twelve offices | 3.0 s | 3.3 s |
| The leader of every office, as when each has one replica at each of three providers | not run | 1.8 s. The longest wait of a voter was 5.2 s, and the total took 8.7 s |

### The recorders

No town can have two sums or two mixes opened with its own operator's offices alone, or with one office that holds no key. It can with two such recorders, of which its own operator may run one. *two-offices-collude* now says so. A recorder that holds no key gets a batch's credentials and no deposit or token, and who voted is public anyway.

**No rule spares a town `recover` when two holders and one other recorder are left.** Call the holders H1 to H3, and the others N1 to N3. To count without any two offices, {H3, N1, N2, N3} must be a quorum. Every other quorum must share with it a holder or two offices, so one without H3 needs two of the N. The only set of three that could be added is that of all three holders. That would save one of the twenty ways to lose three recorders, and was not built.

**The argument about three operators holds** for any rule that trusts no timeout. The two other operators could ask each other first, but would have to go on when no answer comes, and that is `recover` without its officials. It is about operators, who can read secrets. Three *providers* that are trusted not to read them are enough, if each has one replica of every office.

### The arguments for limits

| Name | Verdict |
| --- | --- |
| *returned-witness-is-not-counted*, *returned-witness-office-is-not-counted* | **Both hold, and are now limits.** The writer cannot know whether the next start will follow a general power cut, in which no keeper has run on. That start must do without those whom its list leaves out, so no entry may rest on them. Assurances and spare keepers change nothing in that |
| *restart-waits-for-witness-office* | **It stays open.** The two histories are sound for a dark keeper in a small federation. But the wait for whole offices can be ended where their majorities ran on, as [four of six](four-of-six.md) shows, at a price in small federations |
| *last-keeper-needs-an-order* | **It stays open.** It is a limit for keepers that fail at once, and where no other office is left. In a larger federation, keepers that die one after another could be replaced, and that has not been tried |
| *office-and-keeper-lost-together* | **It stays open.** The argument holds for a federation of two, for a silent keeper in one of three, and after an order. It does not for a keeper that answers and only lags, which an office could wait for. [It now does, and the rest is a limit](last-keeper.md) |

## What this does not end

**A liar beside an old disk** still forks a log. Making every certificate carry the keepers' reports is not enough:

- With two or four keepers, two sets that each hold a light note can be disjoint. An election would have to hear both halves, and then a failover beside a dead keeper would stall. It could be excused from that if its voters are a majority without the last leader.
- A liar can first leave out two of six keepers, so six are no safer than four.
- After an order, an entry counts at fewer keepers, and only the leader has seen that order. A liar can claim one. The list would have to carry the officials' signatures, and every later reader of the log would have to know who the officials then were.

[A later change](liar-beside-an-old-disk.md) ends it for one, three and six keepers, except with keepers that an order gives up, and shows what cannot be had for the rest.

**An office and its last keeper that are lost together** still lose entries. With six keepers that takes four earlier deaths and an order. In a federation of two there is no other place for a copy. In a federation of three, the choice is between one copy and a stall whenever one neighbour fails, and the fault tests require the first.

**A dead keeper is left out, and not replaced.** A replacement would need ranked spares in the manifest, links to them, and room on their disks.

**A restart needs whole offices,** three of six, or four if a replica of its own is missing. So it waits if a replica of every office fails at the same moment as the restart.

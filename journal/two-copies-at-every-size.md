# Two copies at every size

## The problem

Five scripts lost ballots that had receipts, on real processes, with an ordinary restore beside one outage. Each place where that happened let a failed keeper lower a demand so that the office could go on.
The brief allows any wait and no loss, so each now waits.

| Release 0.11.0 | Now | Where |
| --- | --- | --- |
| One of two keepers was spared after 3 s of silence | Only an order spares a keeper | `Rule.hasCopies`, `Panel.absentOffices` |
| Silence took six keepers down to two, which could be the own operator's | It stops at three | `Panel.fewestCopies` |
| A start heard four of six, or four of five | It hears five of six, and all of fewer | `Panel.outlastsAnOperator` |
| Followers checked no reports with two or four keepers | They always do | `Judge.mayLackReports` |
| One order excused every silent keeper | It excuses the one that it names | `Replica.givenUp` |
| An order was obeyed alike after a power cut and a known loss | It must accept the loss, and the seals say so | `replica/accept_loss.go` |

## How many keepers a start hears

These are the offices that wait after a general power cut, among those that have a majority of their own replicas. The figures are computed from the rule, for six keepers and independent failures.

| What stays dark | Four of six, as in 0.11.0 | Five of six, chosen | All six |
| --- | --- | --- | --- |
| 1% of the machines | 0.00% | 0.00% | 0.18% |
| 10% of the machines | 8.9% | 9.5% | 22% |
| 1% of the offices | 0.00% | 0.15% | 5.9% |
| 3% of the offices | 0.05% | 1.3% | 17% |
| 10% of the offices | 1.6% | 11% | 47% |

Four of six meets an entry in two offices, and the office's own operator may run both. Five meets it in three. All six would also outlast that operator's restore after an order for three keepers, while the third copy is dark. That is not worth a wait at every second office.
Each of those waits ends when one more keeper is back, or with an order for each dark keeper.

## Why silence stops at three of six

Five of six alone is not enough. With a second operator down, the log leaves out its two keepers, and two of the other four then held an entry. If those were the office's own operator's, its restore lost the entry although the start heard all six.
`TestNoEntryRestsOnTheKeepersOfTheOfficesOwnOperator` plays that. The manifest does not name operators, so the rule counts: one more than `federation.MostOwnKeepers`.
To let that operator run only one keeper would need four operators for six keepers, and was not tried.

## Which orders must accept a loss

| Way | Verdict |
| --- | --- |
| Only if two copies may be among the skipped keepers | Lost. After an earlier order one keeper has the only copy, and the restored log knows nothing of that order |
| If the skipped keepers could hold a note by themselves, so not for two of six | Built first, and wrong. The other two that held the entry may have been restored with the office, which is why a start hears five |
| Every order that stands in for a reading after a known loss | Chosen. A rebuilt office needs `--accept-loss` for a keeper that it waits for, and its seal has the mark although most often nothing is lost |

A model that had not written the change lost receipts on real processes in four ways.

| Way | Verdict |
| --- | --- |
| Plain orders for two of six, after an operator's restore | Fixed, as above (`TestRebuiltOfficeRefusesPlainOrdersForTwoOfSixKeepers`) |
| One stale disk beside two empty ones passed for the office's old disk, so plain orders were taken | Fixed. For orders, only the known loss counts (`TestOneStaleDiskHidesNoKnownLoss`) |
| A restart between the order and the election forgot the loss | Fixed. The disk says that it has lost data until the mark is applied (`TestRestartBeforeTheElectionForgetsNoLoss`) |
| A list in which 0.11.0 had left out four of six keepers still holds after the upgrade | [Fixed](bugs/short-list-outlived-the-upgrade.md). Such a list counts only once orders have confirmed it |

The mark is a byte in the mandate, so no entry can follow the loss without it. The state machine gets it as `Entry.AcceptsLoss`.

## Seeds

Seeds 730,001 to 735,000 were new. Each of `TestStormWithTheRestoreOfAnOperator`, `TestStormWithALiarUnderAnOrder` and `TestStormWithALiarBesideOldDisks` played those 5,000, and none lost or forked an entry. That was before the three fixes above.
With the old rules put back, the first and the last fail at their default seeds. The model forgets two of six keepers at every step, and finds no loss in 1.8 million states without restores of the office, nor with them. It has no liars.

## Other costs

- In a federation of three, one failed office stalls the other two until each has an order.
- With four keepers, an office needs orders if its parent and one more keeper fail within the same 3 s.
- The fourth of six keepers to die needs an order. It was the fifth.
- Keepers that die together need an order each, unless those that are left are half and include the parent.
- With two or four keepers, each entry now has the keepers' signed reports. [Their price](liar-beside-an-old-disk.md#what-it-costs) was measured for other sizes.
- With four keepers, the first try sent each entry to three offices, since two without the parent no longer hold it. That took 1,875 syncs for 200 entries against a limit of 1,362, and 184 s on a thin line against 132 s. The leader now takes the parent and the quickest other office if they are about as quick, and both limits hold.

## A start does not ask the recorders what they have recorded

Every recorder is a keeper, and a batch is shown to the recorders only after its entries have counted. So a start that meets every entry has every recorded batch, and it hears five of six recorders, or all of fewer, as their keeper.
That is what ends the script *lost-entry-fails-the-whole-town*.

A direct question would help only after an accepted loss, or after a restore of more than one operator. It was thought through and not built.

- Before the election, which is when the lost entries could still be fetched, a replica has applied nothing, and so does not know its log's batches. A batch would have to be signed with its position in the log, which changes what both recounts read.
- After the election the lost chain is replaced for good. The town could only stop sooner than it does now, and every start would wait for most recorders to be ready, where no order can help.

So a town that has accepted a loss can still be unable to seal, if the keepers that it gave up come back with a batch that its log lacks.

## A replica that restarts beside a liar

A single replica that restarts hears its two peers, and waits for no keeper. If it was restored, and only the lying leader has a counted entry, it is ready without that entry. It can then give an old answer, though it can make no other entry count.
The liars' tests allow for that with `liarHidesEntries`.

[every-start-reads.patch](every-start-reads.patch) has every start wait for a reading, and takes that allowance out. All the liars' tests and storms pass with it at their default seeds. Of 323 tests of `replica`, three fail with new waits, and a marked one passes.
It was not merged. A follower without a line to other offices could then never restart, and an office that needs its third replica to leave out a keeper would wait for that replica, which waits for the keeper.
A smaller price may be to let such a replica vote at once, and answer only after a reading. That was not tried.

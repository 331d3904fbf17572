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
With the old rules put back, the first and the last fail at their default seeds. The model forgets two of six keepers at every step, and finds no loss in 1.8 million states without restores of the office, nor with them. It has no liars, which [a second model](liar-beside-an-old-disk.md#a-model-with-a-liar) has.

The same three storms later played seeds 940,001 to 945,000, with the check that a replica is ready only with every entry that had counted at its start. None lost or forked an entry.
Three of the first 3,750 seeds of `TestStormWithALiarBesideOldDisks` [failed that check](bugs/liar-hid-entries-from-a-restored-replica.md), and after the fix all 5,000 passed. The other two storms played 3,750 seeds before that fix and 1,250 after it, and passed all.
After peers began to [carry the keepers' word](bugs/follower-without-uplink-cost-the-spare.md), the three played seeds 1,260,001 to 1,265,000 with that check. All 15,000 runs passed, in 186, 246 and 131 s on four shared cores:

```text
go test ./internal/node/replica -run 'TheRestoreOfAnOperator|ALiarUnderAnOrder|ALiarBesideOldDisks$' -seeds 1260001-1265000 -timeout 0
```

No storm has a liar beside a restored keeper, since [that still forks the log](liar-beside-an-old-disk.md#the-last-two-cases).

## Other costs

- In a federation of three, one failed office stalls the other two until each has an order.
- With four keepers, an office needs orders if its parent and one more keeper fail within the same 3 s.
- The fourth of six keepers to die needs an order. It was the fifth.
- Keepers that die together need an order each, unless those that are left are half and include the parent.
- With two or four keepers, each entry now has the keepers' signed reports. [Their price](liar-beside-an-old-disk.md#what-it-costs) was measured for other sizes.
- With four keepers, the first try sent each entry to three offices, since two without the parent no longer hold it. That took 1,875 syncs for 200 entries against a limit of 1,362, and 184 s on a thin line against 132 s. The leader now takes the parent and the quickest other office if they are about as quick, and both limits hold.

## What came later

A town that accepts a loss now [asks its recorders](bugs/accepted-loss-gave-doomed-receipts.md), and a single replica that restarts [asks its keepers](bugs/liar-hid-entries-from-a-restored-replica.md).

## The worst bugs of 0.11.0 about saved ballots

| Name | Where it stands |
| --- | --- |
| *one-copy-without-an-order*, *restart-skips-the-only-copies*, *one-operators-restore-loses-ballots*, *leave-out-after-a-restore* | Fixed by this rule. Their scripts pass |
| *liar-forks-a-federation-of-three* | Fixed without an order, which [the model](liar-beside-an-old-disk.md#a-model-with-a-liar) bears out. Under one it is part of the next row |
| *liar-beside-an-old-disk* | Two cases are open, each after [a rule was built and failed](liar-beside-an-old-disk.md#the-last-two-cases) |
| *lost-entry-fails-the-whole-town* | Its script passes, since the loss no longer happens, and a town [seals after an accepted one](bugs/accepted-loss-stopped-the-seal.md). After a loss beyond the guarantees that nobody notices, it is open, and nothing has been built |
| *receipts-not-shown-after-a-power-loss* | No loss was ever known. [Two later runs with a power cut](power-cut-runs.md) found each of 1.4 and 1.6 million voters' receipts in the total |

## Older scripts that now need an order

Six scripts of earlier bugs passed on 0.11.0, and stopped at a wait of this rule. Each wait is one that safety needs, and the office names whom it waits for and the order that ends it. [fixed.patch](scripts/fixed.patch) has them give that order, and all six then pass.

| Script | The wait | Why it is needed |
| --- | --- | --- |
| `plain-init-of-a-parent-hides-the-log` | A town and its parent are both empty, and each wants `--accept-loss` for the other | The third office's copy is in fact whole. But after an earlier order the empty keeper could have had the only copy, and no log in reach would show that order |
| `child-never-resends-its-seal` | A rebuilt parent wants `--accept-loss` for one of three keepers | The other keeper that held an entry may have been restored with the office |
| `left-out-keeper-undoes-later-ballots`, `returning-keeper-stops-its-office` | A rebuilt town wants it for two of four | Those two do have the only copies of its last entries |
| `sound-town-stuck-behind-empty-keeper` | A rebuilt parent wants it for a keeper that its log leaves out | The only other keeper has just restarted too. It may be on old disks, from before the first was taken back |
| `rebuilt-town-never-starts` | A town wants a plain order for one of two keepers, and later `--accept-loss` | It would otherwise save with one copy |

Two runs failed on the way.

- The last script first gave its order before the voters came, and lost the 25 ballots that only the other keeper had. So does 0.11.0 with that script. A keeper that is left out gets entries up to 10 s late, and the script waits 8 s. The order now comes after the 3 s at which 0.11.0 went on by itself.
- One run of `left-out-keeper-undoes-later-ballots` did not set up: the order for the second keeper was refused as one for the last. The rebuilt log must have had the list that leaves out the other two, although those were cut off when it was written. That was traced later: the kernel goes on sending what a killed process has written, so the dead leader's sockets deliver it once the script mends the cut. With all of the town dead, those keepers' copies grew from entry 4 or 5 to as far as the last. In four runs that waited 12 to 20 s after the mend, the order was refused in just the two in which a copy had reached the town's last entry.
  The refusal is right by that log, which lists no other keeper to write to. It is the stall that [keepers which fail in turn](bugs/returned-witness-office.md) cause.

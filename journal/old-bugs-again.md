# The scripts of old bugs, run on 0.11.0

Each of these scripts showed a bug of 0.7.0, 0.8.0, 0.9.0 or 0.10.0 on real processes. They are not in this repository. A model that had not written the fixes ran them on 849e8948, and traced each that did not pass. Nineteen of those of 0.7.0 have passed only on the earlier 9353c82b, for lack of time.

**One bug had come back in a new form, and is fixed.** No script that passed on 0.10.0 shows its bug now.

| Scripts of | Run | Pass as they are | Pass with another set-up | Show an open bug |
| --- | --- | --- | --- | --- |
| 0.7.0, if they pass on 0.9.0 | 88 | 79 | 9 | 0 |
| 0.8.0, if they can still run | 15 | 14 | 1 | 0 |
| 0.9.0 | 153 | 127 | 24 | 2 |
| 0.10.0 | 22 | 20 | 2 | 0 |

Those two are `voters-network-down-is-back` (*outage-without-a-trace*) and `known-K28-restart-waits-for-a-dark-keeper`, in which a restart waits for a keeper. Both failed on 0.10.0 too.

## The bug that came back

A town is cut off from its parent before the close. In 0.10.0 it sealed, and the monitor raised the alarm because the seal was not delivered. Under [the embargo](../docs/protocol.md#the-embargo) it has no seal, and holds back every count of its district. The monitor took it for one of the towns that only wait, and said that nothing needed to be done. Only the alert `SealOverdue` fired, after ten minutes.

The two scripts about an undelivered seal showed this by failing to set up. The monitor now raises the alarm for a closed office that its parent has not heard, also when it watches only that office (`TestAClosedOfficeThatItsParentHasNotHeardRaisesTheAlarm`).

## Those that pass as they are, but did not at first

| Scripts | Cause |
| --- | --- |
| `k12-punctual-voter-is-dated-late`, `k16-restart-says-cut-short`, `mixing-floods-a-thin-uplink`, `record-never-finishes`, `second-address-never-tried`, `proxy-loses-replicas-in-a-rush`, and thirteen more of 0.7.0 that ran beside CI | They could not set up, or ran out of time, on too few or too busy cores |
| `page-full` | It failed beside about ten other scripts on three cores, where 6,407 of 15,000 readers waited over 3 s. With those cores to itself the longest wait was 0.1 s |
| `held-websocket-gets-no-advice` | The committed client of the page was older than the fix. It passes with a client that is built anew |
| `letter-language` | It was first run on a commit from before its fix |
| `no-relay-alert-at-an-extended-province`, and the four under `again` | The first needs `promtool`, and the others had a wrong path |

## Those that needed another set-up

Unless a line says otherwise, the copy demands what the script did. The copies were not run on the releases that had the bugs.

**No count is out before the district's last poll has closed.**

| Script | Its copy |
| --- | --- |
| `lists-miss-the-stranded-and-misplace-a-mover`, `withdrawal-after-online-close-leaves-no-trace`, `withdrawal-while-paper-polls-are-open`, `late-newcomers-overturn-a-stated-outcome`, `restored-office-answers-from-old-disks` | It waits for the online close, in place of the seal |
| `sealed-office-hides-its-stall`, `sealed-office-answers-from-old-disks` | The same. A second copy has manifest 5, under which a town without ballots does seal then |
| `foreign-cards-panic-the-handler`, `static-archive-drops-notices` | The same, and the paper polls close soon enough for the seal to follow |
| `older-late-orders-accuse-a-town` | It has manifest 5. Under manifest 6 no order comes after the seal |
| `own-monitor-misses-an-undelivered-seal`, `undelivered-seal-raises-no-alert` | In one copy the town is cut off after it has told its parent of its close, and seals. In the other it is cut off before |
| `replayed-extension-locks-a-count` | The other towns' extension now holds that count back by design, so the copy demands less. The extension lasts 35 s, and the count must follow within 20 s |
| `sound-town-stuck-behind-empty-keeper` | The lost town is recorded as failed. As in 0.10.0, the rebuilt parent gets its order again |
| `two-towns-one-down-no-relay` | The silent town comes back once the other's voters have been served |
| `results-hide-failure-in-archive` | The town is paused before the close, and seals after it has been recorded as failed |
| `known-A2-latecomers-after-outage` | The liars begin once the count is out. None is served |

**Other changes of 0.11.0.**

| Script | Its copy |
| --- | --- |
| `thin-line-never-gets-long-keys`, `close-floods-the-uplink-is-back`, `batch-too-large-for-relay-link`, `three-options-rejected` | A question with many options states its rule |
| `vote-hangs-at-next-vote` | `freeze` gets `--follows` |
| `counted-ballot-forgotten`, `receipts-overwritten` | Receipts show no choice, so the check code shows whose ballot it is, or what it says. In the second, the first voter stays for her receipt |
| `verify-trusts-a-false-secret` | It damages every ninth byte of a receipt, in place of its seed and its choice. A second copy is the script under manifest 5 |
| `known-K40-wiped-keeper-stays-empty` | Among seven offices each now keeps all others, so it has ten. A second copy has seven, under manifest 5 |
| `order-cannot-leave-out-a-dead-keeper` | The order [could lose entries](bugs/order-without-a-whole-keeper.md), so it still does nothing. The status must advise another cure, and that must work |

**As for 0.10.0, or for this machine.**

| Script | Its copy |
| --- | --- |
| `left-out-keeper-undoes-later-ballots`, `returning-keeper-stops-its-office` | Two of four keepers have the abandoned terms, and both are given up by order |
| `known-K3-leave-out-after-a-rebuild`, `known-2-restore-unnoticed` | Two keepers have the ballots, since one of three gives no receipts |
| `09-list-paper-of-closed-question` | Officials leave one of the two dead keepers out |
| `old-wallet-never-gets-its-receipt`, `old-vote-begins-anew-on-empty-disks` | The upgrade waits for the old vote's hard stop |
| `08-ready-to-open-but-takes-no-voter` | It takes the refusal of `serve`, and asks the same of `check` and `monitor` |
| `redials-sustain-a-collapse` | It has three cores in place of four, and three quarters of the load |

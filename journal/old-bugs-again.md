# The scripts of old bugs, run on 0.11.0

Each of these scripts showed a bug of 0.7.0, 0.8.0, 0.9.0 or 0.10.0 on real processes. They are not in this repository. A model that had not written the fixes ran them on 849e8948, and traced each that did not pass. That found one bug which had come back in a new form, and is fixed. Another such model ran them all again on 55083825, seven at a time on four cores, and the three heaviest one at a time.

| Scripts of | Run | Pass as they are | Pass with another set-up | Fail |
| --- | --- | --- | --- | --- |
| 0.7.0, if they pass on 0.9.0 | 88 | 78 | 9 | 1 |
| 0.8.0, if they can still run | 15 | 15 | 0 | 0 |
| 0.9.0 | 153 | 127 | 24 | 2 |
| 0.10.0 | 22 | 20 | 2 | 0 |

Two of the three that fail show open bugs, and failed on 0.10.0 too. They are `voters-network-down-is-back` (*outage-without-a-trace*) and `known-K28-restart-waits-for-a-dark-keeper`, in which a restart waits for a keeper.

## Once more, on 76e1137f

165 of the scripts ran again, eight at a time: those of 0.10.0 but for the heaviest, and those of 0.9.0 but for the folders `again` and `stress`. 162 passed.

| Script | What it showed |
| --- | --- |
| `known-K28-restart-waits-for-a-dark-keeper` | The same open bug |
| `slow-voter-passes-for-an-outage` | **It had come back.** One voter with a round trip of 1.4 s is served just before last call, and the seal says `cut-short`. It failed three times of three, and passed twice on 55083825. Between the two, [faint signs](faint-signs.md) began to mark the seal under every plan. A short wait now shows nothing if it is under one of that voter's round trips. The script passed once with that fix, and `TestASlowVoterWhoseWayInVariesHasNoSealMarked` fails without it |
| `thin-line-never-gets-long-keys` | The voter on 32 kbit/s got the keys, and was still lodging when her 140 s ended. It passed twice with fewer scripts beside it. Why she was slower was not traced |

## The one that failed only on busy cores

In `slow-uplink-voids-every-run`, 100 voters answer twelve questions a minute before the hard stop, at a town whose line to other offices carries 1 Mbit/s. Beside six other scripts, 64 were saved, and **36 were told that the hard stop had come.** They stood in line for about 50 s while the line was full and no run was under way. Their run then began too late, and was void.

On nearly idle cores it passed three times of three, with every ballot lodged, and took 37 to 48 s of the 70 or so that it has. Six copies with slower arrivals passed too. In one of them 65 voters waited in the same way for over 20 s, and were saved by a run.

Those who have company wait for a run, and no run starts until the pool's floor is in the log. In the four copies that showed the pools, that took about 10 to 35 s on so thin a line, and the run then shares the line with the mixes. The old bug, in which runs were voided and sent again without end, did not show. The script's overtime is 30 s, where the default is ten minutes.

A model that had not written the code then counted the bytes. A voter's twelve lodgements take 9.4 kB in the log. The line is not yet known to be thin, so the quorum seems late, and all four keeper offices get a copy. For 100 voters that is 3.8 MB, about what the passing runs sent.
The failing run had only 64 lodgers, and sent over 5 MB before its floor. So it sent over twice as many copies. The simulator shows how: a keeper that has stood still for 2 s is taken for slow (`Feeder.Poll`), and then gets the next large entry by itself, and not from its peer.

| In the simulator, with 64 lodgers and 36 who wait | Sent, and the last receipt | In 0.10.0 |
| --- | --- | --- |
| No stall | 3.2 MB, 27 s | 3.3 MB, 28 s |
| All keepers stand still once for 2 s | 5.8 MB, 43 s | 4.8 MB, 39 s |
| 32 seeds and crowds, with every replica stalling at random for up to 0.4 or 1 s | At worst 4.9 MB, 33 s | At worst 5.9 MB, 51 s |

Real processes show the same. With all keepers stopped for 2 s, three runs took 29, 35 and 53 s, and three of 0.10.0 took 32, 35 and 46 s. The slowest of each sent 6.2 and 5.5 MB, with whole copies to several replicas of one office.
With busy cores and no such stop, three runs took 31 to 42 s, and those of 0.10.0 took 41 to 44 s. All twelve runs had 60 s, and saved everybody.

So **it is no regression**, and is now *stalled-keepers-fill-a-thin-line*. The failing run kept no logs, so that this was its cause is an inference. A fix must tell a keeper that stood still from a peer that passes nothing on, which was too much to change before a release.

## The bug that came back

A town is cut off from its parent before the close. In 0.10.0 it sealed, and the monitor raised the alarm because the seal was not delivered. Under [the embargo](../docs/protocol.md#the-embargo) it has no seal, and holds back every count of its district. The monitor took it for one of the towns that only wait, and said that nothing needed to be done. Only the alert `SealOverdue` fired, after ten minutes.

The two scripts about an undelivered seal showed this by failing to set up. The monitor now raises the alarm for a closed office that its parent has not heard, also when it watches only that office (`TestAClosedOfficeThatItsParentHasNotHeardRaisesTheAlarm`).

## Those that pass as they are, but did not at first on 849e8948

| Scripts | Cause |
| --- | --- |
| `k12-punctual-voter-is-dated-late`, `k16-restart-says-cut-short`, `mixing-floods-a-thin-uplink`, `record-never-finishes`, `second-address-never-tried`, `proxy-loses-replicas-in-a-rush`, and thirteen more of 0.7.0 that ran beside CI | They could not set up, or ran out of time, on too few or too busy cores |
| `page-full` | It failed beside about ten other scripts on three cores, where 6,407 of 15,000 readers waited over 3 s. With those cores to itself the longest wait was 0.1 s |
| `held-websocket-gets-no-advice` | The committed client of the page was older than the fix. It passes with a client that is built anew |
| `letter-language` | It was first run on a commit from before its fix |
| `no-relay-alert-at-an-extended-province`, and the four under `again` | The first needs `promtool`, and the others had a wrong path |

## Those that needed another set-up

Unless a line says otherwise, the copy demands what the script did. The copies were not run on the releases that had the bugs. They were not kept, so the second model wrote them again from these tables. Of the two copies of `verify-trusts-a-false-secret` it wrote only the one under manifest 5, and of those about an undelivered seal only the ones that are cut off before the close. Its copy of `08-ready-to-open-but-takes-no-voter` does not read the refusal of `serve`.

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
| `left-out-keeper-undoes-later-ballots`, `returning-keeper-stops-its-office` | Two of four keepers have the abandoned terms, and both are given up by order. The other two must first have all the ballots, and then be left out, or the town elects no leader. They must not hear of that from the dead leader's sockets, or the second order is rightly refused |
| `known-K3-leave-out-after-a-rebuild`, `known-2-restore-unnoticed` | Two keepers have the ballots, since one of three gives no receipts |
| `09-list-paper-of-closed-question` | Officials leave one of the two dead keepers out |
| `old-wallet-never-gets-its-receipt`, `old-vote-begins-anew-on-empty-disks` | The upgrade waits for the old vote's hard stop |
| `08-ready-to-open-but-takes-no-voter` | It takes the refusal of `serve`, and asks the same of `check` and `monitor` |
| `redials-sustain-a-collapse` | On 849e8948 it had three cores in place of four, and three quarters of the load |

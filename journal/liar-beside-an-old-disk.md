# A liar beside an old disk

This is the history up to the work that followed 0.11.0, and [its last section](#the-last-two-cases) says what is still open. [Two copies at every size](two-copies-at-every-size.md) has since ended the forks with two and four keepers, and those under an order for another keeper. It also took out the special first term. Several tests that are named here were replaced then.

## The problem

An office has three replicas. Its leader lies, and one of its followers is restored from a backup. Up to 0.10.0 the two honest replicas could then apply different entries at one position, and voters could get receipts for both.

The cause is the light path. When all replicas have signed an entry, a follower takes the leader's word that keepers hold it. That is safe while honest replicas remember what they signed, and a restored one does not.

## What now holds

| Keepers | Offices in the federation | A liar beside old disks of its peers |
| --- | --- | --- |
| 1 | 2 | Forks nothing |
| 2 | 3 | [Can fork the log](#two-keepers), which is a limit |
| 3 | 4 | Forks nothing, except [with keepers that an order gives up](#a-waiver-names-its-keepers) |
| 4 | 5 or 6, and larger ones with two operators or under manifest 5 | [Can fork the log](#four-keepers), which is [an open bug](#one-rule-for-four-keepers-which-was-not-merged) |
| 6 | 7 or more | Forks nothing, except with such keepers |

Where it forks nothing, every certificate and every mandate carries the keepers' signed reports. [The rule's README](../internal/node/keeping/README.md#a-liar-beside-an-old-disk) has the proof. It needs the keepers' disks to be sound, and a restored keeper [still lets the liar fork the log](#the-check-of-waivers-and-older-votes).
That holds [under manifest 5 too](#votes-that-an-earlier-release-began).

`TestStormWithALiarBesideOldDisks` has a liar give two entries for each position to random followers and keepers, and restores a follower in between. Without the change 56 of its first 300 seeds fork the log. With it, none of 3,000 does.

In every size, the restored replica can be ready for a while without an entry that only it and the liar had. It hears all its peers, and no peer shows that entry. It asks the keepers too, but [a restart of one replica waits for none of them](../docs/storage.md#keepers).

## What it costs

These figures are for one entry of a busy office, at all machines together. The numbers of messages and of syncs do not change.

| Keepers | Reports in a certificate | Bytes inside the office | Bytes between offices |
| --- | --- | --- | --- |
| 1 | 2 | 2,400 before, and 3,800 now | 2,500 and 3,000 |
| 3 | 4 | 2,400 and 5,100 | 5,300 and 6,300 |
| 6 | 8 | 2,400 and 6,500 | 7,500 and 8,900 |

Each witness signs once more, and each of the office's replicas checks every report. A check took 0.1 ms on a loaded machine. So with six keepers an entry takes up to 0.8 ms more at the leader, and as much again at each follower. At 50 entries a second that is 4% of a core. Those times are computed, and no rush was measured. The reports are [now checked together](fewer-events.md).

There are two new waits.

- Two of six keepers have been left out. Then the last of the other four and one more fail within the same 3 s. The office now needs an order, as it does if three of six fail together.
- An order must reach the leader and one of its peers. The officials' command sends it to every replica.

## What cannot be had

Each case has runs that the honest machines cannot tell apart. The office must go on in one, and going on forks the log in another. The tests are in `replica/liar_old_disk_test.go`. Replica 0 is the liar, if there is one.

### Four keepers

The keepers are A, B, C and the parent P.

1. Replica 1 is cut off, and the office saves an entry at C and P. It must be able to, since A and B may have failed. `TestEntryOutlivesARestoreOfAReplicaAndAKeeperOffice` asks for that. To replica 2, a liar that merely sends replica 1 nothing looks the same.
2. C and P then fail, and replica 2 is restored. The liar shows both followers another entry, and A and B truly store it.
3. In the honest run there was no first entry. C and P fail as replica 2 restarts, and the office goes on with all its replicas and A and B. Release 0.10.0 does that.

Replicas 1 and 2, A and B see the same in steps 2 and 3. So either the log forks, or one of the two halves stops the office. `TestLiarForksNothingBetweenTheHalvesOfFourKeepers` plays steps 1 and 2, and `TestOfficeGoesOnWithHalfOfFourKeepersAsAFollowerRestarts` step 3.
Six keepers have the same choice once two are left out, and there the office waits. No earlier release had six keepers, and it takes four failed offices. With four keepers, two failed offices would stop a town that goes on today.

### Two keepers

An office with the keepers A and B goes on with either, so that one town's failure does not stop its only neighbour. Three runs end alike: replica 1 and A have the entry x, replica 2 and B have y, the liar is dead, and both followers have restarted.

1. The liar has only split them. Nothing has counted, and the office must go on, since one liar is within its promises.
2. Replica 2 had first applied x, which all replicas and A had. It was then restored.
3. Replica 1 had first applied y, in the same way.

An office that goes on with x forks the log in the third run, and with y in the second. `TestOfficeGoesOnAfterALiarHasSplitTwoKeepers` plays the first.
The other choice was built: an election by a mere majority had to cover both keepers. It failed no test that existed then, but in the first run the office had no leader after a minute. Nothing that the honest machines could learn would end that. So one liar alone could stop an office for good, which is worse.

### An order

The liar saves an entry with replica 2 at B and C. Those fail, replica 2 is restored, and the officials order the office to go on with A. No honest machine that answers has the entry, so this looks like any order for two dead keepers.
Giving up those copies is what the order is for.

## What else was tried

| Attempt | What happened |
| --- | --- |
| Reports in every certificate, with no exception | [29 tests failed](two-copies.md#other-bugs-that-stay), since a follower cannot check that a keeper is silent. Waivers and the exception for two and four keepers are what that lacked |
| Reports of a light quorum in certificates, and nothing in mandates | [It still forked](bugs/leads-of-liars.md) with four keepers |
| [A new protocol](four-of-six.md) | It ended the fork for six keepers, but its followers took a small panel's leader at its word about an order |
| Having only the restarted replica distrust its leader, so that entries cost nothing more | Only thought through. It cannot help in the runs above, where that replica hears all that an honest run would show it |

The first two storms that were written for this found 0 and 1 forks in 600 seeds or fewer without the change. A restored follower that reaches the keepers soon hears of what it has lost. The storm now cuts the followers off from them.

## A check by a model that had not written the change

Each pair of runs above does look alike. That shows a limit only if the honest run must go on, and only for the forks that the pair covers.

| Case | Verdict |
| --- | --- |
| Two keepers | **A limit.** One more rule was considered, in which an entry counts only with the parent's report. The split of the first run would then be settled, since only the parent's entry can have counted. But the parent's failure would stop both towns until an order, and an office must go on when one other fails |
| An entry that only the keepers whom an order gives up have | **A limit.** No honest machine that answers has it |
| Any other fork under an order | **Open.** With a waiver, a certificate needs no report at all. So an order for one dead keeper lets the liar replace an entry that the two sound ones hold, which `TestLiarForksNothingUnderAnOrderForAnotherKeeper` plays. A waiver should name the keepers that are given up, and a proof should need the reports of the others |
| Four keepers, in a federation of six | **Open.** There is a fifth office to choose. Five keepers check reports, and go on without any two. They were [left out for other reasons](spare-keepers.md#what-failed-and-wrong-guesses) |
| Four keepers, in a federation of five | **Open.** The fix has a price, but a smaller one than is said above. The honest run has a follower that restarts while two keepers have failed and are not yet left out. Only such a follower would have to wait for weighty reports or an order. A start of most replicas waits in that way already |
| Manifest 5 | **Open.** With one or three keepers, followers could demand reports from some entry on. Nobody has tried that |

The marked tests of the two limits are gone, since they could never pass. The next three sections say what became of the open cases.

## A waiver names its keepers

A waiver used to excuse all reports for a whole term. It now names the offices that are given up, and holds only up to the end of its signer's log. A proof that is not weighty needs reports from all the other listed offices. [The rule's README](../internal/node/keeping/README.md#a-liar-beside-an-old-disk) has the details.

| Which keepers a waiver gives up | Verdict |
| --- | --- |
| Only those that an order names | Not built. One order lets an office go on without two dead keepers of three, or three of six, because the leader leaves out the other silent ones by itself. Fault tests demand that, such as `TestOneOrderGoesOnWithoutThreeKeepersThatDieTogether` |
| The named ones, which then count as if they had reported | Not built. The liar could replace an entry that the named keeper and one sound keeper hold |
| The named ones, and those that are silent to the waiver's signer | Chosen. A sound keeper that answers the signer must report. No fault test changed |

The price is that a follower must find out for itself who is silent, which takes 1 to 1.5 s from the order. At first it waited 3 s, as a leader does. An extension that followed an order was then taken after 5.1 s in place of 3.6 s, and `TestNoOfficeIsRecordedAsFailedDuringAnExtensionAtOrBeneathIt` failed. If an unnamed keeper is silent to the leader and answers its peers, it needs an order of its own. Without an order nothing more is sent, signed or synced.
With a waiver that excuses every report, 60 of the first 300 seeds of `TestStormWithALiarUnderAnOrder` fail.

**One fork under an order stays open.** An entry counts by order at A alone. B and C come back, replica 2 is restored, and the liar gives those three another entry. That proof is weighty, and none of the three knows of the order. `TestLiarForksNothingWithKeepersThatAnOrderHasGivenUp` plays it.
No rule about proofs can end that, since an office must go on with B and C when A fails. The restored replica would have to learn of the entry at its start, which takes [another protocol](#what-would-pass-the-other-two-tests).

## Votes that an earlier release began

Their logs have mandates and lists without reports, and a replica must be able to copy those. So the task is to tell such an entry from one that a liar makes today.

| Way | Verdict |
| --- | --- |
| Demand reports only in the certificates that come in messages | Not enough. The liar writes a mandate or two lists of the old kind |
| Sign votes for another purpose, and mark new mandates | Not built. It takes a second format, and a rule that keeps replicas from signing in an old term |
| Let the term's number tell | Chosen. Earlier releases refuse a term beyond 2⁴⁴ plus the time in microseconds, which stays below 2⁵² until the year 2112. A replica adds 2⁵² to its term at its first start, and proofs without reports are believed only below that |

No layout changes. The stored votes of 0.9.0 and 0.10.0 open and seal as before, also when two of a town's replicas must copy the old log.
Without the change, 65 of the first 300 seeds of `TestStormWithALiarBesideOldDisksUnderManifest5` fail. The change cannot protect an entry that a liar kept from the keepers before the upgrade. Most such votes have four keepers, and gain nothing.

### Evidence for both changes

On c3be3975, thirteen storms of `replica` ran seeds 810,001 to 811,700 each, which is 22,100 runs, and none failed. Six of them always have six keepers, and six have a liar. On 3a8e343f, the five storms with a lying leader passed 2,000 other seeds each.
The tests of `replica` also ran once with manifest 5 in the federations of two and four offices, apart from those of six keepers and of the elections' speed. Three failed, and each of those compares a term with 1 or 2.
[Another model has since checked](#the-check-of-waivers-and-older-votes) both changes.

## One rule for four keepers, which was not merged

[liar-four-keepers.patch](liar-four-keepers.patch) takes out the exception for four keepers. Use `git apply` on the last commit that changed it. Every proof then needs three of the four, or two with the parent, as it does when two of six are left out.
The three marked tests of four keepers pass with it. Of the first 600 seeds of the liar's storm with four keepers, 105 fail without it, and none with it. It was not tested further, and under manifest 5 not at all.

Its price is that an office needs an order if its parent and one more keeper fail within the same 3 s. An order must also reach a peer of the leader, and an entry waits for the parent or for three offices.
It was not merged because it fails fault tests of 0.10.0, which must pass unchanged.

| Test that fails with the patch | What it demands | Could another rule pass it? |
| --- | --- | --- |
| `TestOfficeGoesOnWithHalfOfFourKeepersAsAFollowerRestarts`, which is new | The honest run [above](#four-keepers) | No |
| Four cases of `TestLyingLeaderForksNothing`, which use `saveLightly` | That a follower applies an entry which no keeper has, as the first step of a lie | **No.** Restore the other follower and cut off the first, and the rest looks like any restart while a peer is down. `TestLiarForksNothingThatNoneOfFourKeepersHas` plays that |
| `TestOrderLeavesOutAllKeepersButOne` | That an order which reaches only the leader lets the office go on with one keeper | Perhaps, since no follower restarts in it |
| `TestRestTrustsNoOfficeThatAnyDiskLeavesOut`, with four keepers and the parent far | That the office goes on when its parent and one more keeper fail together | Likewise |

Three tests of the package `keeping` fail too, because their proofs have four keepers and no reports.

So **no rule ends this bug while those four cases stay as they are.** They demand that a lie succeeds. They could run with two keepers, where it still does.

### What would pass the other two tests

An entry that counts with two keepers without the parent is safe only if a restored follower learns of it before it signs anything. This was only thought through, and it takes at least three changes.

- Every restart of a single replica would wait for three of four keepers, or for an order.
- It would compare their chains and its peers' with the log that it copies. Today it compares positions, so a liar's longer chain wins.
- An acknowledgement would name its signer's process, and lapse with it. Otherwise the liar keeps one from before the restore, and uses it afterwards.

The earlier guess, that only the restarted follower need wait for weighty reports, lacks the last two.

### Five keepers for six offices

That was built, in one line of `addKeepers`. The fault tests of four keepers run in a federation of six, and six of them failed in a run of only a few. It would not help a federation of five, one with two operators, or a vote under manifest 5.

## The check

A model that had not written the change read the proof against the code, and found one fork. It took no order, and worked with one, three and six keepers.

1. The liar saves an entry with replica 2 and the keepers, and replica 2 is restored.
2. It gives both followers a longer chain without that entry, and stops leading.
3. Replica 1 stands. The liar votes for it, and sends it a waiver.

That waiver is not the leader's own, so the unanimous mandate needed no reports, and the longer chain replaced the saved entry. The proof had taken for granted that the liar is the leader, and so had every test.
A leader now uses a waiver only if it has an order itself, which the manual already demanded (`TestLiarCannotGiveAnHonestLeaderAnOrder`). Without the fix, `TestStormWithALiarThatThenFollows` fails with 65 of its first 300 seeds. With it, none of 3,000 does.

We found no way for a liar to write a mandate in an honest leader's name that lacks a saved entry. The votes for that leader become known only in its own mandate, and its own vote then covers all that has counted.
No liar was run as a real process.

## The check of waivers and older votes

A model that had written neither change read the proof against the code.

**One liar could stop an office for good at the upgrade.** A starting replica takes the highest term that its peers name, and then added 2⁵². A liar that named 2⁵² − 1 so took both honest replicas to a term that no peer believes before the year 2112, and the office had no leader again.
The term is now taken modulo 2⁴⁴ first, which changes no honest one (`TestPeerThatInventsATermAtTheUpgradeEndsNoElections`).

**The list of open cases lacked two.** Each now has a marked test, and neither was mended.

| Case | Verdict |
| --- | --- |
| A restored keeper | **Open.** The proof assumes that keepers' disks are sound, but the list of known issues said that a fork takes four keepers or an order. With one keeper office, the liar and one restored replica of that office are enough (`TestLiarForksNothingBesideAKeeperOnAnOldDisk`). With six, a restored peer and two restored keepers forked the log too. A keeper could sign no report until it has caught up with its peers, and nobody has tried that |
| A keeper that an order does not name, and that is silent for 1 s | **Open.** This had been added to the limits unchecked. The keeper may be at work, and have lost only its link to one follower (`TestLiarForksNothingThatABrieflySilentKeeperHas`). A waiver for named keepers alone would end it, at the price of an order for each |
| Four keepers | **Open.** The patch does what is said above: the three marked tests and 200 seeds of its storm pass, and the tests in the table and three of `keeping` fail. It had not compiled, for want of an import. It has a price, and some tests would have to be replaced, but that makes no limit |
| Keepers that an order gave up come back | **Open.** A protocol that would end it has been thought through, and not tried |

**The replaced tests are as strict.** The forger tries all that it did, and the four planted bugs that were rewritten plant the same faults. No test of a liar had noticed if a mandate's waiver went unchecked. `TestLiarCannotWaiveReportsInItsOwnMandate` now does.

**Honest orders stalled no more often.** A simulation killed, paused or cut off keepers, and gave an order every 20 s until the office went on. Before and during the orders it restarted, paused or cut off replicas, and in some runs it cut one replica off from sound keepers.

| Keepers | Compared with | Runs | Stalled before | Stalled now | Took over 3 s longer |
| --- | --- | --- | --- | --- | --- |
| Three, under manifest 5, with three or five replicas | 0.10.0 | 700 | 40 | The same 40 | 2 |
| Six, of which two or three fail | The code before these changes | 300 | 20 | The same 20 | 0 |
| Six, of which three to five fail | Likewise | 300 | 184 | 185 | 1 |

No run lost an entry. The stalls that both have were not traced one by one. Many of the faults are beyond any order, and the script gives no order again once that is confirmed.
In the one new stall, the order got a list through that left two silent keepers of four listed. The office then needed an order for one of those, as the earlier code did too, and the script had stopped. The three slower runs each went on at a later order.

**Ten votes were upgraded as real processes,** in federations of two and four offices. Release 0.10.0 began each, and was stopped in order or killed. Each ended with the exact total, and passed both recounts and the check of two receipts from before the upgrade.
Between them they had orders and leaps of the term before and after the upgrade, replaced replicas, rebuilt offices, restores from a backup of 0.10.0, and replicas that started late. Three of them ran before the fix above.
Two runs first stalled, and were repeated. In one, the script gave only one of the two orders that a restart needs. In the other, two offices each lacked a replica while a keeper was left out, which stalls 0.10.0 too (*restart-waits-for-witness-office*).

**Terms have 64 bits in every format,** and the second verifier keeps them as bytes. The metric `term` is a float, which holds them exactly.

No liar was run as a real process.

## The last two cases

The forks under manifests 5 and 6 [have been ended](bugs/liar-wrote-a-mandate-of-an-earlier-release.md). Two marked tests are left. Each passes under a rule that waits, so neither is a limit. Both rules were built, and neither was merged, since each wait breaks a promise that fault tests hold the office to.

**A keeper on an old disk.** With [keeper-catches-up.patch](keeper-catches-up.patch), a keeper that starts takes no note until it has heard all its peers, and has the entries that they know of. `TestLiarForksNothingBesideAKeeperOnAnOldDisk` then passes.
But a keeper that restarts while one of its peers is dead never counts again. `TestFederationComesBackFromABlackoutWithoutOneKeeper` fails, and so do 4 of the 15 default seeds of `TestStormInEveryOffice`. Those four were not traced, and some may be faults of the patch.

No rule can do without some such wait. Take an office with one keeper office, whose replicas are K0, K1 and K2, and these two runs.

- The liar saves an entry with replica 1, K0 and K1. Then K1 is restored, and replica 1 and K0 are cut off. The liar offers another entry to replica 2, K1 and K2.
- Nobody lies, and there was no first entry. Replica 1 and K0 die, K1 restarts, and the leader offers the same entry.

Replica 2, K1 and K2 get the same messages in both. So the honest office must wait for replica 1 or K0, although it and its keeper each have a majority. A narrower rule would let a keeper catch up from all of the kept office's replicas too, and wait only in that run. It was not tried.

**Keepers that an order gave up come back.** If no waiver lets a certificate do without weighty reports, `TestLiarForksNothingWithKeepersThatAnOrderHasGivenUp` passes. That takes one line of `Panel.certifiesBy`. But no order can then take an office below a majority of its keepers, or to one of two, and 31 of the 59 tests with "Order" in their names fail.
The other way keeps orders. The fork needs an acknowledgement that the liar has kept from before the restore. So a certificate that rests on a waiver would take only acknowledgements that name their signers' running processes, and a start would refuse a log that lacks a peer's certified entry. That changes what every acknowledgement signs, and was not built.

## A model with a liar

`go test ./internal/node/replica -run TestModel -model` now also searches every state of an office whose leader lies, in `model_liar_test.go`. One follower is restored any number of times, and an order names one keeper. The real `CheckCertificate`, `Suffices` and `MeetsEveryCertificate` judge what the liar can prove. The model has two terms, one entry and its rival, and no lists. Its keepers' disks are sound.

| Keepers | States in each search | Without an order | With an order for the parent, or for another keeper |
| --- | --- | --- | --- |
| 1 | 2,210 | No loss | None is possible |
| 2 | 12,130 | No loss | **A loss in five steps** |
| 3 | 68,648 | No loss | No loss |
| 4 | 232,443 | No loss | No loss |
| 6 | 1,347,364 | No loss | No loss |

It finds a loss at every size if light certificates need no reports, or if a restored follower skips its cross-check. With three or more keepers it also finds one if a waiver gives up every keeper.

The loss with two keepers is the open case of keepers that an order gave up, by a way that no storm had found. The follower votes for the liar in a later term, and only B hears of that claim. It is restored, an order gives B up, and an entry counts at A with all three replicas. The liar then shows the later term's mandate, which has that old vote and B's report.
**So the fix that was proposed above would not be enough.** Every acknowledgement of that entry is from a running process, and no peer had a certified entry at the restore. The stale signature is a vote, in a mandate that must stay valid in the stored log.
To demand A's report in such a mandate lets one liar stop the office for good, by [splitting the two keepers](#two-keepers). What is left is to let an order count only in a term beyond any that can have been voted in, which would put an election into every order. That was not built.

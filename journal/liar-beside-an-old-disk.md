# A liar beside an old disk

## The problem

An office has three replicas. Its leader lies, and one of its followers is restored from a backup. Up to 0.10.0 the two honest replicas could then apply different entries at one position, and voters could get receipts for both.

The cause is the light path. When all replicas have signed an entry, a follower takes the leader's word that keepers hold it. That is safe while honest replicas remember what they signed, and a restored one does not.

## What now holds

| Keepers | Offices in the federation | A liar beside old disks of its peers |
| --- | --- | --- |
| 1 | 2 | Forks nothing |
| 2 | 3 | [Can fork the log](#two-keepers), which is a limit |
| 3 | 4 | Forks nothing, except [under an order](#an-order) |
| 4 | 5 or 6 | [Can fork the log](#four-keepers), which is [an open bug](#a-check-by-a-model-that-had-not-written-the-change) |
| 6 | 7 or more | Forks nothing, except under an order |

Where it forks nothing, every certificate and every mandate carries the keepers' signed reports. [The rule's README](../internal/node/keeping/README.md#a-liar-beside-an-old-disk) has the proof. It needs the keepers' disks to be sound.
That holds under manifest 6. The logs of earlier votes have proofs without reports, so their followers must still take those. Demanding reports from some entry on was not tried: those votes have at most four keepers, and most have exactly four.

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
Giving up those copies is what the order is for. A waiver is good for its whole term, though, and a liar can stay in that term after the keepers are back.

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

None of these fixes was built, and the two for four keepers were only thought through. The marked tests of the two limits are gone, since they could never pass.

## The check

A model that had not written the change read the proof against the code, and found one fork. It took no order, and worked with one, three and six keepers.

1. The liar saves an entry with replica 2 and the keepers, and replica 2 is restored.
2. It gives both followers a longer chain without that entry, and stops leading.
3. Replica 1 stands. The liar votes for it, and sends it a waiver.

That waiver is not the leader's own, so the unanimous mandate needed no reports, and the longer chain replaced the saved entry. The proof had taken for granted that the liar is the leader, and so had every test.
A leader now uses a waiver only if it has an order itself, which the manual already demanded (`TestLiarCannotGiveAnHonestLeaderAnOrder`). Without the fix, `TestStormWithALiarThatThenFollows` fails with 65 of its first 300 seeds. With it, none of 3,000 does.

We found no way for a liar to write a mandate in an honest leader's name that lacks a saved entry. The votes for that leader become known only in its own mandate, and its own vote then covers all that has counted.
No liar was run as a real process.

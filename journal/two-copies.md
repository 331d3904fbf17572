# Two copies, and no shortcut past the reading

Release 0.9.0 lost ballots with receipts in eight ways. Most came from three shortcuts: an entry counted at one keeper office, and both a first start and an orderly stop spared the reading.
This entry supersedes those parts of [keepers](keepers.md). The aim is that an office and any one keeper office may lose everything together.

## The rules

1. Nothing counts until majorities of two keeper offices have it.
2. A majority that starts always reads its keepers, and so does the election after it. Any other election needs majorities of all keeper offices but one.
3. For an office that knows of its loss, a keeper without entries is no evidence.

| Exception | Why | What a loss then takes |
| --- | --- | --- |
| An office with two keepers goes on with one after 3 s of silence | Otherwise one town's failure takes the vote from its only neighbour | Faults in all three offices. In a federation of two it takes both |
| The officials' order can leave one keeper | Keepers can be gone for good | The loss of the office and of that keeper |
| A log of 0.7.0 or earlier, which has no list, skips one silent keeper of three or four | The kept sets of those releases have a keeper that never ran, and did not open without this | The loss of the office and of a keeper, a second keeper silent, and a third that has got no list since the upgrade |

## Where an office now waits

| Case | Until |
| --- | --- |
| Only one of three or four keepers answers | A second is back, or the leader has an order. One order is enough |
| A first start, or one after an orderly stop, with a dark keeper that is not left out | It is back, or all replicas have an order for each such keeper |
| A failover while two of four keepers are dark and not left out | One is back, or there is an order |
| One of two keepers falls silent | 3 s have passed |
| Two replicas restart beside a third that runs on, and a keeper fails between their start and their election | It is back, or there is an order |
| The second copy can only go to a keeper that is being refilled, and was never left out | The refill is over |
| The office has lost its disks, and a keeper has no entry | An old disk of that keeper is back, or there is an order |
| Two empty disks, while no keeper has an entry | The third replica answers |

The scenarios `all-relays-dead` and `long-line-failover` kill three of a town's four keepers for good. They now give that order, with the same load, seeds and limits. Without it they serve 85% and 2% of the voters, and reach no total.

## What failed

- With two copies always required, one office of three that was down stopped both others.
- The list alone cannot excuse a silent keeper. A leader proposes one only once its first entry has counted, so a failover would stall. The rule therefore spares that keeper as soon as a list could.
- A keeper used to be taken back once it held the leader's claim. With two copies the office would then wait for its whole refill, so it must first hold the last list.

## What it costs

Each entry takes six keepers' syncs in place of three, and waits for the second quickest keeper office. A thin line carries it twice: the simulated rush of 20 entries takes 130 s, where 78 s were allowed before.

## Waits that stay

| Wait | Why it cannot end by itself |
| --- | --- |
| A start with one dark keeper (*restart-waits-for-witness-office*) | The office sees just what it would if it had been restored with one keeper, and the dark one had the second copy. To go on would lose that entry |
| A keeper that was left out is back, and another has gone (*returned-witness-office-is-not-counted*) | A start from a disk with that list skips the one that is back, so its copy cannot be the second. 0.9.0 went on here with one copy. An order for the keeper that has gone ends the wait. Never skipping a keeper would end it too, but every start would then wait for one that has long been dead |
| The second quickest of three or four keepers is on a [thin line](bugs/thin-keeper-stops-a-fast-town.md) (*slow-keeper-delays-an-entry*) | The second copy must cross that line. An order gives it up |

### Overlapping outages

An office A has keepers B, C and T, and has left B out. Two runs end alike:

1. All lose their power at some moment. A, C and T start again, and B stays dead.
2. At that moment C fails, and A and T are backed up. B comes back, and A saves a ballot at B and T. Then B fails, A and T are restored, and C starts.

The machines that answer have the same bytes, and all are new processes. So A waits in the first run, or saves nothing in the second, or loses that ballot. 0.9.0 loses it.
The first way was built: a left-out keeper gave the second copy, and a start skipped it only on the word of keepers that had not restarted. The stall was gone, also on real processes, and 300 joint losses lost nothing.
But a federation with one dead town then needed orders after every power cut or upgrade. Two more simulations stalled, and so did the kept disks of earlier releases. That takes fewer faults than the overlap, and does not end by itself, so it was taken out again.

### The proofs, as tests

`replica/lookalike_test.go` plays the second run of each pair. Every machine that answers at its end is a new process on the disk of one moment, so no program can tell it from a power cut at that moment.
Each way out was built as a planted bug, and loses an entry that had counted.

| Stall | Way out | Test that then loses an entry |
| --- | --- | --- |
| *returned-witness-office-is-not-counted* | Any two keeper offices give the copies | `TestNoEntryRestsOnAKeeperOfficeThatAStartSkips`. Unchanged 0.9.0 loses it too |
| *returned-witness-is-not-counted* | A keeper that is back makes a majority | `TestNoEntryRestsOnAKeeperThatAStartSkips` |
| *restart-waits-for-witness-office* | A start skips one dark keeper | `TestStartWaitsForADarkKeeperThatWasNeverLeftOut` |

`TestWitnessOfficeThatComesBackGivesTheSecondCopy` demands just the step by which 0.9.0 loses the first one's entry. The stall is still a regression, so that test stays marked.

The last loss under *office-and-keeper-lost-together* is the second run of the overlap, with an order for C in it. So it ends only if the first run waits.
That was built once more, by itself: no start skips a left-out keeper unless the others have run without a break. The marked test of the loss then passed.
But `TestWaitingTotalSaysForWhom`, `TestRivalSealsFillOneSlotOnceTheDeadOfficeIsNoWitness` and `TestEntryDoesNotCountOnAWitnessOfficeThatARestartDoesWithout` stalled for good.
In the first, one town has failed and the power is cut once, and no office is ready again. Those tests and the marked one cannot all pass, and the change was not kept.

### No narrower rule ends that loss

`TestPowerCutBesideADeadKeeperLooksLikeARestoreToBeforeAnOrder` plays both runs, and finds the disks of A, C and T equal byte for byte. All their processes are new.

| A start waits for B only | Why that fails |
| --- | --- |
| If an order was ever given | It reached A, T and B. The first two are restored, B is silent, and C was off. No other office need exist |
| If the officials say that they gave one | Then every start must ask them, which is the order after each power cut |
| If one listed keeper has restarted and another has not | This was built. `TestRestoreIsNoticedBesideAKeeperThatAnOrderGaveUp` passed, because its C is only cut off. With C switched off the entry was still lost, which is now marked too. `TestEntryDoesNotCountOnAWitnessOfficeThatARestartDoesWithout` stalled |

Nor can the writer prevent it, except by saving nothing until C is back, and the order exists for a C that never is.
An office that is rebuilt on empty disks, as the guide says, knows of its loss and waits for B.

### Keepers that ran on end no wait

Two ways out of *restart-waits-for-witness-office* were built, each with a leader that always assures its keepers. Neither was kept.

| A reading makes do with | What happened |
| --- | --- |
| Assured majorities of all keeper offices but one | `TestStartWaitsForADarkKeeperThoughTheOthersRanOn` lost an entry with two, three and four keepers. Those keepers were only cut off, and the office had gone on with the dark one |
| An assured majority of each, in place of a whole office | The marked `TestOfficeComesBackFromABlackoutWithAMinorityOfThreeOfficesDead` passed, and so did the replica's storms with their default seeds. But two logs counted in `TestStartWaitsForAWholeKeeperOfficeThoughMajoritiesRanOn`. A reading also shuts out replaced machines, and an assurance does not cover a restore that comes later |

## Other bugs that stay

| Bug | What was tried, or why nothing can work |
| --- | --- |
| *restart-waits-for-witness-office* | The power fails everywhere, and B stays dark. Or C fails, A saves a ballot at B and T, A and T are restored, and B is dark. The same bytes answer. Some storms end in this wait with single keepers dead: without their excuse, seeds 17 and 37 of the first 300 fail. The assurance of the other keepers [cannot end it](#keepers-that-ran-on-end-no-wait) |
| *returned-witness-is-not-counted* | The overlap above, with a keeper office's replicas for B, C and T. Waiting in the first run would stop every federation that has a dead replica in each office, after each power cut |
| *slow-keeper-delays-an-entry*, its 9 ms | Before an entry is sent, a keeper that has just become slow looks like any other. So the limit needs every entry to go to all keepers, which `TestBusyOfficeCostsItsKeepersLittleMoreThanTwoOfficesSyncs` and thin lines forbid. The first entry after 10 s of quiet was then sent to all. The marked test passed, but `TestUnhurriedEntriesShareOneNote` failed, and any later entry waits as before. That was not kept |
| *lone-office-serves-no-returns* | [limits.md](limits.md#ruled-out-by-the-design) has the two runs. No keeper answers in either, so a keeper's assurance adds nothing |
| *liar-beside-an-old-disk* | Followers were made to demand the keepers' signed reports for every entry. 29 tests of the replica then failed before the run was cut off, most because an office with one keeper away saved nothing. A follower cannot check that a keeper is silent. Reports that may be spared only where the lists say so were not tried |
| *peer-can-stop-a-replica* | A replica was made to doubt a twin while another peer still heard it. The marked test then passed. By our reading the false tenure still spreads, and a repeated lie or a higher term stops the office as before, so that was not kept. Signed tenures and signed terms were not built |

## Leads of loss

| Lead | How it was tried |
| --- | --- |
| Old machines take an office back under load | `TestReplacementOfRunningMachines`, and the earlier scripts on real processes, lose nothing. Old machines that restart under load were not run |
| A cold backup beside an empty keeper, or an abandoned chain that returns | `TestJointLoss` and `TestChainThatAnOrderAbandonedReplacesNoLaterEntry` lose nothing |
| A refill never gets past a piece | It was a [bug](bugs/refill-never-gets-past-a-known-piece.md) |
| A keeper names a note whose entries nobody has | `TestNoteWithoutItsEntriesHoldsUpNoRebuild`: it costs 5 s |
| A wiped keeper's refill holds up receipts | It now counts as [late](bugs/thin-keeper-stops-a-fast-town.md). That was not run |
| A waiting office takes orders for all its keepers | It was a [bug](bugs/orders-give-up-every-keeper.md) |
| Effects beyond the log, or returns that a parent has lost | Only read. Each needs a loss first. Deleting the effects, or restarting the child, should end it |
| One of two keepers is gone, and the other lacks a replica | Only read. The office waits, as 0.9.0 did: a reading can meet that majority in one old disk |

20,000 new seeds lost nothing, and each recovered. They were 11,000 of `TestJointLoss`, 3,000 each of `TestKeepersComeAndGo` and `TestReplacementOfRunningMachines`, 1,500 of `TestStorm`, 1,000 with a lying leader and 500 in every office. They ran before late keepers stayed listed, and before the allowance for slow links.

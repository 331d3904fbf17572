# Promises and tests that changed from 0.8.0 to 0.10.0

This has the reports behind the older rows of [the table of replaced tests](promises.md). It begins with the promises whose words changed. Each of those rows compares [guarantees.md](../docs/guarantees.md), or the page named, with that of 0.7.0.

## Stronger

| Promise | Change | Reason |
| --- | --- | --- |
| 1, a saved ballot | Adds that no entry counts before witnesses hold its note | Restores went unnoticed, and one old disk in each office forked a log |
| A restored office stops | Covers a majority of its replicas too. The limit for a backup of the last 50 ms is gone, and that for small federations is narrower | The same |
| 4, a total waits | A declaration waits for the closing time in force | An office was recorded as failed during an extension |
| No count before the close | Holds during an extension | Holders went by the manifest's time |
| What an office may pool, and among whom a leader cannot hide a voter | Add the unissued reserve | [It could make up a batch](bugs/reserve-as-company.md) |
| A follower holds the proof of a fork | No longer "until it restarts" | [It is on disk](bugs/proof-of-a-fork.md) |
| A leader cannot close over 2 s early | New, and was a limit | [Followers check the time](bugs/early-close.md) |
| A moved ballot has its receipt | For any number of cheats, and was for eight | [The bound is gone](bugs/nine-moved-ballots.md) |
| Relays may pool what they saw with seven voters | The exception for a failed run's ballot is gone, and evidence shows no honest voter's tag | [A relay no longer learns those tags](bugs/failed-ballot-recast.md) |
| A relay costs nobody a vote | Adds "even with a cheat" | The two could strand a final batch |
| A door cannot keep a voter out of the line for good, or give one who has joined a false gathering | New, and was a limit | [The leader confirms joins](bugs/door-keeps-voters-waiting.md) |
| The seal counts who was not served | Also those who left, and was "and stayed" | They were in no count |
| An office that sees a blackout waits, or says so | New | It closed, and said nothing |
| A client may be killed at any step | Its disk may fail too. A device that dies as it answers is no longer told "not saved" | The wallet is written before the answer leaves |
| All that a manifest allows fits its limits | New | Large batches never mixed |
| auditors.md: an audit of a part | Passes only with its parent's seal or slot | It passed beside an altered one |
| election-day.md: `cancel` and `extend` | A `cancel` that was cut off says what it did when run again. An extension reaches holders and parents | Residents were left with no way to vote, and extended towns were written off |
| voters.md: Stop, receipts and the code | Stop holds in every tab. No file is replaced by less. The code is in no address, and unreadable once the vote has ended | Each was broken |
| officials.md, results.md: lists, `check` and the monitor | Every line of a list is accounted for. Added doors, alarms and held-up totals are reported | Rows vanished, and offices that could not count were called ready |
| Limits that are gone | One slow clock closes a vote late. An added door holds its office open by restarting. A short restart counts as an outage since the opening | Each is mended |

## The same promise, with its exception now beside it

In 0.7.0 each exception stood in another table or page, against the promise.

| Promise | Now says | Reason |
| --- | --- | --- |
| A restored office stops | "unless an official vouches for it", and names an open bug | storage.md and backup.md said so |
| A leader cannot leave out a ballot, or have one called "not saved" | Names *short-fork* | The table of limits had the fork |
| No token is replaced | "an honest voter's" | A colluder can put another's failed ballot in its own place |
| No relay gets a member's vector | "an honest member's" | The public evidence of a jam had every member's, and [now has only the cheats'](bugs/failed-ballot-recast.md) |
| Whoever asked by last call is served | "It takes a floor of voters and a relay", and names four open bugs | The refusals *stranded* and *no relay* said so |
| An outage lets in no latecomer | Names an open bug, which is narrower than it was | A liar could come after any outage |
| No count before the close | "with any extension that its holders have noted" | `extend` says whether they have |
| network.md: nobody can watch single voters arrive | "in it", of `/metrics` | The status has always had the line's length, and never who is in it. Every waiting voter is told that number too |
| api.md: seals and declarations wait for no core | They still count toward the share of connections | network.md said so |
| officials.md: no command writes over an entry | `doors` adds to one | network.md said so |

## Less available, for safety

| Was | Is | Reason |
| --- | --- | --- |
| Only an office with a dead replica stalled without its witnesses | Any office saves nothing without one witness office in full, or a majority of each | What it saved meanwhile could be lost unnoticed |
| An office that lacked a replica needed two thirds of its witnesses | It needs two witness offices in full, or a majority of each, and can have to wait when witnesses that it left out come back | [One witness office could be restored too](bugs/witness-office-restored-too.md) |
| A whole office restarted with four of nine witnesses | It needs one witness office in full, and a majority of each; after an orderly stop, most in full will also do | Fewer can all have missed the last note |
| After a restart the close waited one way back | It waits until half of the line is back, and so until the hard stop [if they have given up](bugs/leavers-pass-for-an-outage.md) | Voters whose network had failed too were in no count |

## Narrower, since the wider one did harm

| Was | Is | Reason |
| --- | --- | --- |
| officials.md: a corrected manifest is allowed until the opening | Only with new rolls, and with steps that no command checks (*correction-forgets-orders*) | It undid every order |
| protocol.md: after the closing time a voter's word on when it began is taken | Only until everyone has been heard. Others are refused and counted, even the honest voters of *household-casts-in-outage* | Latecomers lied, and voted |
| protocol.md: the office takes a voter's word on when it began | A door dates a voter up to half a round trip early, so one who began that much after last call is in time. A rehearsal's checker allows as much | [Voters on slow uplinks were dated late](bugs/punctual-voters-dated-late.md) |
| api.md: `signed` has each run's receipts | Only at a replica without a closing, and sorted | [It gave away the order of batches](bugs/proof-of-a-fork.md) |
| api.md: seals, chains, checkpoints, the status and declarations never queue, so auditors cannot delay a total | They never queue for an official's command or a replica. Anyone else's waits up to 1 s, and only while the cores are behind | The two halves contradicted each other: [readers of a seal or the status who never queued](bugs/readers-hold-the-close.md) delayed a total by 44 s. `declare-failed`, the monitor and a seal's way to its parent wait for nothing |
| backup.md: one replica's directory can be served | All of them, or one after `vouch` | One alone never could be |
| officials.md: a letter's QR code opens the page with the code | It has only the page's address | Browsers kept the code |

## Limits that were true before, and are now listed

A leader can hide unserved voters. A peer's well-formed lie can stop a replica. Voters who desert the reserve strand the rest. A voter can use random numbers that a buyer knows.
Two officials can issue the reserve in secret, so only an order that the office carries out is in its log. A waiting browser has the code. Three voters who are a fifth of the line can feign an outage, and so can any who outnumber it. Nobody can record the top office as failed.
An extended town that is cut off can be recorded as failed. A line that turns slow can void the runs on it. Two devices with one code can lose a question. Dials can fill a small link. A leader that dies forgets its last joins. A village that is moved with its old roll can lose its cancellations.
Any door, and not only an added one, can hold its office open until the hard stop, since each may now report a blackout. That one is new.

## Tests that 0.8.0 eased, and 0.9.0 put back

A model compared the tests of 0.7.0 and 0.8.0, and ran the old forms on the new code.

| Test | What 0.8.0 did | Now |
| --- | --- | --- |
| `TestAHolderServesAfterItsOwnSealAndAfterItsFailureIsRecorded` | An office that had been killed only missed the holders' messages | The original is back, and fails as *restart-waits-for-witness-office*. The eased form stays as `TestAHolderServesAfterItsOwnSealWhileAnotherIsOnlyAWitness` |
| `TestRivalSealsFillOneSlot` | It waited until the dead office was left out as a witness | The same. The eased form is `TestRivalSealsFillOneSlotOnceTheDeadOfficeIsNoWitness` |
| Every simulation | It excused a process that ended as outdated, on any machine that had ever had a twin or a wrong clock | No such end is excused |
| `TestQueueDrainsWithDropoutsToTheEnd` | It allowed one voter without a receipt, where 0.7.0 allowed none with seed 1 | Seed 1 allows none. The other seeds are new in 0.8.0, and allow one who came back after last call |
| `TestNoAnswerIsABallotThatAddsToNoTurnout` | Its roll grew from 200 to 1,000 | The roll is 200. The test tried a second answer with its first voter, whom so small an office holds in the line's reserve until last call. It now takes the first who has skipped the question and has a receipt |

## A test that rested on its seeds, and was replaced in 0.9.0

`replica.TestStorm` excused the stall *restart-waits-for-witness-office* whenever no witness office was whole. With one whole, it excused the stall in every seed but the 300 default ones, none of which happened to end so.
Any new message shifts the random numbers, and two of them then did. Of 4,000 storms, 37 ended in that stall with 0.8.0, and 42 after the changes to elections.

It now goes by the cause, in all seeds: the stall is excused only if no leader had 3 s of work after the last witness died, in which to leave it out. The longest in those 79 storms was 1.7 s.
That is stricter where no office is whole and beyond seed 300, and looser for a default seed with one whole office.

## Tests that expected a wrong answer, and were replaced in 0.9.0

| Test | Expected | Expects |
| --- | --- | --- |
| `TestACorrectionGivesTheDeadNoLetter` | A plain `roll import`, told of no earlier vote, leaves out the dead | On real processes, `freeze` and `init` refuse such a roll, and the documented import gives the dead and paper voters no letter |
| `TestAVillageThatMovesIsKnownWithoutTheOrganiser` | One of two offices refuses, under manifests that named no village | Each refuses, under manifests that list the village as `freeze` does |
| `TestASmallFederationNeedsNoTree` | New rolls alone make a correction | It also takes `--replaces` and `--without-orders` |
| `TestGuides` | The reader is told "saved" while racing the neighbours, though one among the first floor is only held | The same answer and totals, with the reader coming after them |
| `TestARollMustReachTheFloorAtALowTurnout` | A roll of 150 is safe | The binomial sizes, in `TestARollMustReachTheFloorAtTheExpectedOnlineShare`. Older plans still refuse 149 and take 150 |
| `TestAListNamesOnlyThoseWhoAreMeant` | "Holm, CY" is taken for Cy | It is refused, since the poll book has no Holm |
| `TestTheAuditSaysThatAWonVoteMissedItsAreas` | A rejection that three paper ballots could turn | The same with two. A new test has three, and no outcome |
| `TestItSaysWhetherVotingGoesOnAndWhatToDo`, `TestTheMonitorInABrowser` | No alarm with the top office down, and advice to replace a whole office's replicas | An alarm, and advice to keep the disks |

## Browser tests that needed a gathering, and were replaced in 0.9.0

All are subtests of `page.TestBrowser`, which now runs with lodging. Those of a run fill the pools first, have a patience of six hours, and have neighbours who declare a second of work.

| Was | Is |
| --- | --- |
| *a gathering* | *the page is opened again* checks the same cards, counts and wake lock, after a reload and a closed tab. Its calendar reminder is gone |
| *a gathering passes at the review* | *at the review over the close* |
| *a wrong clock* stopped at the gathering's time | It has the warning, and then the vote is saved |
| *a forgotten code stays forgotten* | *a code is kept only for its tab*, which needs no button |
| *a browser that is ended keeps its gathering* | *… keeps its vote*. The code must now be entered again |
| *the tab in view takes over…*, *an open tab carries on…*, *a hidden tab joins without timers*, *… keeps its numbers* shared a code through a gathering | The code is entered in both tabs, or the tab is reloaded |
| *stranded behind a cleared screen* | *a village misses its floor/behind a cleared screen* |

*Stop in a second tab*, *other choices in a second tab*, *waiting* and `TestAStumbleAtEachStep` act in two tabs at once, which [one booth](one-booth.md) prevents. They hold back its message, and check what they did before.

## Tests of known bugs that lodging ended in 0.9.0

`TestTheLastFewToComeAreServed`, `TestManyWhoLeaveCannotStrandThoseHeldBack`, `TestTwoDevicesWithAQuestionEachBothVote` and `TestAVoterOnAThinLineWhoComesJustBeforeLastCallIsServed` were expected to fail.
Their votes now have lodging, and the second is `TestManyWhoLeaveCannotStrandThoseWhoWait`. With the same voters, times and checks, they must pass.

## Tests that needed too few holders, and were replaced in 0.9.0

An office now needs two holders [for its keys](bugs/lying-dealer.md), and [for an extension or a declaration](bugs/extended-town-cut-off.md).

| Test | Expected | Expects |
| --- | --- | --- |
| `TestAnyOneHolderDealsAndTheOthersConfirmLater` | Keys with one holder in reach | As `TestAnyTwoHoldersGiveTheKeysAndTheThirdConfirmsLater`: none with one, and keys with any two |
| `TestBallotsAreCountedThoughTheDealerLies` | A seal, although no honest holder's deal ever arrives | The honest deals arrive a second late. Each holder lies in turn and then vanishes, and all 24 ballots count |
| `TestAnOfficeWaitsForTwoHoldersThatAreAwayAndSaysSo` | A signed log while two holders are away | It is gone, and `TestALastMixWaitsForTwoHoldersThatAreAwayAndSaysSo` has the log only once one is back |
| `TestATownThatIsCutOffFromItsParentIsNotRecordedAsFailedWhileItIsOpen` | A declaration is refused just as the extension ends | Declarations of the town and of its parent are refused twice a second, until a second before that |
| `TestAllOfAnOfficesSecretsGetNoCountDuringAnExtension` | The town carries out the order before any holder knows | The officials tell the holders first. The town still tells nobody |
| `TestAnExtendedOfficeCanBeRecordedAsFailedAfterItsNewTime` | No further message about extensions | None until the declaration |
| `TestOnlyRelatedReplicasOfTheSameManifestLink` | A town has no link to its grandparent | A town has no link to a neighbour that does nothing for it |

## Tests that needed too few keepers, or a fork, and were replaced in 0.9.0

[forks.md](forks.md) says why. A [second model](#the-third-check-of-090) has checked these changes.

| Test | It expected | Now |
| --- | --- | --- |
| `TestTwinsMakeNoSecondMajority`, `TestTermThatARestingReplicaHadOnlyHeardOfIsNoExcuse`, `TestVoteOfADeadProcessElectsNobodyBehindAFence`, `TestUnanimousVotesOfDeadProcessesElectNobodyBehindAFence` | Either half of two or four keepers writes while a replica is missing | Each runs with both halves of both. The parent's half of four writes as before. With any other the office must wait, and then go on without loss |
| `TestRestTrustsNoOfficeThatAnyDiskLeavesOut` | A restart without a peer, with one of two keepers left | The same with two of four. With one of two it must wait, and then serve |
| `TestASlowClockDoesNotTakeOverAtARestart`, `TestLeaderCannotCloseEarlyThroughAFollowersRestart` | A restart without a peer, with one keeper | The same with two. With one it must wait until the peer is started, and then meet the old checks |
| `TestEntryOutlivesTheRestoreOfItsOnlyWitnessOffice`, which was marked | | `TestEntryOutlivesARestoreOfAReplicaAndAKeeperOffice` and `TestEntryOutlivesTheRestoreOfItsOnlyKeeperOffice` |
| `TestALeaderCannotHaveAShortForkCounted`, which was marked | No short total | `TestALeaderThatForksItsLogLosesNoBallot` also needs the full total, once the liar is switched off |
| `TestLeaderThatSealsWithoutABatchThatHasReceiptsIsCaught` | One liar's fork succeeds, and is proven | The liar also has a follower's key. The checks are the same |
| `TestWipedReplicaCopiesLargeEntries` | Entry 1 is empty | That is a mandate, so it reads the last entry in its place |
| The tables of `witness` | The old quorums, and `vouch` | The new quorums |
| The planted bugs *a candidate ignores a fence* and *an unsure vote is no fence* | The test of a majority's votes notices | That of unanimous votes does. Strict quorums now stop the other candidate by themselves |
| The planted bugs *a candidate ignores the witnesses' entry* and *a vote before catching up* | | The mandate also stops both. So the first has a test with old disks at the keepers, and the second takes out the mandate and the strict reading too. Its test then fails because the old leader refuses the new log |

## Tests of a wallet that forgot, replaced in 0.9.0

The wallet [keeps every token that may count](lodging-client.md#false-voids).

| Test | Expected | Expects |
| --- | --- | --- |
| `voter.TestAWalletKnowsARunWhoseTokenItHasGivenUp` | "Not known" after 12 and 80 false voids | As `TestARunThatCountsHasItsReceiptAfterAnyNumberOfFalseVoids`: the receipt after 9, 12 and 80, and no more than 32 answers |
| `voter.TestNothingPreparedAnswersTwice` | Also at most eight whole tokens for a question | The rest as before. The test above has the new bound |
| The planted bug *a client that answers one door for ever* | That alone costs a receipt | It also drops old tokens, since it now takes both |

## Rehearsals that changed in 0.9.0

No existing scenario's times, load or seed changed, and no floor fell.

| Was | Is | Reason |
| --- | --- | --- |
| A machine's only process of voters competed for cores like one replica | It may take half of them | [Real voters have their own processors](collapse.md). The replicas get less than before when cores are short |
| A simulated voter was dated when the generator reached them, and a test excused those who so became late | They are dated by the schedule, and none is excused. The checker takes a latecomer's time from the schedule too | [The same](collapse.md#voters-who-began-late) |
| Nobody who began after last call may be told *stranded* | Unless they came by the closing time and have lodged. Nobody may be told so whom the log does not list | [It is then true](lodging-rehearsal.md) |
| `restore-unnoticed` and `majority-rewound` had to end with a failed office, and lost disks excused a missing answer | No office may fail, and they excuse nothing | [The office is rebuilt](keepers-check.md) |
| Every refusal must be signed as one | *Served* may rest on a majority's word for the voter's other lodgement | The office sends nothing else |

## Other tests that changed in 0.9.0

| Test | Was | Is |
| --- | --- | --- |
| `TestEveryReleaseStillOpens` | Voters went on voting in the sets of 0.7.0 and 0.8.0 | Manifest 4 takes no voter. Those sets still seal and pass the audit, and must count all who were kept out |
| `ballotbox.TestALeaderCannotKeepToTheStoredRule` | Expected to fail: a run in the form of 0.7.0 must cover every repeat | Such a run must be ignored under manifest 5 |
| `TestRecovery` | Recovered a sum | It mixes first, and then makes the same checks of the sum. Its voter stays for the receipt |
| `TestSkippingRefusesTheFirstNameServerEveryTime` | One order of name servers | Every order, in `TestOneSoundNameServerIsFoundWhereverEachTryBegins` |
| `TestAChangedCertificateIsFoundWithoutASignal` | Any new certificate is taken | One that shares a name with the old is taken, and another is not |
| `TestAReplicaWhoseNameResolvesToLoopbackListensEverywhere` | | `TestAReplicaListensEverywhereIfCallsMayComeInElsewhere`, with two more cases |
| `TestNoteNeedsAMajoritysWords` | | `witness.TestNoteNeedsAMajoritysSignatures` |
| The planted bug *a whole restart claims narrowly* | The test of a cold backup caught it | That no longer reaches the case, so `TestWholeRestartWaitsUntilItsClaimIsHeldWidely` does |
| The oracle of the random close | No honest latecomer is listed | None but one whose lodgement was held |
| Every simulated voter | Hung up without a goodbye | Says goodbye at the end of its visit, and not on a connection that it has given up |
| `checks/shared` | Ran beside other scenarios | Has the same six cores, on an otherwise idle machine |
| `faults/ticket-holders-miss-the-close`, `faults/long-line-failover` | Dead relays made a long line, which then met the fault | Those voters lodge at once, so no line meets it. `faults/line-misses-the-close` stands in for the first, and `faults/long-line-meets-a-failover` for the second |

## Promises that are narrower in 0.9.0

| Was | Is | Reason |
| --- | --- | --- |
| One holder was enough to open | It takes two | [One could deal false keys](bugs/lying-dealer.md) |
| A town was extended, or recorded as failed, without its holders | Each takes two. Without them a dead town holds up its totals for seven days | [Both could take effect](bugs/extended-town-cut-off.md) |
| Without witnesses, one fast time source could close a vote early | One slow one can let a latecomer in | [The lesser harm](bugs/fast-time-source.md) |
| Every ballot was shuffled by voters | A lodged one has [weaker secrecy](../docs/guarantees.md#lodged-ballots), and a quiet office misses more outages | One visit is enough |
| An upgrade in mid-vote kept a vote of the last release open | It ends that vote | Manifest 5 |

## The check of 0.9.0's changes

A model that wrote none of them read the changes to existing tests, the simulator, the scenarios, the rehearsal's checker, CI and the guarantees. It found no limit, time, load or seed eased beyond what this page lists. Three things were weaker:

- The second verifier's tests of altered archives, blames and decisions no longer ran under manifest 4. They do again.
- `replica.TestStorm` now excuses a known stall in two default seeds. The new rule is sound, but for those seeds it is looser, and stays so.
- `faults/long-line-failover` no longer has its long line, and the line of the scenario that stands in for it has hundreds, not thousands.

On real processes it found two faults, which are mended. A vote of 0.8.0 that was upgraded midway turned everybody away, and then sealed "Passed" with nobody uncounted. And [one roll of a shared box](corrections.md#what-we-first-got-wrong) could excuse the others from keeping their cancellations.

## The second check of 0.9.0

Another model that wrote none of them read the changes from a71c4b02 to 0599ebc0, and some earlier ones that only their authors had seen.

| Test | Change | Verdict |
| --- | --- | --- |
| The guides' test | It replaces the plan's new ten minutes after last call with 8 s | Its times are those that it had. So it never waits out the guide's own value |
| `TestALetterHasAllThatAVoterNeeds` | The letter must also give last call | Stricter |
| `checks/impatient` | It is now the former `leavers.json`, which CI did not run. `checks/voters-cut` is gone | It has the faults of the one and the voters of the other, with the same seed and floors. Those faults no longer meet a line in which everyone is patient. None of the three was in 0.8.0 |
| The planted bug *a whole restart claims narrowly* | It names `TestWholeRestartWaitsUntilItsClaimIsHeldWidely` | That passes, and fails with the bug. The patch now leaves a fence's check in place, so the bug is harder to catch |
| The planted bug *a receipt before majority sync* | It names `TestNoReceiptOvertakesASlowSync` in place of `TestStorm` | The same patch must give the same error. It does in 4 seeds of 40, and the test passes without it. That test has no lodging, so no planted bug tries an early receipt of a lodgement |
| The second verifier's *an area within a gap* | Its forged line has as many numbers as the manifest's version takes | It expects the same finding. It was read, and not run |
| Its *a withdrawal needs version 5* | Under older manifests its seals have no `withdrawn` line | Likewise |

**`TestStorm` has not lost its check.** With the early receipt planted, 0.8.0 showed it in 7 of about 800 seeds up to 1,000. At 0599ebc0 it showed in none of about 750 such seeds, but in 6 of about 690 seeds from 1,001 on.
Almost any change to the product gives a seed another story, and three minutes reach only some 430 seeds. So the old control passed by luck. The two rates, 0.9% and 0.4%, rest on too few cases to tell apart.

**Tests without lodging.** The guarantees now mark each that they cite. Two were cited for more than they showed, and pass with lodging added: the lying dealer's, and that of the largest messages.
The tests of some known issues were also played once with lodging:

| Known issue | With lodging |
| --- | --- |
| *rare-closes-strand*, *slow-voter-cannot-reach-first-replica* | Their tests pass. The other causes of the first have no test |
| *leader-withholds-service*, *leader-hides-unserved* | The tests' lies no longer work, since the voters lodge. A leader can ignore lodgers instead, so both need new tests |
| *cut-off-leader-holds-a-slow-voter*, *household-casts-in-outage* | Worse: in each, one voter who is refused is in no count. With ten minutes after last call, both serve everyone |
| *door-delays-its-voters* | It fails with an empty pool, and passes with a full one |
| *failover-forgets-last-joins*, *leavers-pass-for-an-outage*, *liars-after-outage-over-last-call*, *door-feigns-blackout* | They still fail |

**Lodging's cryptography** was read again, with the holder, the mixer and the pool's entries. That found no way for one office to link a voter or to change the ballots unseen. It is no proof.
One delay was argued and not shown. Once a closed lane has signed its list for recovery, a lying holder can flood the office with false mixes, and a replica begins no new round of asking while it checks one.

## Tests of the old line and close, ported in 0.9.0

At first 56 of the 137 tests that the guarantees cite ran only without lodging. Every vote of a test now has pools. A model that wrote none of the new close ported them, and then used them to [check it](oracle.md). A [second model](#the-third-check-of-090) has since made several rows stricter.

**A test of a run must have one.** With an empty pool the first floor of voters lodge, so many tests passed without the run that they were written for. About 80 now have a floor of other residents lodge first, and fail if nobody answers a run.
Hostile voters took their credentials from the same end of the roll as those residents, and so had voted before they could do harm. They now have their own.

Tests that are not listed keep their voters, times, faults, seeds and checks. Names with *final batch*, *gathering*, *reserve* or *roll call* have changed.

| Test | Expected | Expects |
| --- | --- | --- |
| Both `TestWithAllRelaysDead…`, `TestVoterCutFromTheFinalBatch…`, `TestVotersWhoKeepLeaving…`, `TestAVoterWhoMissesAFullGathering…`, `TestNobodyIsToldOfTheHardStopBeforeIt`, `TestVotersWhoAreLostForGood…` | Some voters are listed | They are counted |
| `TestWaitForAVerdictDoesNotChangeTheRefusal`, `TestAVoterWhoMissesTheEndOfItsRunAsksAgain` | Those who are too few after a jam are listed | They are counted. Each has 40 voters, since 36 or 30 start no run. In the first, now `TestThoseWhoAreTooFewAfterAVerdictAreServed`, they come up to 3 s before last call |
| `TestJunkEnvelopesLoseNoOtherBallot`, `TestAFinalBatchAtTheFloor…` | A run of a bare floor | Ten more who send junk, or nine more who leave, so that a run starts |
| `TestTheFirstBatchOfTheDayWaitsForNobody` | 100 have voted after 2 s | 130 have, of whom a floor lodge |
| `TestADropoutsDelayEndsBeforeLastCall` | | Its patience is 10 s. With 1 s everybody lodged |
| `TestDropoutCannotWipeItsStrikes…` | It is delayed at some time | It is in two runs at most |
| `TestATokenInTwoBatchesCountsOnce` | | Its first colluder comes 0.2 s later, once the pool is full |
| `TestNobodyLeavesAnHonestDoor` | All wait for minutes | Its patience is five minutes. Its two slow voters lodge |
| `TestAnOfficeWithFarRelays…` | All are served in one run | All are served, after one run at most |
| `TestMembersWhoseDoorIsCutOffInTheFinalRerun…` | The door is cut off in the repeated last run | No last run is repeated, so it is cut off in the first |
| `TestANewLeaderMissesNobodyWhomTheLastHasServed` | Roll calls are lost before the leader dies | There are none to lose |
| The tests that a wait does not change a refusal | *Stranded* before last call, and *closed* after it | Whoever lodges before the closing time is held, and so stranded. Any other is *unheard* and in the notices if punctual, and otherwise *closed* and not in them. One case more waits past the close |
| `TestTheSealCountsWhoWasNotServed` | 12 after a batch of 100 are listed | The 100 answer another question, so that the lane of the 12 misses its floor |
| `TestSlowVotersCannotPutOffTheHardStop` | Relays are back 2 s before it, and 11 voters have round trips of 2.5 s | Those would lodge at once. The office is back 4 s before it, and they have 1.5 s. With 2.5 s a voter who has searched for minutes never connects |
| `TestVotersOnAnotherNetworkEndNoBlackout`, with 20 and 5 | All are served | **Weaker.** Those 20 and the ten make a floor and leave, so nobody is missed. The 40 are in the notices. With 19 and 5 all must be served |
| `TestOutageLetsNoLatecomerIn` | Liars are *unheard* or *stranded* | They get any refusal |
| `TestACrashAfterTheMixShowsNoChoice` and the other plots | The control reads a difference of one voter | That of the victim and of any who lodged in place of the rerun |
| `TestAHolderIsSentTheKeySetWithOneWarrantOnly` | No other question repeats the key set | **Weaker.** No warrant does. Each batch of lodgements carries it |
| `TestASoundOfficeShowsNoBatchesComing` | A closing and a seal | Also one docket |
| `TestThoseWhoKeepTheirTimeAreServed` | 99% of those who come back, with 2 or 4 minutes on the page | Its cases are in `TestEveryoneIsCountedAfterOneVisit`: everybody, with 12 s or 2 minutes |
| `TestNoRelayIsStillTheReasonAfterAFailover` | A refusal that no longer exists | It is gone. Its voters are those of `TestWithAllRelaysDeadEveryVoterIsServed` |
| `TestADoorCannotFeignABlackout` | To fail | As `TestOneDoorCannotHaveARollCalledUncounted`, five lies must end in a seal within the same two minutes, with nobody uncounted |
| `TestALeaderCannotLeaveVotersOutOfThoseNotServed` | To fail | It passes as `TestALeaderCannotHideAVoterWhomAMajorityHasAnswered` |
| `TestALeaderCannotWithholdService` | To fail, since the leader has no run mixed | Still to fail, since it ignores every join |
| The tests of *outage-without-a-trace* | To fail, since not all are served | Each voter is served, listed or in the notices. **They are still not all served** |
| `TestAFailoverForgetsNobodyWhoJoinedInItsLastSecond` | To fail, since not all are listed | Each whom a majority answered is listed, and each other is in the notices once it comes back. **One who never does is still in no count** |
| `TestRandomClose` | Fewer than a floor go unserved, and seed 142 was skipped | Nobody does, and the close must be on time. A voter of an outage with fewer than three connected may be in the notices, though another has told the office of it. A restart beside a dead replica has three keeper offices |
| The planted bugs *one relay for every run*, *a rerun goes to the relay in turn*, *a relay's word is taken in the final batch* and *a rerun for whoever names an earlier term* | They cost votes, or start short batches | **They are gone.** The middle two patched the final batch, and the tests of the others now pass with the bug. Eleven new ones try the line and the close |
| Those of the blame | The others have no receipt | Those lodge, so the test must say that the jammer is not named |
| *A pool that keeps no floor back* | A storm loses a ballot | Too many are mixed during the vote |
| `unlinkability`'s village | A voter every 2 s | That lodges, and is compared as before. Its runs have five a second |
| Its planned pair to subtract | The leader is cut off | It then dies too, so that there is a rerun. **Its default storms no longer give such a pair** |
| Its later visits | Their runs are analysed | They lodge, so their mixed batches are |
| `server.TestAnOverloadedOffice…` | All but a batch have receipts | All have |
| `audit.TestDownloadResumesAfterACutAtAnyPoint` | Only growing lists are fetched again | A holder's list of batches is one of them |
| `ballotbox`'s tests of runs | | Their pools pass for full and mixed |

## Tests that expected a restored office to stop, and were replaced in 0.9.0

[keepers.md](keepers.md) says why. A [second model](#the-third-check-of-090) has checked these changes. In every test of `replica`, each applied entry is compared with the first that was applied at its index, and must now also be synced at a quorum of keepers.

| Test | It expected | Now |
| --- | --- | --- |
| The end of `replica.TestStorm`, `TestStormInEveryOffice`, `TestStormWithRestores` | A stop, or excused one. An official could find the newer disks | Service and every entry, also on empty disks, and nobody finds newer ones. Bits also flip in copies |
| `TestRestoredOfficeStopsUntilANewerDiskIsFound`, `TestLostMajorityStopsAndSaysSo`, and the marked `TestEntryOutlivesAFalseVouch` | A stop | `TestOfficeThatHasLostItsLogWaitsForItsKeepersAndThenHasEveryEntry`, and `TestRebuildNeverGivesUpAnEntryThatCounted` |
| `TestBusyOfficeIsRestored`, `TestRestoreThatOnlySlowWitnessesKnowOf`, `TestReplacedWitnessesLearn…`, `TestRestoredMajorityDoesNotTrust…`, `TestOfficeRestartsWithoutAWitnessOffice…`, `TestNewOfficeIsReady…`, `TestNoteThatComesBeforeAnElection…`, `TestTermThatARestingReplica…`, three cases of `TestWitnessesThatForget` | A stop at the end | The same faults, a wait while there is no reading, and then service |
| `TestLostDiskWaitsForThePeerThatHasMore` | A wait for that peer | `TestLostDiskGetsFromTheKeepers…` waits while the keepers are out of reach, and then serves without the peer |
| `TestEmptyDisksMakeNoGroup` | Never a group | `…WithoutAReading`. With a reading that shows no entry, they do |
| `TestANoteOutlivesEachOfItsWitnessesDisksInTurn` | A stop | `TestACopyOutlivesEachOfItsKeepersDisksInTurn` needs every ballot |
| `TestABackupMadeAfterTheLastSealServesIt` | The seal from a stopped office | The same with its keepers gone, since it would otherwise recover |
| The eight other tests of `vouch` in `replica` | Service without any witness | `order_test.go`. An office no longer serves without any keeper |
| `TestOneBackupWithoutProofsAsksForAnOfficialsWord…` | The seal after `vouch` | `TestOneBackupWithoutProofsServesItsSealOnceItsKeepersAnswer`. Each release's stored vote is also finished from one disk of a town |
| `TestOfficeWaitsOnlyForItsNearestWitnessOffice` | One entry in 9 ms, just after the other offices have become slow | **Looser for that entry,** which has 45 ms, since it may first go to a slow office. The next 499 have 9 ms each, with each office as the near one |
| `TestUnhurriedEntriesShareOneNote` | Nine messages | Three |
| `TestTwinsMakeNoSecondMajority`, after its wait | Entries offered to the old process of replica 2 | They are offered to its twin, which may lead by then |
| `TestWhenAnElectionCounts` | Any whole restart is elected by wide keepers | Only one after an orderly stop |

## Tests that used one office's secrets for two votes, and were changed in 0.9.0

[vote-secrets.md](vote-secrets.md) says why. A [second model](#the-third-check-of-090) has checked these changes.

| Test | It expected | Now |
| --- | --- | --- |
| `referendum.TestGuides` | A next vote on the same entries | That is refused by `freeze` and by `init`, and goes through after `secrets renew` |
| `setup`'s tests of `.served` records | | Their second manifest has other exchange keys |
| `referendum.TestRecovery` | A count from a bare `.secrets` file | From a locked backup. A bare file of an office that is no holder is still refused. **Looser:** its reader lodges, so `verify` finds no seal yet, and checks nothing against the closing |

## Tests of the client, the page and the monitor that changed with the new close

A [second model](#the-third-check-of-090) has checked these changes.

| Test | It expected | Now |
| --- | --- | --- |
| `voter`'s towns | A vote without lodging | Their pools are filled first, and each test fails unless it has a run |
| `voter.TestNoGatheringIsShownOnADoorsWord` | No time shown on four false confirmations | `TestOnlyTwoReplicasKeepAVoterAtItsDoor`: the same four do not keep a voter at its door, and a true one does |
| `voter.TestAVoterWhoseAnswerWasLostIsToldTheGathering` | A time, and an answer to the next run | `TestAVoterWhoseAnswerWasLostAnswersTheNextRun` |
| `voter.TestTheLeaderNamesTheGathering`, `TestAVoterTurnsToAnotherDoorBeforeItIsSeatedAgain`, the tests of `calendar` | A time; a change of doors after six runs; a reminder | Gone with those rules. `TestWhenAVoterAsksToLodge` has a voter lodge after two runs |
| `voter.TestARunThatCountsHasItsReceiptAfterAnyNumberOfFalseVoids` | Up to 32 answers | Two answers, and the same receipt |
| `voter.TestNothingPreparedAnswersTwice` | Twelve runs of one wallet | Two runs each of six wallets |
| `voter.TestReceiptsOfAnEarlierRunStillCount` | A second run after "too late" | A lodgement there, and the same receipts |
| `voter.TestFarVoterGetsThrough` | One join and one run | One join and one lodgement, since a slow voter lodges |
| `voter.TestReturnAfterTheClose` | Two leavers are told *stranded* | *Unheard*, and a majority's word that the seal counts them |
| `monitor.TestItWarnsBeforeAnOfficeStrandsVoters`, `TestAGatheringExplainsALongWaitButNotALongLine` | A warning for a short line; none for a long wait at a gathering | The first is gone, and `pool_test.go` has the warning for a pool. `TestALongWaitIsAWarning` |
| `referendum.TestVoteAndVerify` | A reminder, and kept choices | Kept choices |
| The page, *after the close* | "You did not vote" for one who had cast and left the line | That the vote did not get through, and that the result counts that voter |

## The line's own tests, under the new close

A [second model](#the-third-check-of-090) has checked these changes.

| Test | Change |
| --- | --- |
| The scripts `gatherings`, `reserve` and `spend`, the model of the policy, `TestTheFateOfALanesLastRun`, `TestAFinalBatchWaitsForNoRegathering`, and the door's test of a glance | Deleted with what they tested |
| The scripts `close` and `last_call` | Written anew. Voters who were stranded, or refused for want of a relay, now lodge |
| The other scripts | Their pools start full, a crowd comes in one turn, and a voter who is cut or slow lodges. The blocks of `lanes`, `cut` and `slow_voters` about final batches and sitting out are gone, and so is the one in which a voter hangs up in another lane's run. In `kept_out`, liars who come after the close are no longer listed |
| `door.TestAVotersWordIsTakenForAnyWait` | It runs a minute later, since a ticket now reaches back only to the opening |
| `TestWhoLosesAVote`, `TestAVoterWhoIsSentBackWithinATurnKeepsTheLaneOpen` | Deleted with the cached standing that they read. The script `close` plays the decisions |
| `TestLastCallIsAnsweredOnceNobodyIsStillConnecting` | A door says once that somebody is connecting, and waits as long as the slowest takes. It has taken in `TestTheLeaderIsToldOfASlowVoterForAsLongAsOneCanTake` |
| The page, *gave up after a lost run* | "You did not vote" | That the vote did not get through |
| `voter.TestARefusalIsCheckedWithAnotherReplica`, `TestAVoterGivesUpOnAnOfficeThatClosedWithoutKeys` | The visit ends at *hard stop* | The same refusal, and the visit goes on for its notice |
| `audit.TestAnyMissingFileMakesTheAuditIncomplete` | A finding for each missing file | The same, but a missing list of notices only makes their number unknown |

## The third check of 0.9.0

A model that wrote none of the keepers, the close or their tests read every change to an existing test, the simulator, the rehearsal and CI from e81d3554 to dec6a818.
It compared them by reading, and ran nothing on 0.8.0. It read few of the wholly new tests.

**A test that did not change can still have lost its subject.** With an empty pool its voters lodge, and never meet its line, run or jam.
A search of the tests' text gave 24 that speak of runs and did not demand one. Sixteen of them had a vote without any run, in some cases on purpose. The search may have missed others.

### Regressions that are now marked

| Known issue | Test | What was found |
| --- | --- | --- |
| *failover-forgets-leavers* | `TestAFailoverForgetsNobodyWhoLeftTheLine` | It passed only since its twelve were held. With a full pool they wait in line, and none is listed after the restart. Without the fault all are. This is now fixed, and the mark is gone. In two of its cases the twelve outstay their patience and lodge, so those expect 12 ballots. A fourth case has them leave the line 3 s before the restart |
| *outage-without-a-trace* | `TestThoseOnANetworkOnWhichNobodyWaitsAreServedAfterItsOutage` | This is the case of 20 and 5, whose 40 voters were served before. It expects that again |
| | `TestAQuietOfficeSeesItsVotersNetworkFail`, `TestThoseBehindAProxyThatStaysDownLongerAreServed` | They had lost their marks by expecting only notices. Both forms now exist |
| | `TestAVoterWhoWasKeptOutShowsAnOutageThoughAnEarlierQuestionCloses` | The oracle had come to excuse an outage of which a voter had told the office. Outside villages it no longer does. Of seeds 1 to 500, only 309 then fails, with two unserved. The sweep skips it |
| *slow-keeper-delays-an-entry* | `replica.TestFirstEntryWaitsOnlyForTheNearestKeeperOffice` | The limit of 9 ms had become 45. The old one is back, beside the new test |

### Strict again, and passing

| Test | It had | It has |
| --- | --- | --- |
| `TestAnOutageJustAfterAJamStrandsNobody` | No run, so no jam, and so no outage | All three |
| `TestTheLastRunWaitsPastTheClosingTime…`, `TestAVoterOnAThinLineIsNotCutFromRunAfterRun`, `TestALeaderThatReachesNoRelayHandsOver` | No run. The third passed whether or not the leader handed over | A run, with more voters to start it, and a new leader |
| `TestASlowVoterCannotUseUpTheTime…`, `TestRefusedLatecomersAreNoSignOfAnOutage`, `TestVotersOfALaterQuestion…` | An empty pool, so that stopped relays meant nothing | A full one |
| `TestALyingRelayCostsNobodyTheirVote` | It passed with the planted bug *one relay for every run*, which was deleted for that | A joint shuffle, wherever enough are left for one. The bug is back, and is caught |
| The tests that a wait does not change a refusal | They took the office's own list as right, so it could drop a punctual voter | Each punctual voter whom the office met before the close must be listed |
| `TestOutageLetsNoLatecomerIn` | Any refusal of liars | *Unheard* |
| `TestSlowVotersCannotPutOffTheHardStop` | Another fault, quicker voters, and no check of their answers | That check. The old voters and fault are in `TestSlowVotersAreServedThoughTheRelaysStayAwayUntilTheHardStop` |
| `TestOneDoorCannotHaveARollCalledUncounted` | A limit that was 9 s later than the old one | The old one |
| `TestAHolderIsSentTheKeySet…`, `TestASoundOfficeShowsNoBatchesComing` | Two topics; at most three statements | All topics but the two of lodged batches; exactly three |
| The oracle | No rule against telling a punctual voter *closed* | That rule |
| `TestAMemberWhoseDoorDies…` | More keepers, which this page did not say, and no second replacement | `TestAReplicaThatWaitsForItsPeerCostsNoVote` has the restart with one keeper, but not the later power cut |
| `TestRecoveryOfASum`, which was deleted | The only check of `verify` against a closing | `voter.TestVerifyAgainstAClosing` and a test of the command's words. Neither has real processes |

### Still looser

| Test | How, and why |
| --- | --- |
| `TestAFailoverForgetsNobodyWhoHadJustJoined`, `…WhoJoinedInItsLastSecond`, `TestALeaderCannotHideAVoter…` | They cover only voters who are held or come back, since joins are no longer logged. The last two were marked before |
| `TestAnOutageThatLeavesHardlyATrace…` | It accepts notices. It was marked before, and other marked tests now expect service |
| `TestRandomClose` | It counts as connected only those who still lack an answer a second later. A restart beside a dead replica gets three keeper offices, since with one it must wait |
| The blackout tests with a small line | Their sign is held voters who stay connected. The page never does, and `vote` only with `--stay`. So real voters show an office fewer outages than these do |
| `TestNoRunEmptiesTheLine…`, `…StartsNoBareFloor…`, `TestOneVoterCannotDriveAFloorOutOfTheCount` | They have no run, since their voters now lodge. The same voters must be served or counted |
| The tests that needed too few keepers, and those of `vouch` with their four planted bugs | An office waits where it served, since to go on could lose a ballot. `TestOnlyALaterTermWithoutTheEntryProvesARestore` went with the function that stopped a vouched office |
| `replica.TestStorm` | It excuses a known stall by its cause, as it did at e81d3554 |
| The line's scripts | `kept_out` lists 4 and 0 in place of 40 and 37, since the lane has closed when those liars come. `relays` waits 1 s and not 20, and a case of `reruns` has other times, since their voters would lodge |
| `referendum.TestVoteAndVerify` | It gives up after 1 ns and not in line, since a lone voter no longer waits |
| `TestRecovery` | No test on real processes recovers a sum that has no lodgements |
| `audit.TestDownloadResumes…`, `TestAnyMissingFile…` | More lists may be fetched twice, since they can grow. A missing list of notices is no finding |
| `unlinkability.TestNoBatchCanBeSubtractedFromItsRerun` | Its default storms give no pair, since their voters lodge. The planned pair and its control remain |

### Judged sound

- **A held latecomer is told *stranded*.** The office took her ballot before the closing time, and a majority signed that it counts if the floor is reached. So the floor is the true reason, and *closed* would contradict her receipt. The checker is looser than that of 0.8.0 for just these voters, and stricter in that each must be listed. But the results count her among those who "asked in time".
- **The rehearsal's connections and observer** have the same faults, questions and pace. A connection hides its socket during a fault, and its test's pipe has only gained a socket's buffers. Both cost less, so replicas on shared cores get more of them: most of the CPU that was [won back](cpu-of-a-small-office.md) is the rehearsal's own.
- **A second loss of a whole office waits for the first to be rebuilt.** That bears only on two new scenarios. They therefore show no bound on the time of a rebuild.
- **The benchmark of proofs** restarts its town at the hard stop. It measures only what follows the seal.
- **The limit of `TestOnAThinLineTheOtherKeepersWait…`** went from 72 s to 78 before it was committed. The test is new, and 78 s is 20 entries and two that go to three more offices.
- **Changes that this page lacked:** `TestAVoterWhoNeverLodges…` expects *unheard*. `TestALeaderGetsNoReceiptForALodgement…` ends when an honest leader follows. `TestALaneBelowTheFloorIsNotRead` needs one batch of the first question, and not two. The storms' form without lodging is gone. `TestModel` now calls the real rule.

One change was undone. Crowds from 10,000 ballots had come to make their drafts before the vote. The servers got the same requests, but `checks/shared` had failed for want of CPU, and this took 0.4 cores off its peak.

### The new cryptography

This was a reading, and is no proof. It found no reuse of a key and nonce in the chain, and no way to replay a report, vote or certificate for another office, term or log.

| Part | Finding |
| --- | --- |
| The chain | A keeper learns each entry's size and time. An office above the towns whose secrets have version 1 seals under a key that anyone can derive, so its copies are not secret. We thought that signed hashes still protected them, which [they now do](keepers.md#a-parent-without-a-shared-secret) |
| Notices | A letter that replaced a lost one after a question had closed could leave a notice there, though its owner had voted. That is mended, and `TestANewLetterLeavesNoNoticeInAQuestionThatHadClosed` failed before. A voter who was kept out of one question, and then takes paper for a later one, can no longer leave a notice |
| The order to leave out a keeper | It names no incident. Until it lapses, after 12 to 36 hours, whoever has a copy can post it again. After a second restore in that time, with that keeper silent, it can lose what only that keeper holds. That is [mended](keepers.md#the-order) |
| `secrets destroy` | It demands the totals of the office and of all that it keeps, and every holder is a keeper. It did not look for another unfinished vote with the same secrets. [No two votes have the same now](vote-secrets.md#no-vote-shares-its-secrets) |
| The locked backup | Anyone can lock a file for the officials, so `rebuild` rightly demands the fingerprint |

The rehearsal counts a dropout who returns after last call, and is refused as *unheard*, as having dropped out. A second model found that as strict as before: 0.8.0 told such a voter *closed* or *stranded*, and both were counted so. A voter who stayed, or was back by last call, still counts as kept out.

Since waiters are logged, the planted *vote before catching up* shows as two replicas that apply different entries, and no longer as a refused log. Its test catches it either way, and now stops at the first broken promise. Only its author has checked that change.

## Tests replaced with the clearance

`TestALeaderCannotExtendWithoutTheHolders` and `TestALeaderCannotRecordAFailureWithoutTheHolders` were marked as known bugs. They handed the leader unsigned answers, which its own honest code now drops, so they would pass without testing its followers.
The leader now gets signed ones, and shows its followers five kinds of false clearance, with the same faults and times. All ten cases fail without the followers' check. In a control the holders lie too, and both orders take effect.

### When a seal says that it could not count

[The rule changed](lost-time.md#what-a-seal-may-say), and with it these tests. A [second model](#the-fourth-check-of-090) has checked them.

| Test | Change |
| --- | --- |
| `TestAnOfficeWhoseVotersNetworkStaysDownSaysThatItCouldNotCount`, and the same case in the script `close` | They were replaced, and are back as they were. Their replacement, `TestAVotersNetworkThatStaysDownLeavesNobodyInNoCount`, wanted the opposite seal of the same five voters. It now has four, and still wants a notice from each of five more who are kept out. Only its author has checked that |
| `TestThreeVotersCannotHaveARollCalledUncounted` | It is now `TestVotersCannotHaveARollCalledUncounted`, which passes. The marked test keeps the old case, and shows the delay |
| The rehearsal's checker | For a while it let fewer than a floor have a notice in place of a seal that could not count. It is again that of 69f23adb, and the test of that excuse now wants a violation |

Two scripts of the line follow the [shorter waits](tail.md). In `slow_voters` a second voter who loses a packet now lodges too, where the run had waited. In `close` a silent voter is told to join again before she leaves.

### Tests changed for paper returns

A [second model](#the-fourth-check-of-090) has checked these.

| Test | Change |
| --- | --- |
| `results.TestAnOutcomeIsToldAsItIs`, "too little paper to matter" | The outcome is now provisional and not binding, until it is certified |
| The rows of CSV in that test, in `results.TestWhatIsNotSealedHasNoCountInAnyFormat` and in `web.TestARecordHasAllThatIsToBeCertified` | They have the new columns at their end |
| `TestElectionDay` | Its NIST report is partial, since its paper ballots are not returned |
| `results.TestManyReadersCostAReplicaOneRequest` | Each replica may also be asked once for its paper total |
| `federation.TestAManifestThatUsesAReservedListIsRefused` | The list of groups is no longer reserved |
| `audit.TestDownloadResumesAfterACutAtAnyPoint` | `paper` may be fetched again, like the other lists that grow |
| The archive in memory of the audit's tests | A missing file is "not found" and no longer "unreachable". The audit reports both alike |

### Tests changed for classes of voters

A [second model](#the-fourth-check-of-090) has checked these.

| Test | Change |
| --- | --- |
| `setup.TestSharingABoxNeverChangesWhoDecides` | Two cases expected a local question in a shared box to be refused. `TestSharingABoxLetsNobodyVoteOnANeighboursQuestion` freezes the same two plans, and checks each resident's right |
| `federation.TestAManifestThatUsesAReservedListIsRefused` | Classes are no longer among those lists |
| `federation.TestManifestFormatIsStable` | It has the fingerprint of the new layout of version 5, which no release has written |

### Tests changed for the lighter page

A [second model](#the-fourth-check-of-090) has checked these.

| Test | Change |
| --- | --- |
| `web.TestReadersOfAWholeFileShareOneCopy` | Its cache is gone. `TestReadersShareAnAnswerAndOnlyOneWaitsForTheNext` asks the same of the one that replaced it, which may serve an answer for 15 s while it is being renewed |
| `page.TestFiles` | It has the new paths, and applies its limit of 3 MB to the gzipped client, as that file was before |
| `page.TestBrowser` | The failed download, and the vote through the bridge, use the whole client and manifest. All other votes use a part |
| `voter.TestAnOfficeTakesNoticesForADay`, `referendum.TestANoticeGoesFromTheVoterToThePublic` | They move the first of an attempt's times, which was its only one |

### Tests changed as ballots moved to the disk, and for entries of version 3

A [second model](#the-fourth-check-of-090) has checked these.

| Test | Change |
| --- | --- |
| Every simulation's recount | It passes over a replica whose read finds a flipped bit, since ballots now come from the disk. It also demands the same log from all others that serve one |
| `TestAUnanimousBatch…` | It finds a follower's ballots in its log, and not in its effects |
| The ballot box's check of a restart | It compares members, deposits, dockets and receipts, in place of the structures that held them. `FuzzLodgeEntries` compares a deposit by its stub, and the tests of repeats a ballot by its leaf |
| The planted *repeated tag*, *receipt below the floor*, *envelope that is opened in every batch* and *overlapping batches* | They follow the new text. The first counts the first lane's ballots, and not all |
| `TestFaultyEntriesAreRefused`, and `compat`'s freeze | The unknown version is 4. Entries of 0.8.0 and earlier must be refused for their secrets, and are then given the new version |

### Tests changed for fewer wake-ups

A [second model](#the-fourth-check-of-090) has checked these.

| Test | Change |
| --- | --- |
| `replica.TestTwinsMakeNoSecondMajority` | Its set-up needs replica 0 to win an election against the twin, which it did by the luck of its seed. The twin's pre-votes are now dropped for those 5 s. Its checks are the same |
| The tests of the order to leave out a keeper | Their orders name the occasion |

### Tests changed for full links

A [second model](#the-fourth-check-of-090) has checked these.

| Test | Change |
| --- | --- |
| `server.TestAJoinWaitsForTheWindowWithBeatsAndAheadOfTheLobby` | Its two beats are the frame *wait*, where they were tickets |
| The model of an office in the gate's tests | It also tells the gate how many wait and how many are done |

## The fourth check of 0.9.0

A model that wrote none of them read every change to an existing test, script, planted bug, the simulator, the rehearsal and CI from 69f23adb to c3cdb258. Of the last commits it read only what replaced or removed lines.
It read few of the wholly new tests, and neither `lab/benchmark` nor the stored vote of 0.9.0, which was made anew.

No scenario file and no stored vote of a release has changed. Nor have the definition of `service_s`, the rehearsal's crowd, or the oracle of the close. The crowd runs the real client, which has changed. CI has only gained checks.

To find lost subjects, it counted the answers and lodgements in each simulated vote, at 69f23adb and after the shorter waits. No scripted case had lost half of its answers in between.
The storms have fewer runs: 18 default seeds of `TestStorm` have one, where 24 had, and `TestRandomClose` has 50 repeated answers, where it had 121. The tests of other packages were not counted.

### Strict again

| Test | It had | It has |
| --- | --- | --- |
| `TestAnOfficeWhoseVotersNetworkStaysDownSaysThatItCouldNotCount` | Been replaced, since the seal no longer says so. That is a weaker promise | Its old form, which [passes again](lost-time.md#a-grave-blackout) |
| The rehearsal's checker | Let fewer than a floor have only notices, at an office that ran out of time | Its old form |
| `replica.TestTwinsMakeNoSecondMajority` | Failed once the twin won an election, since nobody offered that one entries. The twin was then kept from standing | The old fault too. A twin that leads is offered entries, after the others have been |
| `TestAReplacedLetterIsCompany` | No run | A run that reaches the floor only with replaced letters |
| `TestVotersAreServedWhileADiskHangs` | No run in any of six seeds | Two more seeds, with runs |
| `TestADoorCannotTakeVotersOutOfTheCount…` | Only held voters, who are listed whatever their joins | Also voters who are not held |
| `TestOneVoterCannotPassForACrowd` | Passed with its bug | Nobody waits 2 s. The bug is planted |
| `TestVoterCannotStartShortBatchesByNamingAnEarlierTerm` | Passed with its bug | Eight such voters, whose visits seem old. The bug is planted again, and gives 15 batches for 6 |
| `TestAnOfficeAddsLittleToTheLoadOfSlowHolders` | Lost its limit on how often a batch is shown | That limit for each replica of a holder, since all are shown it again |
| `gate.TestAWindowStopsGrowing…` | Been cut from a minute to 10 s, after which a window had come to grow again. The minute gave stays of 9 s | Its minute. The window was mended |
| `compat`'s freeze | Taken any refusal of 0.9.0's entries, and rewritten them | They must freeze as they are |
| The audit's archive in memory | Another error for a missing file than a real archive | The same |

### Looser, and left so

| Test | How, and why |
| --- | --- |
| `TestThreeVotersCannotHoldAnOffice…` | It is marked, and asks only for a close within two minutes |
| `TestReadersShareAnAnswer…` | An old answer may be served while the next is made |
| `TestManyReadersCostAReplicaOneRequest`, `TestDownloadResumes…` | The paper total is one more thing to ask for. The limits on all else are the same |
| `gate.TestNoWindowStaysSmall…` | It is new, and asked for 1,000 places while nobody is served, which only that endless growth gave. It asks for more than the largest batch |
| `page.TestFiles` | Its limit of size is for the casting client, and the whole one has none |
| The second verifier's missing files | Returns beneath the district may be missing, since the district has all that count |

### Judged as strict

All other changes in the sections from [the clearance](#tests-replaced-with-the-clearance) on, and these, which this page lacked:

- A join that waits gets a frame of its own, where `server.TestAJoinWaitsForTheWindow…` expected a ticket. `TestOnlyABusyServerLetsGarbagePileUp` expects less garbage in a large heap.
- The tests of a language that is not built in use Dutch or Spanish.
- The simulator lets a reinstated voter have a second held lodgement. Its saved ones are checked as before.
- `livetest` starts only the offices within two steps of its town, by parents, relays and keepers. A rehearsal allows a large federation longer to start, before its clock does.
- `BenchmarkSilence` has a shorter fault, which falls in a run, so its figures cannot be compared with earlier ones.

### The new code

It read the clearance, a leave-out order's occasion, the stored links and ballots, the desk's orders and the classes' lanes. It found no fault in the first three or the last, which is no proof.

| Fault | Test, which failed before |
| --- | --- |
| A clerk believed one replica that showed a signed cancellation. With a replacement that the office had refused, a liar led the clerk to a neighbour's letter. Paper would then have cancelled that one, and left the resident her own. It now takes a majority | `clerk.TestOneReplicaCannotPassOffARefusedCancellation` |
| A download counted its own earlier copy of the late orders as a replica. A liar's list that had once got in was then a majority with the liar, for good. Nor did it say when there was no majority | `audit.TestOneReplicaCannotChangeTheLateOrders` |
| `verify` accused an honest office if a held voter was cancelled, reinstated, and then listed as not served. It also gave a cancellation as the reason without saying that it was undone | Two cases of `voter.TestVerifyALodgement` |

## A reading after the fourth check

Another model read the tests that the fourth check and the last fixes changed. The rehearsal's checker is again that of 69f23adb. Three tests are still looser.
`TestTwinsMakeNoSecondMajority` gets 10 s more if the twin leads. `TestAReplacedLetterIsCompany` has a full batch and not just the floor, so it can miss one replacement. The test of slow holders allows 15 showings for each, and had 5.

## Tests changed with the returns of shared boxes, and with corrections

| Test | Change |
| --- | --- |
| `TestEachTownOfABoxIsHeldToItsOwnRegistered` | No longer marked. Its register has each town's number, as an office's now has. `TestAnOfficeKnowsEachTownsRegistered` shows that on replicas |
| `TestPaper` | A town that overstates is refused with its own 26 registered, and not with the box's 30 |
| `TestACancelledResidentIsNeverTakenForANewOne` | Its newcomers are listed as such. One that is not listed is refused |
| `TestAFalseWithoutOrdersGivesTheDeadNoLetter` | Its old case must now be refused. It stays marked for replicas that have been moved away |
| `TestManyReadersCostAReplicaOneRequest` | Fifty readers may also cost each replica one request for its replaced officials |
| `TestDownloadResumesAfterACutAtAnyPoint` | That list can grow, so it may be fetched again |
| `TestStatusCodes` | Its declaration is one byte over the new limit |
| `TestEachClassHasItsOwnKeysAndReserve` | Its earlier poll book has all four residents |
| The three tests of `failure` | They have moved from the command, and two call `CheckDue` in its place |

## Tests changed with the line `cut-short`

[owning-up.md](owning-up.md) has the reasons.

| Test | Change |
| --- | --- |
| `TestAnOfficeWhoseVotersNetworkStaysDownSaysThatItCouldNotCount`, and its twin in the line's `close` script | Now `…SaysSo`. It expects `cut-short`, where it expected 195 uncounted. The office's input is that of the test in the next row, which demanded the opposite |
| `TestFourVoters…` and `TestFiveVotersCannotHaveTheRollOfAnIdleOfficeCalledUncounted` | One test, no longer marked, for 3, 4, 5 and 19 voters. It also demands `cut-short` |
| `TestAGraveBlackoutShowsInTheSeal`, `TestABlackoutShowsInTheSealOfALaterQuestion` | The first is now `TestABlackoutUntilTheHardStopShowsInTheSeal`. Cases with fewer than twenty expect `cut-short` in place of uncounted |
| `TestRepeatedOutagesThatKeepNobodyOutLeaveNobodyUncounted` | Reversed, as `TestAnOfficeThatNeverMakesUpForRepeatedOutagesSaysSo`. It demanded a claim that the office cannot know to be true |
| `TestASealSaysThatItsWaitWasCutShort`, and the second verifier's tie with that line | Reversed: they now demand `could_change`. Six expected rows of CSV have gained the column `cut_short` |
| `TestRandomStallsAtAClose` | Stricter. It no longer excuses a latecomer of up to 3.6 s who is listed |
| `expectSeal`, and the close's oracle | Stricter. The first allows no `cut-short`, which `TestAnOfficeWithFarRelays…` now demands, and the second none without an outage |

## Tests changed with the gate's window

[window.md](window.md) has the reasons.

| Test | Change |
| --- | --- |
| The model of the gate's tests | **Looser.** It lost work as soon as a voter stayed for over 1 or 1.2 s, and now does from 3 s. Real links served their capacity at 2.5 s, and two thirds at 6 s. The limits of `TestThreeTimesCapacity…` are the same |
| `TestSymptomsWithAnotherCause…`, `TestSymptomsThatComeAndGo…` | Stricter. No dial may be dropped, the bursts are random, and the second is no longer marked |
| `TestAWindowStopsGrowing…`, `TestAWindowGrowsOnlyWhileThatServesMore` | They run the whole model. A stay is 2.5 s where it was 2 s, so a full link's window may be 550 where it was 500 |
| `TestAVoterWhoseLodgementsAreStuck…` | No longer marked, and with one to three stuck connections |

## The fifth check of 0.9.0

A model that wrote none of them read every change to an existing test, script, planted bug, the simulator, the rehearsal and CI from a03ff12f to 39fc60e4, and so the three sections above.
No scenario, floor, rule of the rehearsal's checker or stored vote of a release has changed. It did not read the stored vote of 0.9.0.

### Looser, and now marked

Each old form was run, and fails.

| Test | Verdict |
| --- | --- |
| The gate's model | On the earlier one the window serves 27 to 38% of capacity, where 80% was asked and 90% served. That is back as `TestThreeTimesCapacityIsServedThoughEachLossWastesWork` (*window-overfills-a-lossy-link*) |
| `TestAFloodOfDials…` | This page lacked it. It was marked and still is, but [its figure fell](window.md#in-the-earlier-model) from 54% to 11% |
| `TestRepeatedOutagesThatKeepNobodyOutLeaveNobodyUncounted` | It was reversed. One of its six cases is back (*seal-misjudges-an-outage*) |
| The tests of feigning | Three or four voters had left no mark, and now leave `cut-short`, which can put an outcome in doubt. Five to 19 do less harm than before. The mark went with them although twenty still succeed, so `TestTwentyVotersCannotHaveARollCalledUncounted` has it |

### Strict again

This page lacked all but the first.

| Test | It had | It has |
| --- | --- | --- |
| `TestAWindowGrowsOnlyWhileThatServesMore` | A limit of 550 | 500 |
| `TestAWindowStopsGrowing…` | 50 s | Its minute |
| `TestSymptomsWithAnotherCause…` | Lost its floor on those served | 990 of 1,000, from the start |
| `FuzzParseRoll` | Passed over every roll with a label. The old form was wrong for those, since `Encode` leaves the label out | One encoding for those too |
| The rehearsal's reading of verdicts | Passed over replicas that had failed in the last 10 s. If all had, three rules went unchecked | It then asks those too |
| The tests of `failure` | Left nothing that shows the command to call `CheckDue` | `referendum.TestNoDeclarationIsSentBeforeItIsDue` |

### Looser, and left so

| Test | How, and why |
| --- | --- |
| The two tests of a window's size | A stay is 2.5 s and was 2 s. They look between trials, in which a window is twice that for 10 s. The earlier probes added a quarter |
| `TestManyReadersCostAReplicaOneRequest`, `TestDownloadResumes…` | The officials are one more list that grows. The limits on all else are the same |
| `TestAnOfficeWithFarRelays…`, and the first question of `TestABlackoutShowsInTheSealOfALaterQuestion` | Their seals had no mark, and now say `cut-short`. All counts are the same |
| The tests of a manifest's part | It also has the parents of the offices that a voter trusts, whose officials sign amendments |

### Judged as strict

All other changes in those sections, and these, which this page lacked:

- Blackouts that cut off 5 to 19 expect `cut-short`. That was looser, and is as strict now that it enters `could_change`. `…StaysDownSaysSo` wants the whole roll taken as left out.
- The scripts of `reruns` refuse a cheat after the verdict and not before it. That is stricter, and a new case shows why.
- `TestMemoryOfVersion1…` has a manifest of the release that wrote such memories. Under a later one they must now be refused.
- `checkRequests` takes an amended address for its office's. `livetest` excuses only the process that was killed, where it had gone by the replica.
- *shared-box-checked-as-a-sum* and *noise-shuts-the-gate* have ended. The old case of the second, with regular bursts, passes. A dead resident under a new id is refused, unless the clerk lists her as a newcomer.
- The planted *quiet spell* went with its code, and the others follow their text. The tests that moved to `admission` and `transport` are the same.
- The test of the README's bugs is now two, for the README and for docs/known-issues.md.

### The new code

It read the lanes on AVX2, the bounds on lodging at a deadline, the end of beats, the stop that finishes its runs, `api.Failures`, and the fixes of the fresh reading.
For AVX2 it worked out the bound of each column, followed every factor to a carry, and found no branch or address that depends on a secret. It did not read the assembly, but its generator, and timed nothing.

| Fault | Test, which failed before |
| --- | --- |
| One replica whose false answer came first turned a majority's "not sealed" into an error, in the results and the monitor | `remote.TestAQuickLiarHidesNoMajoritysNo` |
| [A rebuilt office could stay without a leader](bugs/far-keeper-stops-each-election.md) | `replica.TestRebuildWaitsForAFarKeeperThatStopsItsElections` |
| The crash at a late note in a rebuild had been mended without a test | `replica.TestRebuildGoesOnAfterALateNote` |

A voter's earlier visits are now dated by a majority's clocks. If no majority agrees before she gives up, she is told only that voting has closed, and her next visit tries again.

It then read the code and the changed tests up to 02a8ab06, and found none looser. `secrets destroy` now needs `--refuse-notices` in two tests, and one of them first demands the refusal.
The stricter `expectSeal` failed on three seeds of `TestStormAtTheCount`: an office whose whole roll had voted said `cut-short`. The seal was mended, and the test is the same.

`witness.Vote` and `witness.Report` both encode two heads and a signature, and stay apart. Their heads mean different things, and their first fields and signed bodies differ.

## Two last changes

A model that had not written them read both, and found them at least as strict.

- `TestAReplicaThatCatchesUpCountsTheRunsOfNewKeys` passed, but no longer caught its planted bug, since its one seed had stopped reaching the case. It now runs that seed and eleven more.
- The guides' tests [reserve their ports](ci.md#two-tests-with-one-port) across processes.

## Tests replaced in 0.10.0

A model that had not written the changes read every changed or deleted test up to 93442d46, but for the first three rows, which another had read. "By the rule" means that the test is looser only as far as an accepted rule demands. "Run" means that the old form was run against the new code. All else was only read.

### From 5692c01c to e20c53a0

| Tests | Change | Verdict |
| --- | --- | --- |
| `TestAfterALodgementOnlyASecondedRefusalMeansNotSaved` | It demanded "held" after a refusal, and now "not known" | As strict |
| `TestOfAnExtensionAndADeclarationOnlyOneWinsUnderAnyCut`, `TestAnExtensionIsRefusedOnceTheHoldersHaveLetTheTownFail`, `TestWithoutHoldersADeclarationNeedsTheTownsOwnWordOrSevenDays`, `TestALeaderCannotExtendWithoutTheHolders`, `TestALeaderCannotRecordAFailureWithoutTheHolders` | They needed a running town to be declared at once, and now get past the parent's question | As strict |
| `TestANoticeThatCrossesADeclarationOrAClosingHasOneWinner`, `TestHoldersTakeAnOldKeysExtensionOnlyFromAMajority` | The notice comes from the town, under its new topic | As strict |
| `TestAllOfAnOfficesSecretsGetNoCountDuringAnExtension` | Holders no longer log a posted order, since anybody can post one | Looser, but a lying town gains nothing against `extend`. That told the holders only once the town had confirmed, so a town that did not could always have its one count at the old time. `extend` fails then as now, and its success still bars an early count. Officials can no longer bind the holders by a request of their own making |
| `TestNoFormatChangesUnderOneManifestVersion`, now `…UnderOneVersion` | Layouts are pinned by the links' version too, and were pinned anew after e20c53a0 | That let a new version of links excuse changes for clients and disks. `TestEachLayoutOfTheLastReleaseStandsOrIsAccountedFor` mends it for every layout of 0.9.0, with nine listed exceptions. Two of those are a voters' refusal |
| `TestAVoteWithoutPaperStaysFinalOnceItsServersAreGone`, now `TestUnreadReturnsDoNotPassForNone`; `TestPaperStandsBesideTheSealsInEveryForm`, `TestDownloadMendsDamageAndFollowsGrowingLists`, `TestAnArchiveGivesTheSameResultsWithoutAServer` | Unread returns or notices passed for none | As strict. The old answers were the bug. Live results are no longer final once the servers are gone |
| `TestATownsPageIsUpdatedUntilNoFailureAboveCanLeaveItOut`, the results' browser test | A settled page is updated every 30 s, where it stopped | As strict |

### Since e20c53a0: the keepers

| Tests | Change | Verdict |
| --- | --- | --- |
| `faults/all-relays-dead`, `faults/long-line-failover`, `loseHolders`, `TestKeep` | Officials order a keeper to be left out. Seeds, loads and floors are the same | By the rule. An office with one keeper of several left, or a first start without one, may stall until that order. The scenarios give it after 0.5 s, so they do not show what a real wait costs |
| `TestNoOfficeIsRecordedAsFailedDuringAnExtension…`, `TestOfficesThatHaveHungUpHoldNoTown`, `TestALastMixWaitsForTwoHolders…` | The same | By the rule. Run: each fails without the order |
| `TestBusyOfficeCosts…`, `TestOfficeAsksNoMoreKeepers…`, `TestOnAThinLine…`, `TestUnhurriedEntriesShareOneNote`, `newGroupNear` | The same limits for two copies | By the rule. The thin line may take 132 s, not 78 |
| `TestOfficeThatWasStoppedInGoodOrder…`, `TestNewOfficeIsReady…`, `TestWholeRestartWaits…`, `TestWholeOfficeNeedsOne…`, the tables of quorums and elections | They demand a wait where a shortcut was | By the rule: stricter on safety, and an office waits more often |
| `TestStartAfterACleanShutdown`, `TestFoundingQuorums…`, three planted bugs of the orderly stop | Deleted with their code. Three other planted bugs follow their text or test | By the rule |
| `TestOfficeThatWasStoppedWhileItWroteHasRestedToo` | Now `…StartsAgain`, with the order | By the rule. It had been deleted, and is back in the form that the check asked for |
| `TestHowFarEntriesAreWritten` | Other holdings, for two copies | As strict. It had wanted the same entry at both depths, and now has the values that the check asked for |
| Users of `commitAtFirstKeeper`, `TestRestoreOfAColdBackupIsNoticed`, `TestOrderLetsNoWipedOffice…`, `TestLyingFollowerCannotFeignAFork`, `TestElectionThatNeedsEveryVote…`, `expectHonestService` | They reach their case under two copies | As strict |
| `expectKept`, `TestReplacementLeadsOnly…`, `TestUnanimousVotesOfDeadProcesses…` | Two copies are demanded, and there are more cases | Stricter |
| The marked *office-and-keeper-lost-together* and *returned-witness-office-is-not-counted* | Two keepers for three; other words | Both were marked before. The first is now the accepted exception |
| `TestWitnessOfficeThatComesBackGivesTheSecondCopy`, `TestKeeperOnAThinLineHoldsUpNoEntry` | New, and marked under older bugs' names | **They mark regressions.** Both pass on e20c53a0. Waiting for a silent keeper is an accepted cost, but these keepers answer |
| `TestNewOfficeStartsWithoutItsParentByOrder`, `TestOfficeThatIsWipedWithAKeeperGoesOnByOrder` | The first needs a second order after its loss. The second's order is carried out, and one for a sound keeper refused | By the rule |

### The close

| Tests | Change | Verdict |
| --- | --- | --- |
| `TestOutageLetsNoLatecomerIn`, now `TestAnOutageLetsNoLatecomerInWhoHasSeenACount` | Liars may vote, blind | By the rule. It had also lost its check of the seal and its order of faults, which are back |
| `TestAParentThatIsDownFromBeforeLastCallLetsNoCountOutEarly` | New, and marked | **It marks a regression.** Run with its faults, e20c53a0 refuses every liar. Now a liar votes, and the town is open for 24 s after a count is out |
| `TestAQuickFailoverAtTheCloseCosts…`, `TestANewLeaderJudgesASilence…`, `TestNoOutageOfAddedDoors…` | Limits follow from the way back | By the rule. Run: the first fails with 2 s less, and the others with their old limits. The second closes after 24 s, where 8 were allowed |
| `TestAFollowerWithASlowClockHoldsUpNoClose`, `TestEachQuestionHasItsOwnClose`, `TestANewLeaderMissesNobody…` | With a silent replica the close is 12 s after last call, not 8 | By the rule. Run: each fails with its old limit |
| Four planted bugs: two of lost time, the late word and the last return | They were no longer caught. The first two now break both rules for lost time, and the others have another test | All four are caught again. A fault in only the older rule for lost time passes `TestVotersWhoBeganInAnOutage…` |
| `TestTheNextLeaderServesAVoterWhomTheLastHadMet`, three scripts of `close.txt` | The hearing ends one way back later | By the rule. A liar can vote until then |
| `TestAnOutageAfterEveryoneHasBeenHeard…`, `TestAPauseOfTheOtherOffices…` | An outage that is not made up no longer has a clean seal | By the rule, and still exact |
| `TestSealRacesDeclaration`, `TestEveryPlanHasTenMinutes…`, `TestFaultyPlansAreRefused` | More delays; the new default | As strict |

### Readers, clerks and the page

| Tests | Change | Verdict |
| --- | --- | --- |
| `TestAllThatAVoterFetchesBeforeCastIsSmall` | The default page may take 1,500 kB, not 850. A page in parts keeps its limit | **Looser,** as the price of hiding the voter's town. The default misses the target of 20 s at 0.4 Mbit/s |
| `BenchmarkLoad`, `BenchmarkArrivals` | They asked for the page in parts | Mended: they time the default again, and parts with `-parts` |
| The model in `record/model_test.go` | A withdrawn town may return no ballots. A small count may be opened while a withdrawal bars the outcome | It follows the new rule, but then accepts any small count without working out whether it matters |
| `TestNoticesAreAddedUpBesideTheTotal`, `TestAnOutcomeIsToldAsItIs`, the verifier's decisions, `TestALaterVisitIsDatedFromCast`, the fixtures of keepers and doors | Notices count in `could_change`, so the other cases state that there are none; set-up | As strict |
| `TestPaperStandsBesideTheSealsInEveryForm`, `TestACantonDeliversItsPart…`, `TestARecordHasAllThatIsToBeCertified`, `TestPaper` | They expected a wrong figure, code or word | As strict |
| `TestTheDistrictTakesOnlyWhatItsSealBearsOut`, `TestNobodyCountsTwiceAtARealDesk`, the verifier's earlier releases, the tests of parts, `withhold`, `heldVoter`, `livetest`, the registry's planted bug | Inputs or set-up only | As strict |
| `TestDownloadResumesAfterACutAtAnyPoint`, `TestStatusCodes`, the page's `click` and `checkRequests`, `TestNoRulingOnOneEnvelopeShowsItsChoice` | More bounds, no second tap, and one mark less | Stricter |

## The second check of 0.10.0

A model that had not written the code read every changed or deleted test, oracle, scenario, planted bug and pinned exception from fbaf06ef to 0d434a02. "By the rule" and "Run" mean what they do above. It ran no scenario, browser test or planted bug.

### Looser

**Several fault tests got a longer limit, an order or an excuse, where they had passed before.** Each follows a change that prefers a late total to a lost vote or an early count.

| Tests | Change | What can now pass |
| --- | --- | --- |
| The close's oracle: feigned outages | A lull of 1.5 s before a liar's join counts as an outage | Run: seed 142 had passed, and now **serves 30 lying latecomers with no fault**. Only it needs the excuse, which covers 15 of the 17 seeds up to 200 that have liars and no outage |
| The same: marks and lateness | A liar excuses `cut-short`, and twenty a close 60 s later. Lost goodbyes excuse 100 s | Run: seeds 105 and 499 now say `cut-short` without an outage |
| `TestRandomClose`, `TestRandomVillageClose` | Held voters leave | Only ten pinned seeds have voters who stay. Run: seeds 1 to 500 pass with them too |
| `TestManyWhoLeave…`, `TestAFewVotersCannotStrand…`, `TestAnOfficeWaitsAWhile…`, `TestLostTimeIsMadeUp…`, `TestWhatTheMissingShow`, three scripts of the line | A doubt lasts until 100 s after the closing time, and more seals say `cut-short` | Run: the first three fail. Six voters who hang up 24 s before the closing time hold up the totals |
| `TestWithAllRelaysDeadForGood…`, `TestATownThatIsDown…HoldsNoCountBack`, the votes of the guides and of `compat` | The seal comes at the hard stop, or after a declaration | One silent office holds every count. Run: the first fails |
| `TestALastMixWaitsForTwoHolders…` | One more order to leave out | Run: the town stalls without it, after a mere restart |
| `TestASealOwnsUpToALine…` | A seal with too few uncounted now parses | A reader of the seal alone takes it. Both recounts refuse it, which only the second verifier's tests show: `audit`'s pass without that rule |
| `TestARunningTownThatCannotCount…` | It lost its case of one replica | One lying replica can put off a declaration for a second overtime |
| The planted *slot overwritten* | `TestSealRacesDeclaration` must catch it, and not `TestStorm` | The storms seldom reach a late seal now, although every third has one more declaration |

**Seed 6989 of `record/model_test.go` fails,** also on fbaf06ef: a small count follows by subtraction. CI runs 200 seeds. The check did not find out whether the model or the rule is wrong.

After this check, the random closes were played with both kinds of voter again, and the excuse for feigned outages was confined to two. The check had proposed both. Seed 142 serves liars, and village 159 closes 6 s late. Both passed on fbaf06ef. So did dark seed 36, which now closed 3 s late: the limit for twenty liars now counts from when they got in, and not from when they began. **Nobody else has checked that change.**

### As strict, or stricter

| Tests | Verdict |
| --- | --- |
| `TestSealRacesDeclaration`, `TestANoticeThatCrosses…`, `TestWithoutHolders…`, `declareUnheard` | As strict. Run: the old forms no longer reach their cases, since a counting town objects |
| `TestAFailoverDoesNotHideThatAWaitWasCutShort` | As strict for the mark. The old outage is now made up, and has no case |
| The tests of replaced keys and of the stolen desk key | The same demands, but only after a cutoff, or for a key that needs cards |
| `TestAnArchivePassesWithAllThatALiarHasScattered` | It replaces the marked *scattered-amendments* by another demand. The audit passes, and the archive still grows |
| `followAmendments`, `TestEveryCodeHasThePart…`, `TestUnreadReturns…`, the notices' book, `followDeskGuide`, the corrections, rows of CSV, the alerts | By the rule, or set-up only |
| Ten more exceptions among the pinned layouts | Each names a change between servers, or an optional end. They go by name, and so also excuse a later change of those layouts |
| Three planted bugs of the line | They follow their text. One now breaks the rule for stragglers too |
| `compat`'s unfinished wallet, the refused upgrade, `TestATownInOvertime…`, `TestNewOfficeStartsWithoutItsParent…`, `TestKeeperOnAThinLine…`, strangers, the list of marks | Stricter |
| The rehearsal's checker | Stricter: it reads `cut-short`, though a fault at any office excuses that. An order to leave out excuses nothing in `check/outage.go` |
| `known.Bug` | Stricter: a panic or another message fails. A pattern still matches any part of a message |
| `record/model_test.go` | Stricter: it no longer excuses every small count under a withdrawal. It tries a change of host on the offices' books, which ended a false failure of seed 5100. It tries three books, and the command one |
| 42c1e8ab, 6823af3c, fbaf06ef | Stricter |
| 49cdcf43 | The list's word of a held ballot is now tested only after the close. Before it, a lagging replica can answer alone, and that check was removed |

### New marks

None marks a case that passed before. Run: all but three fail alike on fbaf06ef, and so do those that could be run on 5692c01c. The receipt of *two-old-keys*, *two-stand-ins* and *silent-town-hides-its-withdrawal* were only read: fbaf06ef had no defence against them.

### What 0.9.0 had eased

| Test | Is it put back? |
| --- | --- |
| Held voters stay connected | In part. They leave in the random closes and `page_voters_test.go`, and stay in the scripted blackouts. The loss of 50 of 50 is marked |
| The gate's model | Yes, unmarked |
| What a mark accepts | In part. The flood has its floor of 209. "have no receipt" and "the commit" still accept any figure |
| Twenty voters, and seed 309 | Seed 309 is. The twenty are still marked |
| The oracle's minute | In part. It is 100 s, and only after lost goodbyes, which are not mended |
| Three marks that ended by asking less | They are marked again, but for the case with a full pool, which lists 7 of 12 |
| Traceless outages | The 15 s are gone. A village is still excused if its voters waited under 1.5 s and four round trips |
| Far relays | One run is. The old overtime still demands `cut-short`, and a clean seal takes 35 s of it |
| The second tap | Yes |
| `checks/shared`, and `maintenance` at 150 | Yes, the first as `shared-contended` |
| The storm's excuse with one whole keeper office | No |
| 9 ms for the first entry | No. It is marked, and the other test allows 45 |
| A stay of 2 s, and the bounds on a download | Yes |

### Adapted scripts

These show bugs on real processes, and were changed along with the fixes. They were compared by reading.

| Script | Verdict |
| --- | --- |
| The three `stale-list-silent-*` | Stricter: a keeper is also silent |
| `known-K3-leave-out-after-a-rebuild` | By the rule. One keeper no longer gives receipts, so the loss has a second copy |
| `left-out-keeper-undoes-later-ballots`, `returning-keeper-stops-its-office` | As strict, with two keepers for three |
| `old-wallet-never-gets-its-receipt` | The same demand. The upgrade waits for the hard stop |
| The storms' checker | Stricter on a mark's number. By the rule it allows notices beside `uncounted`. It does not check cutoffs |
| `correction-drops-a-mover-from-her-new-town` | **Looser:** officials repeat the move. It then checks more |
| `lost-town-blocks-a-sound-towns-correction` | **Looser:** her old town too must list the mover under `--newcomers`. Run: she gets no letter |
| `sound-town-stuck-behind-empty-keeper` | **Looser:** the rebuilt parent gets one more order |
| `two-towns-one-down-no-relay` | **Looser:** 60 s for the seal, not 30. Its demand on service is the same |

### Promises that are weaker

| Than in | What | Reason |
| --- | --- | --- |
| 0.9.0 | A silent or late office holds every count of its district, at most until the hard stop | Liars could vote after seeing a count |
| 0.9.0 | A failover near the closing time costs 24 s, and was 2 s. A door or a weak sign holds an office until 100 s after the closing time, and not after last call | Voters on their way back were lost |
| 0.9.0 | Liars get in after any outage from last call on, and not only in the 5 s after it | Late outages are made up |
| 0.9.0 | An orderly restart can wait for keepers too, and an entry for a second keeper. Other keepers' lag has no bound while they are out of reach | Ballots were lost, and the bound was untrue |
| 0.9.0 | An amendment that crosses with its signer's replacement is void | The cutoff |
| 0.9.0 | Overload, small counts, one visit and published orders each have a new exception. An office takes notices beside `uncounted` | The first four were untrue as written. The last names who was kept out |
| 0.8.0 | Last call is ten minutes before the close by default, quiet offices miss outages, and lodged ballots are less secret | Lodging |
| 0.8.0 | `uncounted` takes twenty voters who were cut off, and not three | Three could feign it |
| 0.8.0 | A failover forgets two or three seconds of joins, and not one. An unheard voter is only in a notice, and a signed refusal for each voter without a token is not promised | Not mended |
| 0.8.0 | Keys, extensions and declarations need two holders. A slow clock can admit a latecomer | Each ended a worse bug |
| 0.8.0 | Every promise is subject to all open bugs, and not only to those named beside it | None is given |

## The third check of 0.10.0

A model that had not written the code read every changed or deleted test, helper, oracle, planted bug and pinned exception, and the rehearsal's changes, from d5884848 to e9124407. "By the rule" and "Run" mean what they do above.
No existing scenario file has changed. It ran no rehearsal or browser test.

### Looser

| Tests | Change | What can now pass |
| --- | --- | --- |
| `replica.TestOrderSkipsNoKeeperThatIsBack` | **It passed, and was rewritten.** With orders for both keepers, it wanted service 3 s after one was back. It now has one order, wants a stall, and gives a second | Run: the old form fails, since the last keeper takes no order. The office waits for its officials. The reason is sound: with wiped disks, the old orders lose an entry on d5884848 |
| The close's oracle: twenty liars | Their minute counts from when they got in. This is the change that nobody had checked | **A limit was widened for a seed that failed.** Run: with the old one, dark seed 36 still closes 2.7 s late. No test marks that |
| The oracle's feigned outages, and the script `missing.txt` | The excuse was taken out, and is back for the same two seeds. The script was added, and is deleted | No looser than d5884848. Their two fixes lost punctual voters, and were undone. Run: the script's office closes 100 s late |
| `TestVotingDoesNotOpenWhileTheVotersLackTheirBallots` | It was new, and gave way to a test of the decision alone | No test sets a rehearsal up again on real processes |
| `TestALoneVoterIsAnsweredAtOnce…`, two scripts of `waiters.txt` | Each join may take an entry | A lone voter costs two entries, where one was the limit. The counts are still exact. In return a failover forgets fewer joins |
| `canMatter` in `record/model_test.go` | After a withdrawal, a small count also matters if it decides whether the outcome holds against those left out | Run: with the old form seed 9780 fails, and seeds up to 1999 pass |
| `TestASmallFederationNeedsNoTree` | Its last step succeeded, and must now be refused | By the rule. Only another federation, whose keepers run, shows the success |
| `TestOnlyARollOfTheSameRowsShows…` | It was new, and is reversed as `TestAResidentOfAnotherTownIsKnown…` | Stricter against a second letter. A resident whom the other town has left out is now refused too, until a clerk deletes her row |
| The script `unstarted-vote-has-a-dead-correction` | Officials start the whole vote and withdraw it, where they started only the keepers | By the rule. Every town must still set up the correction |
| Three more exceptions among the pinned layouts | Tenures, and a question between servers | They go by name, and so also excuse a later change of the stored tenures |

**Village seed 2006641 is a regression.** Run: it passes on d5884848, and now closes 4.3 s late. Its [fix was undone](bugs/liar-holds-a-busy-office-after-a-failover.md), and it is marked.

### The gate's three tests

0.9.0 ran `TestALongOverloadIsServed…`, `TestAWindowStopsGrowing…` and `TestAWindowGrowsOnly…` on a link whose losses show. Run: all three fail there now, since the brake acts first, and no window is in force. So the second check's "Yes" for the gate's model said too much.

With `TestOnALinkThatLosesPackets…` they are **as strict for voters, and looser for the leader.** That link again has the upper bounds, with 0.9.0's loads and times, and must serve 97%. The first test still asks for its 80% there.
On that link nothing asks for a trial or a least stay, which only described the window. Nor need the leader have two thirds of what a follower has in hand: both have 239, under a fixed bound of 267.

### A rehearsal that sets up again

With 2d64f807 the voters, their times, the faults, seeds and limits are the same. Crowds of under 20,000 ballots are not affected. On a slow machine the servers get more of the cores than before, and meet the load that the scenario states. That is as strict for the vote.

That commit could also repeat a failure of the system: a crash before the opening, an office without keys, or a vote that had begun. 18238742 bars all three, and the report now notes a repeat.
**It is still looser in one way,** by reading. An office whose keys come late, but before the opening, looks like a slow crowd, and gets up to two more set-ups.

### As strict, or stricter

| Tests | Verdict |
| --- | --- |
| `declareUnheard` | As strict. It also feigns the keepers' word. Run: without that, five tests no longer reach their cases |
| The oracle's feigned outages, `TestStorm`, `TestManyWhoLeave…`, `TestAFewVotersCannotStrand…` | Stricter: an excuse is gone, a seal is overtaken, and service is due by the closing time |
| The rest of `record/model_test.go` | Stricter: equal figures excuse nothing, and there are three more demands. Run: seed 6989 passes. Its officials never give `--miscounted`, and the guard is the command's, not the office's |
| `TestAShortCutOfTheVoters…`, `TestOneLyingPeerSilencesNobody`, `TestAWalletFromBefore…`, `TestAFailoverListsThoseWhoJoined…` | Their marks are gone, with the same cases or more |
| `TestAFalseWithoutOrders…`, `TestADecisiveCountShowsNoFormerGuest` | Their marks are gone. They demand a refusal of the step that did the harm |
| `TestThePagesAboveATownShow…` | Its mark is gone, but its stand-in parent is now handed the answer. It is as strict only with `TestATownThatIsOffHidesNoWithdrawal`, and only once `withdraw` has succeeded |
| `compat`'s unfinished wallet, `TestAPaperKeyGetsOnlyWhatItIsOwed` | They expected the bug. The first is stricter |
| `TestBackupGuide`, two tests of `vault` | Stricter: secrets stay until a certificate, and seven days count from the hard stop |
| `headerSize`, `livetest`, `afterSearching`, `failTwiceInAnOutage`, the tests of `setup`, the second verifier's `cutOff` | Set-up only |
| `TestWitnessOfficeThatComesBackGivesTheSecondCopy` | It was deleted while it still failed, and is back as it was, with its mark |
| `TestAHostThatAllServersHaveLeft…`, `TestADeadResidentsPaperKey…` | Stricter: they also try the old inventory, and a death after a move |
| Five planted bugs | They follow their text. Run: each is caught |

All other changes only add cases or demands.

### New marks

None of the fourteen marks a case that passed before. Run: eleven fail alike on d5884848, and `TestOrderLetsAKeeperThatIsBackReplaceTheLast` also on 5692c01c.
Those of *correction-passes-for-the-next-vote*, *newcomer-has-another-letter* and *second-card-begins-a-reused-tray* were only read: they call guards that d5884848 lacked.

### What has been put back

Rows of the second check that are not named here stand as they were.

| Row | Is it put back? |
| --- | --- |
| Looser: feigned outages | No, though only two seeds are excused. Run: without that, seed 142 serves 30 liars, and village 159 closes 6 s late |
| Looser: marks and lateness | No. Run: seeds 105 and 499 still say `cut-short` without an outage |
| Looser: held voters leave | Yes. Each random close is played both ways |
| Looser: a doubt of 100 s | No. Run: `TestManyWhoLeave…` and `TestAFewVotersCannotStrand…` still need it |
| Looser: `TestASealOwnsUpToALine…` | In part. `audit.TestAMarkMustCoverEveryNonVoter` has the rule, and the seal still parses |
| Looser: the planted *slot overwritten* | Yes. Run: `TestStorm` catches it again. Every third storm is steered to a late seal |
| 0.9.0: three marks that ended by asking less | Yes. The case with a full pool is back, and unmarked |
| 0.9.0: the gate's model | All but the leader's share, as above |
| Promises: a failover forgets seconds of joins | Yes. It is now about 50 ms |
| Promises: all are subject to all open bugs | Yes. Each bug stands beside its promise, and a test checks that none is left out |

### More promises that are weaker

| Than in | What | Reason |
| --- | --- | --- |
| d5884848, 0.9.0, 0.8.0 | If all holders are gone, a town that has not closed needs orders before a backup gives its count | Holders are keepers too |
| The same | *newcomer-has-another-letter* and *correction-passes-for-the-next-vote* break "Nobody votes twice". *second-card-begins-a-reused-tray* breaks "Online or paper", and *slow-devices-pass-for-a-full-network* the promise on overload | Their cases failed before too |
| The same | Any lying replica, and not only a leader, can withhold service. It can also cause three minutes without a leader, which has no marked test | That is what is left of *peer-can-stop-a-replica* |
| d5884848, 0.9.0 | An address gets 32 connections before it takes no place from voters, and a flood from many still can | It was untrue as written |
| The same | A punctual voter needs a device that runs, and an office that is back before its hard stop. Two lies break that promise, and *dials-fill-the-links* breaks that on overload | These stood only among the limits |
| d5884848 | In known-issues.md: after a failover over last call, one liar can add a way back at a busy office too, in which other liars vote. Two [more delays](bugs/leads-on-the-close.md) came with the same fixes | Punctual voters were lost |
| d5884848, 0.9.0 | In protocol.md: with an amended server an office hears voters, and liars, for up to 12.5 s longer | A slow voter must first learn the new key |
| d5884848, 0.9.0, 0.8.0 | Not in guarantees.md: an honest replica that has unseated over three leaders waits up to 256 s, and a framed leader can delay an election by 40 s | A liar could end every term |
| 0.9.0 | A failover hides an outage that two voters show at any time while the office waits for them, and not only within 100 s after last call | That wait is longer |
| 0.8.0 | No receipt, even a run's, can be proven while most holders are away | The log waits for the last mix |

## A last reading of the guarantees of 0.10.0

A model that had not written guarantees.md compared it, at 829f7cf7, with those of 0.8.0 (00c8ef1d) and 0.9.0 (5692c01c). It ran no test for this. The two tables of weaker promises above lacked these rows.

| Than in | What | Reason |
| --- | --- | --- |
| 0.9.0 | An office with three or four keepers saves nothing while only one answers, and on a thin line its receipts can take minutes. A returning keeper can leave it stalled although no replica is missing | With [one copy](two-copies.md), ballots were lost |
| 0.9.0 | Lost goodbyes delay the totals under any plan, and not only where last call is near the close | The shorter wait lost the voters of a real outage |
| 0.9.0, 0.8.0 | *nearly-full-network-stays-jammed* breaks the promise that a full office recovers | It is what is left of [a wider bug](bugs/gate-outlasts-a-failover.md) |
| 0.9.0 | *archive-has-no-date*, *reinstated-ballot-is-dropped*, *leader-changes-a-dispatch* and *one-matter-asked-twice* stand beside promises that named no exception | 0.9.0 had these faults too |
| 0.9.0 | *stragglers-pass-for-a-narrow-link* breaks "An office closes on time", and *needless-tie-break-is-counted* breaks "Small counts stay secret" | Both were marked after that commit. The first is the price of waiting for voters behind a narrow link |
| 0.8.0 | An order is published, but one from after the online close is in no sealed log, and one to leave out a keeper is in no record | Paper polls may outlast the seal. Leaving out replaced `vouch` |
| 0.8.0 | A desk's key ends a resident's online vote by itself, given the card. That took two officials | Postal votes come by the thousand |
| 0.8.0 | Two officials can add newcomers whom nobody can check, and state false paper figures | 0.8.0 had neither newcomers nor paper returns |

One sentence promised too much: that a desk registers nobody without the card. A desk of 0.9.0, or one delegated `--without-cards`, [still can](bugs/stolen-desk-key.md). The promise and the trust assumptions now say so.

## Tests changed with the last fixes to archives and returns

| Test | Change |
| --- | --- |
| `audit.TestDownloadResumesAfterACutAtAnyPoint` | Each attempt may ask each replica once for its status, which [a download now needs](bugs/keepers-destroy-loses-a-notice.md). The bound on each file is the same |
| `canvass.TestReturnsThatWereStuckInAnOfficeOverturnNothing` | It expected a recount of an unread return to be filed, which [can show a choice](bugs/lists-and-returns-with-something-unread.md). It now demands the refusal, and files the same return without `--recount` |

## A test that demanded a needless refusal

`vault.TestADamagedLogShowsNoArchiveToBeCurrent` demanded a refusal although the damaged entry's effect was saved, which was [a bug](bugs/damaged-log-barred-destruction.md). It flips the same bit, now demands that this passes, and demands the refusal once the effects are gone. The fix's author made this change.

A model that had not written it checked it with five mutations. **It is as strict where the refusal was right.** It fails if damage is ignored, if damage is said to hide nothing, and if all damage is refused. A bound that is off by one fails `disklog`'s test. The fifth passed both: `ReadSaved` dropped the entries behind harmless damage, which the old refusal had covered. `TestAnEntryBehindHarmlessDamageMustBeInTheArchive` now fails on that.

## Each eased test at the release of 0.10.0

A model that had written none of them made this table. "Marked" means that the old demand fails, and stands as a known bug whose figure is bounded by the mark or by a twin that passes. **A mark is no fix, and this check changed no product code.**
A star means that it ran the test. Other rows rest on reading, or on the check that is named. It ran no rehearsal or browser test. Its own changes to the oracle are checked [below](#the-check-of-the-changes-since-829f7cf7). [The trace of each excuse](bugs/excuses-of-the-close-oracle.md) has the details.

| Eased in | Test | State |
| --- | --- | --- |
| 0.9.0 | Held voters stay connected | Restored in the random closes \*. The loss of 50 of 50 is marked. **Still looser** in the scripted blackouts |
| | The gate's model; a stay of 2 s | Restored \* |
| | What a mark accepts | Restored: a panic or another message fails. The two "have no receipt" now have their figures \*, and "the commit" and the flood have twins \* |
| | Twenty voters; seed 309 | The first is marked, with 40 of 75 unserved \*. The second is restored \* |
| | The oracle's minute | Replaced by the documented 100 s after the closing time or the time owed, which had been added to a minute. Villages 7 and 400 are marked \*. **Still looser** than 0.9.0: any outage can bring that excuse, and in one of the two runs of village 2006641 it hides a close that is 4.3 s late. Both are marked \* |
| | Three marks that ended by asking less | Restored or marked again, by the third check |
| | Traceless cuts and villages | The 15 s are gone. A village is now excused only beside a dead door, and village 245 is marked \*. So that much is **still looser** |
| | Far relays | One run is restored \*. The clean seal is marked \* |
| | The second tap; the bounds on a download | Restored, by the second check |
| | `checks/shared`; `maintenance` at 150 | Restored. `shared-contended` is the file of 0.8.0 but for its switch. CI does not run `maintenance` |
| | The storm with one whole keeper office | Marked \*: default seeds 17 and 37 stall |
| | 9 ms for the first entry | Marked \*. Its twin allows 45 |
| | `TestManyReadersCost…` | **Still looser,** since there are more kinds of request |
| | The rehearsal's checker and `cut-short` | It reads it. **Still looser** than the rule: a fault near the close at any office excuses it |
| 0.10.0 | The oracle: twenty liars, and dark seed 36 | Replaced by the documented way back after the last who got in, which is 26 or 48 s, and was 60. For seed 36 that is **still looser** than before it was widened. The limit of 0.9.0 is marked, on that seed and ten more \* |
| | The oracle: feigned outages | Still only seed 142 and village 159, and now only for liars' votes and one way back. Both are marked \* |
| | The oracle: a liar excuses `cut-short` | Replaced: it takes three within a way back of the close. Seeds 105 and 499 are marked \* |
| | The random closes had only voters who leave | Restored \* |
| | 100 s in `TestManyWhoLeave…`, `TestAFewVotersCannotStrand…` and `TestAnOfficeWaitsAWhile…` | Marked \*, in the form of 0.9.0 |
| | The same in the line's own tests and scripts | Replaced by the documented rule. **Still looser,** and their old forms are not kept |
| | A quick failover; a new leader after a silence; a slow clock beside a dead replica; dead relays | Replaced by the rule, by the first two checks. The forms of 0.9.0 are marked \* |
| | `TestNoOutageOfAddedDoors…`, and the other rows "by the rule" above | Replaced, by the check that lists each. Their old forms are not kept |
| | `leave_out` in `all-relays-dead`, `long-line-failover` and several tests | **Still looser.** The order comes after 0.5 s, and no scenario shows a real wait. The stall without it is marked in `replica` \* |
| | `TestOrderSkipsNoKeeperThatIsBack` | Its old form is marked \* |
| | The gate: the leader's share | Marked \*, with under 250 in hand |
| | The planted *slot overwritten* | Restored, by the third check |
| | The default page's 1,500 kB; `TestAllOfAnOfficesSecrets…`; `TestASealOwnsUpToALine…`; `TestARunningTownThatCannotCount…`; `TestALoneVoterIsAnsweredAtOnce…`; `canMatter`; the pinned layouts' exceptions; a held ballot's word before the close; a rehearsal that sets up again; four adapted scripts | **Still looser,** as the checks above say |
| | `TestDownloadResumes…` asks for the status | **Looser** by one request to each replica in each attempt, which is bounded. This check read it |
| | `TestReturnsThatWereStuckInAnOffice…` | Replaced, and as strict: it also demands a refusal, and files the same return. This check read it |
| | All other tests that changed from 829f7cf7 to eae016ac | As strict: the lines that they lost are set-up, or gave way to more demands. This check read only those lines |

## The check of the changes since 829f7cf7

A model that had written none of these read each change to an existing test up to 364fdcee. No scenario changed. It changed no product code, and ran no rehearsal or browser test.

| Change | Verdict |
| --- | --- |
| The oracle: twenty liars | Stricter. The same liars excuse 26 or 48 s, and not 60 |
| The oracle: lost goodbyes | Stricter. The same sign excuses 100 s from a time that is never later than before |
| The oracle: feigned outages | Stricter. They are the same lulls in the same two seeds, but excuse a shorter wait, and no unserved voter |
| The oracle: `cut-short`; a villager's short wait | Stricter. Each new condition implies the old one |
| `TestDownloadResumesAfterACutAtAnyPoint` | **Looser** by three requests for the status in each attempt, which the fix needs. Files are bounded as before |
| `TestReturnsThatWereStuckInAnOfficeOverturnNothing` | As strict. One step is now refused and given in another form. The later refusal and the total are the same |
| `TestADamagedLogShowsNoArchiveToBeCurrent` | Replaced. It still demands the refusal where the damage can hide an entry |
| `TestStorm`; the pinned layouts; the fake voter and office | As strict. The storm keeps its excuse, and the layouts changed only in the names of their readers |
| Three marks that now have figures; all others | Stricter. They only gained demands |

On 1d0f96ec the new oracle passed 500 towns, 500 villages and 50 dark closes.

**No test that was unmarked at 829f7cf7 is marked, and none is gone.** All 36 newly marked tests were run on that commit's product code. Each fails there in the way that its mark says, and so does each seed that they name. Many are still regressions from earlier code: `earlier_limits_test.go` keeps what 0.9.0's tests demanded, and village 2006641 passed on d5884848.

The marks in `close_excuses_test.go` are coarse. One that covers several seeds holds while any of them fails, and allows each the figure of the worst.

This check added village 892, which passes without its liars, and the marks of *flood-holds-an-office-open*, *lodgers-delay-the-total* and *long-stays-shut-the-gate*. All four fail on 829f7cf7 too. It tried no fix, and nobody else has checked them.

It also ran the 1,500 villages from seed 3000001, and marked [two more](bugs/leads-on-the-close.md), 3000973 and 3001118. The product code of 829f7cf7 loses as many voters in them, which the old oracle excused.

# Replaced tests

A test stands here if its demand changed, oldest first. The rows of 0.9.0 and 0.10.0 link to [the reports of their checks](earlier-checks.md), which give each verdict, and say [what was still looser](earlier-checks.md#each-eased-test-at-the-release-of-0100) at 0.10.0. All other rows are of 0.11.0.

| Test | Replacement | Why | Checked by |
| --- | --- | --- | --- |
| `TestAHolderServesAfterItsOwnSealAndAfterItsFailureIsRecorded`; `TestRivalSealsFillOneSlot`; Every simulation; `TestQueueDrainsWithDropoutsToTheEnd`; `TestNoAnswerIsABallotThatAddsToNoTurnout` | [In 0.9.0](earlier-checks.md#tests-that-080-eased-and-090-put-back) | Tests that 0.8.0 eased, and 0.9.0 put back | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| `replica.TestStorm` | [In 0.9.0](earlier-checks.md#a-test-that-rested-on-its-seeds-and-was-replaced-in-090) | A test that rested on its seeds, and was replaced in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| `TestACorrectionGivesTheDeadNoLetter`; `TestAVillageThatMovesIsKnownWithoutTheOrganiser`; `TestASmallFederationNeedsNoTree`; `TestGuides`; `TestARollMustReachTheFloorAtALowTurnout`; `TestAListNamesOnlyThoseWhoAreMeant`; `TestTheAuditSaysThatAWonVoteMissedItsAreas`; `TestItSaysWhetherVotingGoesOnAndWhatToDo`, `TestTheMonitorInABrowser` | [In 0.9.0](earlier-checks.md#tests-that-expected-a-wrong-answer-and-were-replaced-in-090) | Tests that expected a wrong answer, and were replaced in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| *a gathering*; *a gathering passes at the review*; *a wrong clock* stopped at the gathering's time; *a forgotten code stays forgotten*; *a browser that is ended keeps its gathering*; *the tab in view takes over…*, *an open tab carries on…*, *a hidden tab joins without timers*, *… keeps its numbers* shared a code through a gathering; *stranded behind a cleared screen* | [In 0.9.0](earlier-checks.md#browser-tests-that-needed-a-gathering-and-were-replaced-in-090) | Browser tests that needed a gathering, and were replaced in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| `TestTheLastFewToComeAreServed`, `TestManyWhoLeaveCannotStrandThoseHeldBack`, `TestTwoDevicesWithAQuestionEachBothVote`, `TestAVoterOnAThinLineWhoComesJustBeforeLastCallIsServed`, `TestManyWhoLeaveCannotStrandThoseWhoWait` | [In 0.9.0](earlier-checks.md#tests-of-known-bugs-that-lodging-ended-in-090) | Tests of known bugs that lodging ended in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| `TestAnyOneHolderDealsAndTheOthersConfirmLater`; `TestBallotsAreCountedThoughTheDealerLies`; `TestAnOfficeWaitsForTwoHoldersThatAreAwayAndSaysSo`; `TestATownThatIsCutOffFromItsParentIsNotRecordedAsFailedWhileItIsOpen`; `TestAllOfAnOfficesSecretsGetNoCountDuringAnExtension`; `TestAnExtendedOfficeCanBeRecordedAsFailedAfterItsNewTime`; `TestOnlyRelatedReplicasOfTheSameManifestLink` | [In 0.9.0](earlier-checks.md#tests-that-needed-too-few-holders-and-were-replaced-in-090) | Tests that needed too few holders, and were replaced in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| `TestTwinsMakeNoSecondMajority`, `TestTermThatARestingReplicaHadOnlyHeardOfIsNoExcuse`, `TestVoteOfADeadProcessElectsNobodyBehindAFence`, `TestUnanimousVotesOfDeadProcessesElectNobodyBehindAFence`; `TestRestTrustsNoOfficeThatAnyDiskLeavesOut`; `TestASlowClockDoesNotTakeOverAtARestart`, `TestLeaderCannotCloseEarlyThroughAFollowersRestart`; `TestEntryOutlivesTheRestoreOfItsOnlyWitnessOffice`, which was marked; `TestALeaderCannotHaveAShortForkCounted`, which was marked; `TestLeaderThatSealsWithoutABatchThatHasReceiptsIsCaught`; `TestWipedReplicaCopiesLargeEntries`; The tables of `witness`; The planted bugs *a candidate ignores a fence* and *an unsure vote is no fence*; The planted bugs *a candidate ignores the witnesses' entry* and *a vote before catching up* | [In 0.9.0](earlier-checks.md#tests-that-needed-too-few-keepers-or-a-fork-and-were-replaced-in-090) | Tests that needed too few keepers, or a fork, and were replaced in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| `voter.TestAWalletKnowsARunWhoseTokenItHasGivenUp`; `voter.TestNothingPreparedAnswersTwice`; The planted bug *a client that answers one door for ever* | [In 0.9.0](earlier-checks.md#tests-of-a-wallet-that-forgot-replaced-in-090) | Tests of a wallet that forgot, replaced in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| A machine's only process of voters competed for cores like one replica; A simulated voter was dated when the generator reached them, and a test excused those who so became late; Nobody who began after last call may be told *stranded*; `restore-unnoticed` and `majority-rewound` had to end with a failed office, and lost disks excused a missing answer; Every refusal must be signed as one | [In 0.9.0](earlier-checks.md#rehearsals-that-changed-in-090) | Rehearsals that changed in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| `TestEveryReleaseStillOpens`; `ballotbox.TestALeaderCannotKeepToTheStoredRule`; `TestRecovery`; `TestSkippingRefusesTheFirstNameServerEveryTime`; `TestAChangedCertificateIsFoundWithoutASignal`; `TestAReplicaWhoseNameResolvesToLoopbackListensEverywhere`; `TestNoteNeedsAMajoritysWords`; The planted bug *a whole restart claims narrowly*; The oracle of the random close; Every simulated voter; `checks/shared`; `faults/ticket-holders-miss-the-close`, `faults/long-line-failover` | [In 0.9.0](earlier-checks.md#other-tests-that-changed-in-090) | Other tests that changed in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-check-of-090s-changes) |
| The guides' test; `TestALetterHasAllThatAVoterNeeds`; `checks/impatient`; The planted bug *a whole restart claims narrowly*; The planted bug *a receipt before majority sync*; The second verifier's *an area within a gap*; Its *a withdrawal needs version 5*; *rare-closes-strand*, *slow-voter-cannot-reach-first-replica*; *leader-withholds-service*, *leader-hides-unserved*; *cut-off-leader-holds-a-slow-voter*, *household-casts-in-outage*; *door-delays-its-voters*; *failover-forgets-last-joins*, *leavers-pass-for-an-outage*, *liars-after-outage-over-last-call*, *door-feigns-blackout* | [In 0.9.0](earlier-checks.md#the-second-check-of-090) | The second check of 0.9.0 | [a model that had not written the change](earlier-checks.md#the-second-check-of-090) |
| Both `TestWithAllRelaysDead…`, `TestVoterCutFromTheFinalBatch…`, `TestVotersWhoKeepLeaving…`, `TestAVoterWhoMissesAFullGathering…`, `TestNobodyIsToldOfTheHardStopBeforeIt`, `TestVotersWhoAreLostForGood…`; `TestWaitForAVerdictDoesNotChangeTheRefusal`, `TestAVoterWhoMissesTheEndOfItsRunAsksAgain`; `TestJunkEnvelopesLoseNoOtherBallot`, `TestAFinalBatchAtTheFloor…`; `TestTheFirstBatchOfTheDayWaitsForNobody`; `TestADropoutsDelayEndsBeforeLastCall`; `TestDropoutCannotWipeItsStrikes…`; `TestATokenInTwoBatchesCountsOnce`; `TestNobodyLeavesAnHonestDoor`; `TestAnOfficeWithFarRelays…`; `TestMembersWhoseDoorIsCutOffInTheFinalRerun…`; `TestANewLeaderMissesNobodyWhomTheLastHasServed`; The tests that a wait does not change a refusal; `TestTheSealCountsWhoWasNotServed`; `TestSlowVotersCannotPutOffTheHardStop`; `TestVotersOnAnotherNetworkEndNoBlackout`, with 20 and 5; `TestOutageLetsNoLatecomerIn`; `TestACrashAfterTheMixShowsNoChoice` and the other plots; `TestAHolderIsSentTheKeySetWithOneWarrantOnly`; `TestASoundOfficeShowsNoBatchesComing`; `TestThoseWhoKeepTheirTimeAreServed`; `TestNoRelayIsStillTheReasonAfterAFailover`; `TestADoorCannotFeignABlackout`; `TestALeaderCannotLeaveVotersOutOfThoseNotServed`; `TestALeaderCannotWithholdService`; The tests of *outage-without-a-trace*; `TestAFailoverForgetsNobodyWhoJoinedInItsLastSecond`; `TestRandomClose`; The planted bugs *one relay for every run*, *a rerun goes to the relay in turn*, *a relay's word is taken in the final batch* and *a rerun for whoever names an earlier term*; Those of the blame; *A pool that keeps no floor back*; `unlinkability`'s village; Its planned pair to subtract; Its later visits; `server.TestAnOverloadedOffice…`; `audit.TestDownloadResumesAfterACutAtAnyPoint`; `ballotbox`'s tests of runs | [In 0.9.0](earlier-checks.md#tests-of-the-old-line-and-close-ported-in-090) | Tests of the old line and close, ported in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-third-check-of-090) |
| The end of `replica.TestStorm`, `TestStormInEveryOffice`, `TestStormWithRestores`; `TestRestoredOfficeStopsUntilANewerDiskIsFound`, `TestLostMajorityStopsAndSaysSo`, and the marked `TestEntryOutlivesAFalseVouch`; `TestBusyOfficeIsRestored`, `TestRestoreThatOnlySlowWitnessesKnowOf`, `TestReplacedWitnessesLearn…`, `TestRestoredMajorityDoesNotTrust…`, `TestOfficeRestartsWithoutAWitnessOffice…`, `TestNewOfficeIsReady…`, `TestNoteThatComesBeforeAnElection…`, `TestTermThatARestingReplica…`, three cases of `TestWitnessesThatForget`; `TestLostDiskWaitsForThePeerThatHasMore`; `TestEmptyDisksMakeNoGroup`; `TestANoteOutlivesEachOfItsWitnessesDisksInTurn`; `TestABackupMadeAfterTheLastSealServesIt`; The eight other tests of `vouch` in `replica`; `TestOneBackupWithoutProofsAsksForAnOfficialsWord…`; `TestOfficeWaitsOnlyForItsNearestWitnessOffice`; `TestUnhurriedEntriesShareOneNote`; `TestTwinsMakeNoSecondMajority`, after its wait; `TestWhenAnElectionCounts` | [In 0.9.0](earlier-checks.md#tests-that-expected-a-restored-office-to-stop-and-were-replaced-in-090) | Tests that expected a restored office to stop, and were replaced in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-third-check-of-090) |
| `referendum.TestGuides`; `setup`'s tests of `.served` records; `referendum.TestRecovery` | [In 0.9.0](earlier-checks.md#tests-that-used-one-offices-secrets-for-two-votes-and-were-changed-in-090) | Tests that used one office's secrets for two votes, and were changed in 0.9.0 | [a model that had not written the change](earlier-checks.md#the-third-check-of-090) |
| `voter`'s towns; `voter.TestNoGatheringIsShownOnADoorsWord`; `voter.TestAVoterWhoseAnswerWasLostIsToldTheGathering`; `voter.TestTheLeaderNamesTheGathering`, `TestAVoterTurnsToAnotherDoorBeforeItIsSeatedAgain`, the tests of `calendar`; `voter.TestARunThatCountsHasItsReceiptAfterAnyNumberOfFalseVoids`; `voter.TestNothingPreparedAnswersTwice`; `voter.TestReceiptsOfAnEarlierRunStillCount`; `voter.TestFarVoterGetsThrough`; `voter.TestReturnAfterTheClose`; `monitor.TestItWarnsBeforeAnOfficeStrandsVoters`, `TestAGatheringExplainsALongWaitButNotALongLine`; `referendum.TestVoteAndVerify`; The page, *after the close* | [In 0.9.0](earlier-checks.md#tests-of-the-client-the-page-and-the-monitor-that-changed-with-the-new-close) | Tests of the client, the page and the monitor that changed with the new close | [a model that had not written the change](earlier-checks.md#the-third-check-of-090) |
| The scripts `gatherings`, `reserve` and `spend`, the model of the policy, `TestTheFateOfALanesLastRun`, `TestAFinalBatchWaitsForNoRegathering`, and the door's test of a glance; The scripts `close` and `last_call`; The other scripts; `door.TestAVotersWordIsTakenForAnyWait`; `TestWhoLosesAVote`, `TestAVoterWhoIsSentBackWithinATurnKeepsTheLaneOpen`; `TestLastCallIsAnsweredOnceNobodyIsStillConnecting`; The page, *gave up after a lost run*; `voter.TestARefusalIsCheckedWithAnotherReplica`, `TestAVoterGivesUpOnAnOfficeThatClosedWithoutKeys`; `audit.TestAnyMissingFileMakesTheAuditIncomplete` | [In 0.9.0](earlier-checks.md#the-lines-own-tests-under-the-new-close) | The line's own tests, under the new close | [a model that had not written the change](earlier-checks.md#the-third-check-of-090) |
| *failover-forgets-leavers*; *outage-without-a-trace*; *slow-keeper-delays-an-entry* | [In 0.9.0](earlier-checks.md#regressions-that-are-now-marked) | Regressions that are now marked | [a model that had not written the change](earlier-checks.md#the-third-check-of-090) |
| `TestAnOutageJustAfterAJamStrandsNobody`; `TestTheLastRunWaitsPastTheClosingTime…`, `TestAVoterOnAThinLineIsNotCutFromRunAfterRun`, `TestALeaderThatReachesNoRelayHandsOver`; `TestASlowVoterCannotUseUpTheTime…`, `TestRefusedLatecomersAreNoSignOfAnOutage`, `TestVotersOfALaterQuestion…`; `TestALyingRelayCostsNobodyTheirVote`; The tests that a wait does not change a refusal; `TestOutageLetsNoLatecomerIn`; `TestSlowVotersCannotPutOffTheHardStop`; `TestOneDoorCannotHaveARollCalledUncounted`; `TestAHolderIsSentTheKeySet…`, `TestASoundOfficeShowsNoBatchesComing`; The oracle; `TestAMemberWhoseDoorDies…`; `TestRecoveryOfASum`, which was deleted | [In 0.9.0](earlier-checks.md#strict-again-and-passing) | Strict again, and passing | [a model that had not written the change](earlier-checks.md#the-third-check-of-090) |
| `TestAFailoverForgetsNobodyWhoHadJustJoined`, `…WhoJoinedInItsLastSecond`, `TestALeaderCannotHideAVoter…`; `TestAnOutageThatLeavesHardlyATrace…`; `TestRandomClose`; The blackout tests with a small line; `TestNoRunEmptiesTheLine…`, `…StartsNoBareFloor…`, `TestOneVoterCannotDriveAFloorOutOfTheCount`; The tests that needed too few keepers, and those of `vouch` with their four planted bugs; `replica.TestStorm`; The line's scripts; `referendum.TestVoteAndVerify`; `TestRecovery`; `audit.TestDownloadResumes…`, `TestAnyMissingFile…`; `unlinkability.TestNoBatchCanBeSubtractedFromItsRerun` | [In 0.9.0](earlier-checks.md#still-looser) | Still looser | [a model that had not written the change](earlier-checks.md#the-third-check-of-090) |
| `TestALeaderCannotExtendWithoutTheHolders`, `TestALeaderCannotRecordAFailureWithoutTheHolders` | [In 0.9.0](earlier-checks.md#tests-replaced-with-the-clearance) | Tests replaced with the clearance | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `TestAnOfficeWhoseVotersNetworkStaysDownSaysThatItCouldNotCount`, and the same case in the script `close`; `TestThreeVotersCannotHaveARollCalledUncounted`; The rehearsal's checker | [In 0.9.0](earlier-checks.md#when-a-seal-says-that-it-could-not-count) | When a seal says that it could not count | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `results.TestAnOutcomeIsToldAsItIs`, "too little paper to matter"; The rows of CSV in that test, in `results.TestWhatIsNotSealedHasNoCountInAnyFormat` and in `web.TestARecordHasAllThatIsToBeCertified`; `TestElectionDay`; `results.TestManyReadersCostAReplicaOneRequest`; `federation.TestAManifestThatUsesAReservedListIsRefused`; `audit.TestDownloadResumesAfterACutAtAnyPoint`; The archive in memory of the audit's tests | [In 0.9.0](earlier-checks.md#tests-changed-for-paper-returns) | Tests changed for paper returns | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `setup.TestSharingABoxNeverChangesWhoDecides`; `federation.TestAManifestThatUsesAReservedListIsRefused`; `federation.TestManifestFormatIsStable` | [In 0.9.0](earlier-checks.md#tests-changed-for-classes-of-voters) | Tests changed for classes of voters | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `web.TestReadersOfAWholeFileShareOneCopy`; `page.TestFiles`; `page.TestBrowser`; `voter.TestAnOfficeTakesNoticesForADay`, `referendum.TestANoticeGoesFromTheVoterToThePublic` | [In 0.9.0](earlier-checks.md#tests-changed-for-the-lighter-page) | Tests changed for the lighter page | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| Every simulation's recount; `TestAUnanimousBatch…`; The ballot box's check of a restart; The planted *repeated tag*, *receipt below the floor*, *envelope that is opened in every batch* and *overlapping batches*; `TestFaultyEntriesAreRefused`, and `compat`'s freeze | [In 0.9.0](earlier-checks.md#tests-changed-as-ballots-moved-to-the-disk-and-for-entries-of-version-3) | Tests changed as ballots moved to the disk, and for entries of version 3 | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `replica.TestTwinsMakeNoSecondMajority`; The tests of the order to leave out a keeper | [In 0.9.0](earlier-checks.md#tests-changed-for-fewer-wake-ups) | Tests changed for fewer wake-ups | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `server.TestAJoinWaitsForTheWindowWithBeatsAndAheadOfTheLobby`; The model of an office in the gate's tests | [In 0.9.0](earlier-checks.md#tests-changed-for-full-links) | Tests changed for full links | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `TestAnOfficeWhoseVotersNetworkStaysDownSaysThatItCouldNotCount`; The rehearsal's checker; `replica.TestTwinsMakeNoSecondMajority`; `TestAReplacedLetterIsCompany`; `TestVotersAreServedWhileADiskHangs`; `TestADoorCannotTakeVotersOutOfTheCount…`; `TestOneVoterCannotPassForACrowd`; `TestVoterCannotStartShortBatchesByNamingAnEarlierTerm`; `TestAnOfficeAddsLittleToTheLoadOfSlowHolders`; `gate.TestAWindowStopsGrowing…`; `compat`'s freeze; The audit's archive in memory | [In 0.9.0](earlier-checks.md#strict-again) | Strict again | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `TestThreeVotersCannotHoldAnOffice…`; `TestReadersShareAnAnswer…`; `TestManyReadersCostAReplicaOneRequest`, `TestDownloadResumes…`; `gate.TestNoWindowStaysSmall…`; `page.TestFiles`; The second verifier's missing files | [In 0.9.0](earlier-checks.md#looser-and-left-so) | Looser, and left so | [a model that had not written the change](earlier-checks.md#the-fourth-check-of-090) |
| `TestEachTownOfABoxIsHeldToItsOwnRegistered`; `TestPaper`; `TestACancelledResidentIsNeverTakenForANewOne`; `TestAFalseWithoutOrdersGivesTheDeadNoLetter`; `TestManyReadersCostAReplicaOneRequest`; `TestDownloadResumesAfterACutAtAnyPoint`; `TestStatusCodes`; `TestEachClassHasItsOwnKeysAndReserve`; The three tests of `failure` | [In 0.9.0](earlier-checks.md#tests-changed-with-the-returns-of-shared-boxes-and-with-corrections) | Tests changed with the returns of shared boxes, and with corrections | [a model that had not written the change](earlier-checks.md#the-fifth-check-of-090) |
| `TestAnOfficeWhoseVotersNetworkStaysDownSaysThatItCouldNotCount`, and its twin in the line's `close` script; `TestFourVoters…` and `TestFiveVotersCannotHaveTheRollOfAnIdleOfficeCalledUncounted`; `TestAGraveBlackoutShowsInTheSeal`, `TestABlackoutShowsInTheSealOfALaterQuestion`; `TestRepeatedOutagesThatKeepNobodyOutLeaveNobodyUncounted`; `TestASealSaysThatItsWaitWasCutShort`, and the second verifier's tie with that line; `TestRandomStallsAtAClose`; `expectSeal`, and the close's oracle | [In 0.9.0](earlier-checks.md#tests-changed-with-the-line-cut-short) | Tests changed with the line `cut-short` | [a model that had not written the change](earlier-checks.md#the-fifth-check-of-090) |
| The model of the gate's tests; `TestSymptomsWithAnotherCause…`, `TestSymptomsThatComeAndGo…`; `TestAWindowStopsGrowing…`, `TestAWindowGrowsOnlyWhileThatServesMore`; `TestAVoterWhoseLodgementsAreStuck…` | [In 0.9.0](earlier-checks.md#tests-changed-with-the-gates-window) | Tests changed with the gate's window | [a model that had not written the change](earlier-checks.md#the-fifth-check-of-090) |
| The gate's model; `TestAFloodOfDials…`; `TestRepeatedOutagesThatKeepNobodyOutLeaveNobodyUncounted`; The tests of feigning | [In 0.9.0](earlier-checks.md#looser-and-now-marked) | Looser, and now marked | [a model that had not written the change](earlier-checks.md#the-fifth-check-of-090) |
| `TestAWindowGrowsOnlyWhileThatServesMore`; `TestAWindowStopsGrowing…`; `TestSymptomsWithAnotherCause…`; `FuzzParseRoll`; The rehearsal's reading of verdicts; The tests of `failure` | [In 0.9.0](earlier-checks.md#the-fifth-check-of-090) | Strict again | [a model that had not written the change](earlier-checks.md#the-fifth-check-of-090) |
| The two tests of a window's size; `TestManyReadersCostAReplicaOneRequest`, `TestDownloadResumes…`; `TestAnOfficeWithFarRelays…`, and the first question of `TestABlackoutShowsInTheSealOfALaterQuestion`; The tests of a manifest's part | [In 0.9.0](earlier-checks.md#the-fifth-check-of-090) | Looser, and left so | [a model that had not written the change](earlier-checks.md#the-fifth-check-of-090) |
| `TestAReplicaThatCatchesUpCountsTheRunsOfNewKeys`; the ports of the guides' tests | [In 0.9.0](earlier-checks.md#two-last-changes) | One seed had stopped reaching its case, and two tests could get one port | [a model that had not written the change](earlier-checks.md#two-last-changes) |
| `TestAfterALodgementOnlyASecondedRefusalMeansNotSaved`; `TestOfAnExtensionAndADeclarationOnlyOneWinsUnderAnyCut`, `TestAnExtensionIsRefusedOnceTheHoldersHaveLetTheTownFail`, `TestWithoutHoldersADeclarationNeedsTheTownsOwnWordOrSevenDays`, `TestALeaderCannotExtendWithoutTheHolders`, `TestALeaderCannotRecordAFailureWithoutTheHolders`; `TestANoticeThatCrossesADeclarationOrAClosingHasOneWinner`, `TestHoldersTakeAnOldKeysExtensionOnlyFromAMajority`; `TestAllOfAnOfficesSecretsGetNoCountDuringAnExtension`; `TestNoFormatChangesUnderOneManifestVersion`, now `…UnderOneVersion`; `TestAVoteWithoutPaperStaysFinalOnceItsServersAreGone`, now `TestUnreadReturnsDoNotPassForNone`; `TestPaperStandsBesideTheSealsInEveryForm`, `TestDownloadMendsDamageAndFollowsGrowingLists`, `TestAnArchiveGivesTheSameResultsWithoutAServer`; `TestATownsPageIsUpdatedUntilNoFailureAboveCanLeaveItOut`, the results' browser test | [In 0.10.0](earlier-checks.md#from-5692c01c-to-e20c53a0) | From 5692c01c to e20c53a0 | [a model that had not written the change](earlier-checks.md#tests-replaced-in-0100) |
| `faults/all-relays-dead`, `faults/long-line-failover`, `loseHolders`, `TestKeep`; `TestNoOfficeIsRecordedAsFailedDuringAnExtension…`, `TestOfficesThatHaveHungUpHoldNoTown`, `TestALastMixWaitsForTwoHolders…`; `TestBusyOfficeCosts…`, `TestOfficeAsksNoMoreKeepers…`, `TestOnAThinLine…`, `TestUnhurriedEntriesShareOneNote`, `newGroupNear`; `TestOfficeThatWasStoppedInGoodOrder…`, `TestNewOfficeIsReady…`, `TestWholeRestartWaits…`, `TestWholeOfficeNeedsOne…`, the tables of quorums and elections; `TestStartAfterACleanShutdown`, `TestFoundingQuorums…`, three planted bugs of the orderly stop; `TestOfficeThatWasStoppedWhileItWroteHasRestedToo`; `TestHowFarEntriesAreWritten`; Users of `commitAtFirstKeeper`, `TestRestoreOfAColdBackupIsNoticed`, `TestOrderLetsNoWipedOffice…`, `TestLyingFollowerCannotFeignAFork`, `TestElectionThatNeedsEveryVote…`, `expectHonestService`; `expectKept`, `TestReplacementLeadsOnly…`, `TestUnanimousVotesOfDeadProcesses…`; The marked *office-and-keeper-lost-together* and *returned-witness-office-is-not-counted*; `TestWitnessOfficeThatComesBackGivesTheSecondCopy`, `TestKeeperOnAThinLineHoldsUpNoEntry`; `TestNewOfficeStartsWithoutItsParentByOrder`, `TestOfficeThatIsWipedWithAKeeperGoesOnByOrder` | [In 0.10.0](earlier-checks.md#since-e20c53a0-the-keepers) | Since e20c53a0: the keepers | [a model that had not written the change](earlier-checks.md#tests-replaced-in-0100) |
| `TestOutageLetsNoLatecomerIn`, now `TestAnOutageLetsNoLatecomerInWhoHasSeenACount`; `TestAParentThatIsDownFromBeforeLastCallLetsNoCountOutEarly`; `TestAQuickFailoverAtTheCloseCosts…`, `TestANewLeaderJudgesASilence…`, `TestNoOutageOfAddedDoors…`; `TestAFollowerWithASlowClockHoldsUpNoClose`, `TestEachQuestionHasItsOwnClose`, `TestANewLeaderMissesNobody…`; Four planted bugs: two of lost time, the late word and the last return; `TestTheNextLeaderServesAVoterWhomTheLastHadMet`, three scripts of `close.txt`; `TestAnOutageAfterEveryoneHasBeenHeard…`, `TestAPauseOfTheOtherOffices…`; `TestSealRacesDeclaration`, `TestEveryPlanHasTenMinutes…`, `TestFaultyPlansAreRefused` | [In 0.10.0](earlier-checks.md#the-close) | The close | [a model that had not written the change](earlier-checks.md#tests-replaced-in-0100) |
| `TestAllThatAVoterFetchesBeforeCastIsSmall`; `BenchmarkLoad`, `BenchmarkArrivals`; The model in `record/model_test.go`; `TestNoticesAreAddedUpBesideTheTotal`, `TestAnOutcomeIsToldAsItIs`, the verifier's decisions, `TestALaterVisitIsDatedFromCast`, the fixtures of keepers and doors; `TestPaperStandsBesideTheSealsInEveryForm`, `TestACantonDeliversItsPart…`, `TestARecordHasAllThatIsToBeCertified`, `TestPaper`; `TestTheDistrictTakesOnlyWhatItsSealBearsOut`, `TestNobodyCountsTwiceAtARealDesk`, the verifier's earlier releases, the tests of parts, `withhold`, `heldVoter`, `livetest`, the registry's planted bug; `TestDownloadResumesAfterACutAtAnyPoint`, `TestStatusCodes`, the page's `click` and `checkRequests`, `TestNoRulingOnOneEnvelopeShowsItsChoice` | [In 0.10.0](earlier-checks.md#readers-clerks-and-the-page) | Readers, clerks and the page | [a model that had not written the change](earlier-checks.md#tests-replaced-in-0100) |
| The close's oracle: feigned outages; The same: marks and lateness; `TestRandomClose`, `TestRandomVillageClose`; `TestManyWhoLeave…`, `TestAFewVotersCannotStrand…`, `TestAnOfficeWaitsAWhile…`, `TestLostTimeIsMadeUp…`, `TestWhatTheMissingShow`, three scripts of the line; `TestWithAllRelaysDeadForGood…`, `TestATownThatIsDown…HoldsNoCountBack`, the votes of the guides and of `compat`; `TestALastMixWaitsForTwoHolders…`; `TestASealOwnsUpToALine…`; `TestARunningTownThatCannotCount…`; The planted *slot overwritten* | [In 0.10.0](earlier-checks.md#looser) | Looser | [a model that had not written the change](earlier-checks.md#the-second-check-of-0100) |
| `TestSealRacesDeclaration`, `TestANoticeThatCrosses…`, `TestWithoutHolders…`, `declareUnheard`; `TestAFailoverDoesNotHideThatAWaitWasCutShort`; The tests of replaced keys and of the stolen desk key; `TestAnArchivePassesWithAllThatALiarHasScattered`; `followAmendments`, `TestEveryCodeHasThePart…`, `TestUnreadReturns…`, the notices' book, `followDeskGuide`, the corrections, rows of CSV, the alerts; Ten more exceptions among the pinned layouts; Three planted bugs of the line; `compat`'s unfinished wallet, the refused upgrade, `TestATownInOvertime…`, `TestNewOfficeStartsWithoutItsParent…`, `TestKeeperOnAThinLine…`, strangers, the list of marks; The rehearsal's checker; `known.Bug`; `record/model_test.go`; 42c1e8ab, 6823af3c, fbaf06ef; 49cdcf43 | [In 0.10.0](earlier-checks.md#as-strict-or-stricter) | As strict, or stricter | [a model that had not written the change](earlier-checks.md#the-second-check-of-0100) |
| The three `stale-list-silent-*`; `known-K3-leave-out-after-a-rebuild`; `left-out-keeper-undoes-later-ballots`, `returning-keeper-stops-its-office`; `old-wallet-never-gets-its-receipt`; The storms' checker; `correction-drops-a-mover-from-her-new-town`; `lost-town-blocks-a-sound-towns-correction`; `sound-town-stuck-behind-empty-keeper`; `two-towns-one-down-no-relay` | [In 0.10.0](earlier-checks.md#adapted-scripts) | Adapted scripts | [a model that had not written the change](earlier-checks.md#the-second-check-of-0100) |
| `replica.TestOrderSkipsNoKeeperThatIsBack`; The close's oracle: twenty liars; The oracle's feigned outages, and the script `missing.txt`; `TestVotingDoesNotOpenWhileTheVotersLackTheirBallots`; `TestALoneVoterIsAnsweredAtOnce…`, two scripts of `waiters.txt`; `canMatter` in `record/model_test.go`; `TestASmallFederationNeedsNoTree`; `TestOnlyARollOfTheSameRowsShows…`; The script `unstarted-vote-has-a-dead-correction`; Three more exceptions among the pinned layouts | [In 0.10.0](earlier-checks.md#the-third-check-of-0100) | Looser | [a model that had not written the change](earlier-checks.md#the-third-check-of-0100) |
| `declareUnheard`; The oracle's feigned outages, `TestStorm`, `TestManyWhoLeave…`, `TestAFewVotersCannotStrand…`; The rest of `record/model_test.go`; `TestAShortCutOfTheVoters…`, `TestOneLyingPeerSilencesNobody`, `TestAWalletFromBefore…`, `TestAFailoverListsThoseWhoJoined…`; `TestAFalseWithoutOrders…`, `TestADecisiveCountShowsNoFormerGuest`; `TestThePagesAboveATownShow…`; `compat`'s unfinished wallet, `TestAPaperKeyGetsOnlyWhatItIsOwed`; `TestBackupGuide`, two tests of `vault`; `headerSize`, `livetest`, `afterSearching`, `failTwiceInAnOutage`, the tests of `setup`, the second verifier's `cutOff`; `TestWitnessOfficeThatComesBackGivesTheSecondCopy`; `TestAHostThatAllServersHaveLeft…`, `TestADeadResidentsPaperKey…`; Five planted bugs | [In 0.10.0](earlier-checks.md#the-third-check-of-0100) | As strict, or stricter | [a model that had not written the change](earlier-checks.md#the-third-check-of-0100) |
| `audit.TestDownloadResumesAfterACutAtAnyPoint`; `canvass.TestReturnsThatWereStuckInAnOfficeOverturnNothing` | [In 0.10.0](earlier-checks.md#tests-changed-with-the-last-fixes-to-archives-and-returns) | Tests changed with the last fixes to archives and returns | [a model that had not written the change](earlier-checks.md#each-eased-test-at-the-release-of-0100) |
| `vault.TestADamagedLogShowsNoArchiveToBeCurrent`, `TestAnEntryBehindHarmlessDamageMustBeInTheArchive` | [In 0.10.0](earlier-checks.md#a-test-that-demanded-a-needless-refusal) | A test that demanded a needless refusal | [a model that had not written the change](earlier-checks.md#each-eased-test-at-the-release-of-0100) |
| The oracle: twenty liars; The oracle: lost goodbyes; The oracle: feigned outages; The oracle: `cut-short`; a villager's short wait; `TestDownloadResumesAfterACutAtAnyPoint`; `TestReturnsThatWereStuckInAnOfficeOverturnNothing`; `TestADamagedLogShowsNoArchiveToBeCurrent`; `TestStorm`; the pinned layouts; the fake voter and office; Three marks that now have figures; all others | [In 0.10.0](earlier-checks.md#the-check-of-the-changes-since-829f7cf7) | The check of the changes since 829f7cf7 | [a model that had not written the change](earlier-checks.md#the-check-of-the-changes-since-829f7cf7) |
| The planted bugs `a leader that logs no waiters` and `a new leader that misses nobody` | The first also takes out the guestbook, and the second quotes the line as it now reads. Their tests and expected failures are the same | The guestbook now hands in the joins that a leader has not logged, so the first bug alone does no harm | a model that had not written the change |
| `audit.TestOnlyTheTrueSplitOfASharedBoxPasses`, which was marked, and `TestTheSplitOfASharedBoxIsMarkedAsTheOfficesWord` | `TestTheAuditOfPaperPassesOnlyTheTrueSplitOfASharedBox` and `TestTheSplitOfASharedBoxIsTheOfficesWordUnderAnOlderManifest` | The first also demands that the true split passes. The note is now only for manifest 5. The fixture's hamlet now has the four paper voters that its returns always claimed | a model that had not written the change |
| The fixtures that list held voters, in `audit/pool_test.go`, `audit/undecided_test.go` and `voter/verify_lodged_test.go` | The same, with the mark for a held ballot | Only marked voters count as dropped. The old fixture is now the case "listed without the mark", which must break a receipt | a model that had not written the change |
| `audit.TestADesksOrdersMayBeSignedByASuccessor` | The same, with a stamp on the old key's order. Likewise the second recount's test of a new key that signs a replacement | Under manifest 6 such an order needs a stamp, and `TestAnOrderThatAReplacedOfficialSignedTooLateIsFound` demands that it fails without one. The check restored the demand, here and in `TestReplaceAnOfficial`, that the audit lists the order | a model that had not written the change |
| The closings of `verifier/test/closer.js` | They have the records of four recorders where all six keepers record | Two no longer do there, so each forgery would have been refused for that, and not for its own lie | a model that had not written the change |
| `cmd/referendum`: `TestVoteAndVerify`, `TestLodgeAndVerify` and the second `vote` in `amend_test.go` read the choice from stored receipts, or from a later run | The first two read it with `check-choice`, and the third expects `rail: saved`. The refusal to overwrite a choice with evidence is tried on a file that still has one | Wallets and receipts [forget the choice](check-code.md) | a model that had not written the change |
| `TestVoteAndVerify`: `verify --code` gave status 0 for an honest locked file | It does so with `--check-code`. Without that it gives 3, as `TestVerifyCallsNoBallotOnesOwnThatIsNot` demands for a stranger's locked evidence | Once the choice is forgotten, only the check code tells the two files apart | a model that had not written the change |
| `internal/web/page`: `shareBrowser`, `askAfterClose`, `checkFile`, `reachFloor`, `checkCount`, `castTwice`, the full disk in `waiting_test.go`, and `stumble` read the choice on a later visit, or from a downloaded file | Those visits must show no choice. Where the test depends on the choice, it reads it from the screen that first gave the answer. `checkOnASecondDevice` has the demand that "no answer" is recorded apart | The same | a model that had not written the change |
| `TestAllThatAVoterFetchesBeforeCastIsSmall` counted every script | It leaves out `check.js` and `check.json`, with the same limits. `checkOnASecondDevice` fails if a voter who does not check fetches either | They are loaded on demand | a model that had not written the change |
| `TestTheReadmeHasOneLineForEachBug` | `TestTheReadmeHasOneLineForEachLossOrWrongAnswer` | The README now lists only the bugs that lose data or answer wrongly, and links to the rest. Every bug must still have its row, its marked test and its place in the guarantees | a model that had not written the change |
| `remote.TestAQuickLiarHidesNoMajoritysNo` | The case "a quick liar" of `majority.TestEachReadGivesAValueOrAbsentOrUnknown` | The function moved. The same answers now go to all three kinds of read. `remote.TestOneReplicaCannotSayThatNothingIsThere` demands that the error is "not sealed" | a model that had not written the change |
| `TestRecovery` | The same test, which now waits until LV has recorded NORTH's seal before it audits | `recover` ends when the town has sealed. On busy cores the audit could come before the parent had the seal, and rightly said that it was incomplete. No assertion changed | a model that had not written the change |
| `TestEachLayoutOfTheLastReleaseStandsOrIsAccountedFor` | The same test, against the layouts of 0.10.0 in place of 0.9.0's | 0.10.0 is now the last release. The stored votes of all releases are still opened by other tests | a model that had not written the change |
| `TestAnExtendedTownHoldsNoCountBackThoughItIsDown` | `TestAnExtendedTownHoldsAllCountsBackThoughItIsDown` | It demanded the other towns' counts while an extended town still voted, which is [the bug](last-poll.md). The total is demanded as soon as before | a model that had not written the change |
| `TestTheHardStopEndsAnEmbargo` | `TestAnEmbargoOutlastsTheHardStop` | A silent town may be extended, so no count is out until it is heard. It must be out within 5 s of that | a model that had not written the change |
| `TestWithAllRelaysDeadForGoodEveryVoterIsServed` | The same test, in which the dead towns are recorded as failed before the seal is demanded | The same. The relays still stay dead until the seal | a model that had not written the change |
| `TestWaitingTotalSaysForWhom` | The same test, on the new `may_be_open` of the status | The living town's slot now stays empty too, so `waits_for` names both | a model that had not written the change |
| `TestStormAtTheDesk` | The same test, which counts a card as late after the online close. The recount of all simulations allows for voided ballots | No card can follow a seal any more | a model that had not written the change |
| `TestNobodyCountsTwiceAtARealDesk`, `TestAVoterWhoseHeldBallotWasWithdrawnByMistakeVotesAgain` | The same tests, which move the clocks past the paper close before they await the total. The first also extends the paper hours, and runs both recounts | They awaited a total while the paper polls were open | a model that had not written the change |
| `TestNoSecondSumIsDecrypted`, `TestOfficialsInTwoPlacesDecryptNoSecondSum`, `TestASealIsAwaitedOnASlowLine` | The same tests, whose cases have the district's all-clear | `recover` decrypts nothing without it | a model that had not written the change |
| `TestAwaitedPaperAndTheListOfReturnsFollowFromWhatIsShown` | The same test, whose towns answer that they have no late orders | Paper polls that were to close with the online ones can now be extended, and a town may admit newcomers meanwhile | a model that had not written the change |
| The tests of the `forger` in `liar_closing_test.go` | The same tests. The forger also signs an all-clear with its town's keys | Without one it would get no share at all, and the tests would pass for the wrong reason | a model that had not written the change |
| `TestWalletsOfEveryVersionOpenWhole` | The same test, with a writer of its own for versions 6 to 8 | It made a wallet of version 6 by relabelling the present one, whose tokens now have one more field. It now covers versions 7 and 8 too | a model that had not written the change |
| `clerk.TestNoSecondCardBeginsAReusedTray`, `clerk.TestADeskThatTookATrayOverDisownsNoneOfItsCards` | `clerk.TestOnlyACardInDoubtIsSentUnderItsOldPile`, `clerk.TestAListGrowsOnlyWithAllItsCards` | The notes of named trays are gone. The first test's demand is now made on real replicas, by the next row's | a model that had not written the change |
| `TestATraysNameServesNoOtherPile`, `TestAListIsTheSameTrayWhicheverBooksAreGiven` | The same tests | Under a reused name a second card must now be refused, and the new cards accepted. A finished scan no longer repeats. A list grows, or loses a stray card, only under its printed name | a model that had not written the change |
| `setup.TestAQuestionThatHasNotClosedIsPutAgainOnlyByItsCorrection`, `setup.TestAQuestionHasNotClosedWhileItsPaperPollsAreOpen` | `setup.TestARecordRefusesAManifestThatPassesOverItsLastVote` | A record now refuses every manifest that passes over its last vote, whatever its words and dates | a model that had not written the change |
| The five tests of `correction.CheckSeparate`, among them the marked `TestNoPostponedCorrectionInOtherWordsPassesForTheNextVote` | `correction.TestOnlyASealedQuestionThatNobodyWithdrewIsCounted`, `setup.TestTheNextVoteTakesOnlyACountedQuestionForFinished`, `TestACorrectionDoesNotPassForANewVote` | That function is gone. An open, extended, withdrawn or silent question now needs a line in the plan. The check restored two demands: that a clash of addresses is refused, and that a withdrawn seal is no total | a model that had not written the change |
| `correction.TestARewordedAndRenumberedQuestionGivesNoSecondBallot`, three tests in `correction/fates_test.go`, `vault.TestSecretsStayWhileAQuestionOfACorrectedVoteLacksItsTotal` | The same tests | Their corrections now declare the fates. They ask which ballots are owed, and no longer compare the poll book's words | a model that had not written the change |
| `TestGuides`, `TestACorrectionGivesTheDeadNoLetter`, `setup.TestAnOfficeThatMissedACorrectionKeepsItsCancellationsAfterTheFirstClose`, the tests in `setup/served_test.go` | The same tests | The next vote names the last one, and the refusal has other words | a model that had not written the change |
| `clerk.TestAResidentWhomAnotherTownLeftOutIsAdmitted`, which was marked | The test of that name in `cmd/referendum` | The old one demanded that a town admit her without any word from the other, which would also admit everybody on that town's roll. The new one admits her by signed orders on real processes, with no edit by hand, and refuses one who had moved away | a model that had not written the change |
| `clerk.TestNoMoverFromAnotherRegisterIsAdmittedAsANewcomer`, which was marked | `clerk.TestNoResidentOfAComparedRollIsAdmittedAsANewcomer` | It demanded that a town refuse another town's resident with no word from that town. A true newcomer gives the same input, so this is now a [limit](one-resident.md#the-limit) | a model that had not written the change |
| `TestAnAddedDoorTakesALodgementAndSaysThatItIsOnlyHeld` | The same test, whose answer must also say that the lane is below its floor | The answer to an enquiry has that new field | a model that had not written the change |
| `TestAnAmbiguousSheetIsRefused`, its last case | The same sheet must now be refused, and passes with `yes` under `counted` | Zeros for a town with residents on paper are no count unless the sheet says so | a model that had not written the change |
| `TestAnOutcomeIsToldAsItIs`, `TestAWithdrawnVoteHasNoOutcome`, `TestAResultSaysThatAnOfficeStoppedWaiting`, `TestPaperStandsBesideTheSealsInEveryForm`, `TestWhatIsNotSealedHasNoCountInAnyFormat`, `TestTheThreeQuestionsOfAGroupShowOneOutcome`, `TestARecordHasAllThatIsToBeCertified`, and the tests of the commands that quote a headline or "The district has 1 return" | The same tests, with the new words and two more cells in each row of the CSV | A headline says whether it is provisional or certified, and the CSV has `dropped` and `leads` | a model that had not written the change |
| `TestAPlanGroupsThreeQuestions`, the tie-break of three options | The same plan with `rule = "majority"` | Without a stated rule it is refused before it gets to the check of groups | a model that had not written the change |
| `canvass.TestAFalseMiscountedShowsNoLateEnvelope`, which was marked | `canvass.TestOneMoreBallotIsShownOnlyOnTheOfficialsWordThatItWasMiscounted` | [No program can meet its demand](bugs/ruling-showed-an-envelope.md), which is now a limit | a model that had not written the change |
| `record.TestAnOlderSealOfSeveralLevelsBoundsWhatWasDropped` | The tests in `record/dropped_v4_test.go` | It demanded 58 dropped ballots where 11 were. The exact number is now demanded | a model that had not written the change |
| `ech.TestAPluralityIsNeverDeliveredAsYesAndNo` | The same name. The delivery must still have no count of yes or no, and must have each option's in its extension | It demanded that the question be left out | a model that had not written the change |
| `TestDroppingABallotThatWasHeldAfterAReinstatementIsProven` | The same test without its mark, whose reinstatement lists the withdrawn ballots | `reinstate` now writes that list. `TestVerifyALodgement` still has an order without one | a model that had not written the change |
| `audit.TestAnArchiveThatWasPutBackDoesNotPass` | The same name. An archive from before a recount is incomplete if its district answers, and otherwise says that it was not compared | The old test was marked as failing, and demanded a finding from the files alone. Those are the bytes of an archive that was once current | a model that had not written the change |
| `vault.TestARepeatedRelockErasesWhatAKilledOneLeft` | The same name. It stops the real steps after each one, and wants zeros, a backup that opens and no file left over | The old test was marked as failing, and laid out by hand a state that the new order of steps never reaches | a model that had not written the change |
| The monitor's fixture `replicas` | Its offices say `pending` or `open` before the closing time | They said `sealed` at any time, which now raises the alarm. No test's assertions changed | a model that had not written the change |
| `TestACorrectionGivesTheDeadNoLetter` | The same test, in which `vote` must say that the vote is withdrawn | It demanded the word "cancelled" for a good code in a withdrawn vote, which was the bug | a model that had not written the change |
| "a discarded tab's code is not" in `page.TestBrowser` | The same test, whose tab is out of view for a second before it ends | It played a discard by leaving a page that was in view. No browser discards such a tab, and leaving one now ends its code after 45 s; see `TestBackGivesTheNextUserNoCode` | a model that had not written the change |
| `TestLeak6TokenOfAFailedRunUsedAgain` and `TestNoStakeAnswersTwice` | The same tests, whose control also loses its wallet after a failed run | The control reused tokens by stuck randomness alone, which a device now withstands. The defended vote and the demands are unchanged | a model that had not written the change |
| `TestNoRunThatWasCalledOffCounts`, which was marked | `TestARunThatWasCalledOffCountsOnceAndGivesItsReceipts` | The bug is [a limit](bugs/called-off-run-counts.md). Under the same lie, each ballot must count once and get the receipt of that very run | a model that had not written the change |
| `TestTheNextUserCannotReadAWaitingCode`, which was marked | `TestOnlyItsOwnTabCanReadAWaitingCode` | The bug is [a limit](bugs/code-in-waiting-browser.md). Neither the screen nor another tab may give the code | a model that had not written the change |
| `TestEveryPlanHasTenMinutesAfterLastCall` | `TestEveryPlanHasTwelveMinutesAfterLastCall` | The default has changed | a model that had not written the change |
| `TestAnOutageInDoubtIsMadeUpUnderTheDefaultPlan` | The same outage under manifest 5 with its ten minutes, and under manifest 6 with twelve. An outage of 84 s more is added | It had the old default written in. A new plan that keeps ten minutes no longer waits that outage out, as the changelog says | a model that had not written the change |
| `TestRepeatedOutagesThatKeepNobodyOutLeaveNobodyUncounted` and `TestAnOfficeWithFarRelaysThatHasServedAllSealsClean`, both marked *seal-misjudges-an-outage* | `TestRepeatedOutagesThatKeepNobodyOutAreListed`, `TestAnOfficeWithFarRelaysListsTheFailoverThatItCouldNotMakeUp` and `TestAResultStatesWhatASealSaysOfItsEvening` | Each demanded a clean seal of the very run whose twin demands a mark, so neither could ever pass. The mark stays as an upper bound, and the facts beside it must be true. See [close-by-gaps](close-by-gaps.md#what-no-rule-can-mend) | a model that had not written the change |
| `TestOldHangUpsLapse` and `TestAFailoverKeepsTheCountAgainstOldHangUps`, both marked | The same tests, whose marks allow a delay of 90 s in place of 98 | A report's 100 s now count from last call | a model that had not written the change |
| `line/testdata/close.txt`, three lines | 3 entries in place of 4; a close at 2m2s in place of 2m10s on one door's word; one at 53s in place of 54s | No pulse says that everyone has been heard. A report's 100 s count from last call. The close no longer waits for the next tick after 53.9 s | a model that had not written the change |
| `TestLostTimeIsMadeUpAndDoubtIsBounded` | `TestAnInterruptionCanOnlyAddTime` and `TestWhenTheDoorsShut` | Its type is gone. `TestAnOfficeIsCalmAWayBackAfterAMajorityOfItsDoors` has moved, with the same cases | a model that had not written the change |
| `TestOnlyTheNextLeaderIsToldWhomTheLastExpected` | None of its own. `TestAPowerCutDoesNotHideABlackout` and the other tests of a failover in an outage are unchanged | The notes that it tested are gone, since the log now carries those names | a model that had not written the change |
| The random closes' excuse for seeds 142 and 159 | The same excuse for the same two seeds, which now also needs the seal to list the lull as `reported`. The oracle has two more rules, and its excuse for lost goodbyes is shorter at a calm office | A seal now says what its office saw. An excuse for any seed was [weaker, and was taken back](close-by-gaps.md#a-check-by-a-model-that-had-not-written-the-change) | a model that had not written the change |
| The towns of `verifier/test/publish.js` | They close at the end of their last extension, in place of the manifest's closing time | Both recounts now refuse a close before the closing time | a model that had not written the change |
| Six planted bugs of the close, and `a term needs no mandate` | The same defences, taken out of the files that now have them. One is now caught sooner, by the recount's check of the seal. The last is planted for every version of the manifest | The close's files have changed, and the last did nothing under manifest 6 | a model that had not written the change |
| `TestOrderLeavesOutADeadKeeperWhileNoOtherIsWhole`, which no release had | `TestOfficeWithoutAWholeKeeperAsksForAReplicaAndNoOrder` and `TestNoOrderLetsAnEntryCountWhileNoKeeperIsWhole` | What it demanded [could lose entries](bugs/order-without-a-whole-keeper.md) | a model that had not written the change |
| The restart in `TestClocksThatAreSetBackAdmitNoLatecomer`, and "a start with slow clocks" in `clock.TestDecide` | `TestATownThatStartsWithSlowClocksClosesOnceTheyAreSet`. The first test has a pause in place of its restart, and `TestFastClocksOfSomeOfficesCloseNoTownThatIsUpset` now has the restart with two fast keepers | A town that starts with slow clocks hears just what one with fast keepers hears. The second must not close, so the first closes late. [office-time.md](office-time.md) has the reason | a model that had not written the change |
| The close oracle's excuse for a liar's lull, in seeds 142 and 159 only | The same excuse in any run in which a liar ends a lull that the seal lists, and says that he began in it. After a real outage over last call, a liar who ends a listed report earns one way back: alone before the closing time, and after it only as the third at the end of a lull | An honest voter sends the same bytes, and seed 309 demands that those behind her are served. [two-runs.md](two-runs.md#the-two-limits). `TestRandomVillageCloseWithDefaultTimes` now has no excuse but that for a liar's mark | a model that had not written the change |
| The close oracle's limit on `cut-short` | One liar who is refused before the close may cause the mark | `line/testdata/close.txt` demands just that of the same bytes. An excuse for three who quit together was [undone](two-runs.md#a-check-by-a-model-that-had-not-written-the-change) | a model that had not written the change |
| The failed proxy of the random closes | A connection whose join the proxy has dropped is dead | The harness made clients fail on the answer to a message that they had not sent. A change to the oracle's witnesses was undone | a model that had not written the change |
| The six tests that were marked *liars-after-outage-over-last-call* | `TestAnOutageOverLastCallLetsLiarsInForOneWayBack`, `TestALiarAtAnEmptyOfficeEarnsOneWayBack`, `TestALiarAfterAFailoverEarnsOneWayBack`, `TestLiarsHoldUpACloseForOneWayBackAfterTheLast`, and town 142 in `TestClosesThatOnceWentWrong` | They demanded that no liar votes, which is [a limit](two-runs.md#the-two-limits) and could never pass. The same runs now bound the wait. The first three also demand that the seal lists its cause, and that later liars are refused | a model that had not written the change. It found that the marks had also bounded how late each random close was, and put that back as `TestLiarsHoldUpThoseClosesNoLongerThanTheyDid` |
| `faults/all-relays-dead` | The same, without the order to leave out a keeper | With six keepers no town needs it. Its `recover` finds a town that counts by itself, so only `long-line-failover` still rehearses that. `TestRecovery` follows its guide on real processes | a model that had not written the change |
| The simulation's `tellWitnesses` | The same notes, in the keepers' present version | Keepers refused the old version, so two cases tested nothing | a model that had not written the change |
| `TestAnyTwoMajoritiesOfHoldersShareOne`, the clerk's two tests of extensions, and the related links of `transport` | The same, of recorders | Their federations now have six keepers, and four of those must record. The clerk's two had become weaker, and are replaced again below. So had the manifest's case "3 of its keepers", which is back as it was | a model that had not written the change |
| The `replica` model, and five of its planted bugs: "a reading needs no office in full", "a reading leaves an office out", "a start skips a dark keeper", "a list excuses a keeper that may be back" and "an order excuses a missing replica too" | The model also plays six keepers, and a start reads by the rule. The rows quote the new lines, and take out the same defences | The formulas count the offices that are spare | a model that had not written the change |
| The clerk's `TestAnExtensionThatHoldersRefuseIsReported` and `TestHoldersAndThoseAboveAreToldOfTheOfficesThatTookAnExtension` | `TestAnExtensionThatThreeOfSixRecordersRefuseIsReported`, and the second with a majority told | Three who refuse must be reported, where it took four. None of them may be above the town, whose refusal is reported anyway | a model that had not written the change |
| `TestTownsOwnOperatorNeverRunsTwoOfItsRecorders`, which no release had | The same test, which gives a town of two operators its further keepers by hand | `freeze` no longer gives them | a model that had not written the change |
| The four tests marked *returned-witness-is-not-counted* and *returned-witness-office-is-not-counted* | The three tests of `replica/in_turn_test.go`. After the same faults the office must stall, say why, and go on once the failed keeper is rebuilt | Both are [limits](spare-keepers.md#the-arguments-for-limits) | a model that had not written the change |
| The simulation's `certifyWithStolenKey`, in `TestLeaderThatSealsWithoutABatchThatHasReceiptsIsCaught` | The same, with the keepers' reports forged too | Followers now check those, so a stolen follower's key alone proves no false entry. The test's demands are the same | a model that had not written the change |
| The forger's light certificates in `replica` | The same, with the reports that it has, and one more with waivers | [Light certificates now carry reports](liar-beside-an-old-disk.md). Without them its lies would test nothing | a model that had not written the change |
| `simulation.TestALeaderCannotHideAVoterWhomNobodyElseHasSeen`, which was marked | `TestALeadersDoorCannotKeepOutThoseWhoGoOnTrying`, and the marked `TestALeaderCannotHideAVoterWhoComesJustBeforeTheClose` | No honest server gets a byte from those voters, so [no rule can list them](guestbook.md#what-no-rule-can-mend). The first tests what does hold, and the second is the part of the bug that could be mended | a model that had not written the change |
| `simulation.TestALeaderCannotHideAVoterWhoComesJustBeforeTheClose`, which was marked | The same without its mark, once for each follower whose second the leader ignores | [A close takes in the books of a majority](guestbook.md) | [a model that had not written the change](guestbook.md#the-check) |
| The simulation's `hideVoters`, whose liar sent an empty close | The same, with the seconds left in. `TestACloseCountsOnlyWithTheSecondsOfAMajority` has the close without them | A close without seconds now changes nothing, so there would be no seal to look at | [a model that had not written the change](guestbook.md#the-check) |
| `guestbook.TestALeaderIsUnseatedOnlyByAMajorityAndForAJoinThatItOwes` and `TestASlowLogCausesNoWork` | `TestAFollowerSecondsOnlyItsLeadersMotionAndNotEarly` and `TestASlowLogCausesNoMessages` | Complaints are gone. A book now takes an added door's joins while the log is slow, since it no longer checks them as they come | [a model that had not written the change](guestbook.md#the-check) |
| `TestALoneVoterIsAnsweredAtOnceAndAHeldOneAgainAtTheFloor`; `TestWhatAVoterCosts`; `TestTheBookOfABusyDoorStaysSmall`; the planted bug `a leader that logs no waiters` | One entry for a lone voter, in place of two; lower limits; records of 149 bytes; the lines as they now read | A join is no entry | [a model that had not written the change](guestbook.md#the-check) |
| `replica.TestKeeperOnAThinLineHoldsUpNoEntry`; the case of two keepers in `TestKeeperThatHasLaggedCountsWhenAnotherFails` | `TestOneOfTwoKeepersThatOnlyLagsIsWaitedForUntilAnOrder`, with the same rate after the order; the same case, which no longer waits for its large entry first | Both demanded that an entry count at one keeper while the other only lags, which [can lose ballots](last-keeper.md) | a model that had not written the change |
| The four marked tests of *office-and-keeper-lost-together* | `TestPowerCutLooksLikeARestoreOfAnOfficeWithItsLastKeeper`, `TestEntryOutlivesTheRestoreOfTheOfficeOrOfItsLastKeeper` | [No rule can pass them](last-keeper.md#why-the-rest-has-no-fix), so what is left is a limit | a model that had not written the change |
| `simulation.TestSlowVotersCannotPutOffTheHardStop` | The same with twelve seeds. Each must seal by the hard stop and mark it. A voter is refused as before, or saved with a whole floor, and some seed must save nobody | It rested on its seed. On unchanged code it failed with 9 of 16 seeds, in which a slow voter lodged in time, and [fewer messages](fewer-events.md) made its own seed one of those | a model that had not written the change, which added that no ballot may be saved that came after the hard stop |
| `TestWhatAVoterCosts`, for the two villages | Limits of 92 and 244 messages, in place of 84 and 236 | A speed change that [slowed a failover](fewer-events.md#the-check) was taken out. The first was 95 before it | a model that had not written the change. The limits are looser, and within 2% of what is counted |
| `TestWhatAVoterCosts`; the planted bug `a join for a follower that is away`; the lie in both `TestLeaderCannotCloseEarly…` | Limits that allow one more sync and message for each group of joins; a leader that leaves out one follower; the same lie with seconds, so that it could count | [Every replica syncs each join](guestbook.md#the-check), and the leader picks no follower. A close without seconds changes nothing, however early | a model that had not written the change. The limits are looser, and within 6% of what is counted. That on entries also rose, from 0.2 to 0.22, in the town with six keepers |
| `shutting.TestAnInterruptionCanOnlyAddTime` | The same, and no interruption may shorten a wait. A `down` that a leader sees begin behind shut doors need not move the time of shutting. `TestAStallBehindShutDoorsIsMadeUpOnlyToThoseWhoWereServed` demands the way back for a voter who was being served | [The rule has changed](sooner-total.md#a-stall-behind-shut-doors). Half of its random cases still have the old demand | a model that had not written the change |
| The rehearsal's checker, for which only a failed dial showed that voters were kept out | Awaiting a turn shows that too, within the same spans. `TestAwaitingATurnExcusesOnlyWhatItCanCause` has the limits | A voter in the [waiting room](waiting-room.md) makes no dial. It had also excused leaving her behind once she stood in line, and a `cut-short` for the wait of any latecomer. [The check](waiting-room.md#the-check) took both back | a model that had not written the change, and then narrowed it |
| The steps of `.ci/run` in 0.10.0 | Its lanes | CI was too slow. Every step still runs, with the same seeds, strides and packages, and every scenario with the same limits. Only the time after which `go test` gives up has grown, from 10 or 30 minutes to 60, since some lanes run at idle priority | a model that had not written the change |
| The forger's waivers in `replica` | The same, for a head and with offices. It also tries each with more offices than were signed, and puts one into its mandates | [A waiver now names its keepers](liar-beside-an-old-disk.md#a-waiver-names-its-keepers) | [a model that had not written the change](liar-beside-an-old-disk.md#the-check-of-waivers-and-older-votes) |
| The simulation's checker of lodgements, which learnt of a reinstatement when its clerk next asked | It learns of one that a clerk has sent as soon as some replica shows it. Seeds, timing and all other checks are the same | It failed seed 102 of `TestStormAtTheDesk`, and was wrong. A cancellation had withdrawn a held ballot, and the voter lodged anew 0.12 s after the clerk sent the reinstatement, which the office had carried out. The clerk asks every 0.2 s, so the checker took that for a second ballot | a model that had not written the change. Another [traced that seed, and planted two faults](#seed-102-at-the-desk) |
| The marked `TestLiarForksNothingBetweenTwoKeepers` and `TestLiarForksNothingUnderAnOrder` | `TestOfficeGoesOnAfterALiarHasSplitTwoKeepers`, `TestLiarCannotPretendToHaveAnOrder`, and the marked `TestLiarForksNothingUnderAnOrderForAnotherKeeper` | Both played [limits](liar-beside-an-old-disk.md#a-check-by-a-model-that-had-not-written-the-change), and could never pass. The new mark has the part that can be mended | a model that had not written the change. No test plays the two limits now, and [the guarantees](../docs/guarantees.md#what-one-liar-can-still-do) state both |
| `TestRestoreToAnyStepOfAShrinkingList`, which no release had | The same test, which empties keepers only if the office has gone on without them | Its [first form](spare-keepers.md#the-rule) could empty the only copies of an entry, which no promise covers | a model that had not written the change, by reading. The condition keeps 33 of 150 seeds from emptying any keeper. Neither form notices if a reading counts an emptied keeper |
| The marked `TestARoomServesAsManyAsTheGateWhereProcessorsAreTheLimit` | The same name, rates and limit, without a mark. Its old workload is the marked `TestARoomThatOpensNeedlesslyServesAsManyAsTheGate` | Its model said that the links were full, which [no leader that lacked processors said](waiting-room.md#only-full-links-open-the-room). The new one has a door that holds voters back, and links with room | a model that had not written the change. [The old workload had failed before](waiting-room.md#the-second-check) |
| `TestAnOfficeThatWasFullForAMomentSoonServesAllItsVoters`; `TestAFloodInPulsesKeepsNoWaitingRoomShut` | The same tests, in which nobody may wait if the links have room | They demanded that such an office open its room. The first has a new case, with links that are full for 5 s. That takes 19.8 s with the old rule and the new, and may take 20 s, where the old case had 19 s | a model that had not written the change |
| `TestAFailoverForgetsNobodyWhoLeftWhileHeld`, `…WhoLeftTheLine`, `…WhoHadJustJoined`, and `TestAFailoverListsThoseWhoJoinedInItsLastSecondAndNeverReturn` | The same runs with the same counts, in which eight seals must now have a mark, and four none. Each is played again with one later voter, and must then have none | Twelve vanish, the office is killed, and nobody is ever heard again. So it is if the voters' network [fails with the office](faint-signs.md#a-mark-under-every-plan), and a clean seal then hides a loss | A model that had not written the change. The first replacement allowed either seal, so [it made each demand exact](faint-signs.md#the-second-check) |
| The line's scripts *the lane waits for one dropout* in `close.txt`, and *those who hang up wait for no other join* in `waiters.txt` | The same commands and times, and the seal now has a mark | Each has a [faint sign](faint-signs.md#a-mark-under-every-plan), and 8 s after last call | A model that had not written the change. It added three scripts that demand a clean seal again |
| The line's script *the first who is back has the office wait* in `returns.txt` | The same commands, which now close at 69 s in place of 55 s. A copy in which voter 5 comes 3 s sooner still demands 55 s | The voter who is back now [bears out the lull](faint-signs.md#new-seeds-that-had-passed-before) that voter 5 has just ended, as the one does whose word serves 23 in village 21000532 | A model that had not written the change |
| `TestWhatAVoterCosts`, with at most 92, 5.1 and 12.8 messages, and 3.3 and 3.9 syncs | The same runs, with 94, 7.1 and 14.7 messages, and 3.4 and 4 syncs | It is a budget, and [a ticket now waits for a majority](tickets.md#what-it-costs) | Nobody yet |
| `guestbook.TestABookWithoutALeaderKeepsTheJoinOfAVoterWhomItsLogDoesNotEntitle`, `TestASlowLogCausesNoMessages` | `TestABookKeepsTheJoinOfAVoterWhomItsLogHasYetToEntitle`, which adds a follower that lags, and lets 4 s pass before it wants an unentitled join gone. The second leaves out the one note with which a door now sends each join | The first demanded that a follower drop the join at once, which [lost voters](bugs/cut-off-door-hid-its-voters.md) | Nobody yet |
| Village 2005084 of `TestAVillageWaitsForAFewBehindAFailedProxy`, which was marked | The same run, marked as it was in 0.11.0 | It passed by chance once doors sent other messages, and lost its mark. With the new pauses of voters it fails again, in the same way as in 0.11.0 | Nobody yet |

## Seed 102 at the desk

A model that had not written the change to the checker of lodgements logged what each replica applied for that voter. All three agreed, within a millisecond.

| Time | What the replicas applied |
| --- | --- |
| 3.55 s | Her first ballot is held |
| 23.66 s | A cancellation as `died` withdraws it |
| 23.86 s | The reinstatement |
| 23.95 s | Her second ballot is held. She hears so at 23.97 s, before the clerk has heard of the reinstatement |
| 24.59 s | A change to paper withdraws the second too |

So the two ballots were never held together, neither was mixed, and she counts once, on paper. The old checker was wrong.

| Planted fault | Storms | The new checker | The old one |
| --- | --- | --- | --- |
| An order for one question silently drops her held ballot in the other, so that the office takes a second | 80 | Nine fail, eight of them for two lodgements | The same eight for that, and seed 102 |
| A cancellation as `died` leaves the held ballot in the pool | 20 | Three fail: one for a resident who counts twice, and two for their seals | The same, and seed 102 |

Neither checker compares the held ballots of a letter once it knows of a reinstatement. A second one there is caught only when it is saved or sealed, as in the last row.

## Tests that were replaced after 0.11.0

| Test | Why it was wrong | What replaces it | Checked |
| --- | --- | --- | --- |
| `replica.TestOfficeGoesOnWithoutOneOfTwoKeepers`, `TestWholeOfficeNeedsOneOfTwoKeeperOfficesAndAMajorityBoth`, and a case of `keeping.TestNextList` | They demanded [one copy without an order](two-copies-at-every-size.md) | `…OnlyByOrder` and `TestOrderForOneOfTwoKeeperOfficesNeedsTheWholeOffice`, which demand the stall, and service after an order. The table has the case with two keepers and with three | Yes, by reading: as strict for the new rule |
| `replica.TestStartHearsFourOfSixKeepers`, `TestOfficeStartsFromAnyDisksWithoutTwoKeepers`, `TestOfficeRestartsWithoutTwoKeepersAndTheReplicasThatItHasLeftOut`, `TestFederationComesBackFromABlackoutWithoutTwoKeepers`, `TestOfficeAndAKeeperLoseTheirDisksTogether`, the case of six in `TestPowerCutLooksLikeARestoreOfAnOfficeWithItsLastKeeper`, and three cases of `keeping.TestWhichKeepersAreEnough` | They demanded a start without two of six keepers | The same runs without one keeper. `TestStartHearsFiveOfSixKeepers` and `TestStartSkipsNotAllKeepersThatAnOrderHasLeftWithAnEntry` demand the wait for two | Yes. `TestOfficeAndAKeeperLoseTheirDisksTogether` had been given 5 s more in its restored cases, which is taken back |
| `replica.TestKeepersThatDieOneAfterAnotherStopNothingUntilTwoAreLeft`, `TestHalfOfFourKeepersThatAreLeftOfSixNeedsTheParentOrAnOrder`, `TestOfficeGoesOnWithHalfOfFourKeepersAsAFollowerRestarts` | They demanded service with two of six keepers, or with the lesser half of four | `…UntilThreeAreLeft`, `…NeedsOrders` and `TestOfficeWaitsWithHalfOfFourKeepersThatLacksTheParent` | Yes, by reading: as strict for the new rule |
| Four cases of `replica.TestLyingLeaderForksNothing`, `TestLyingFollowerCannotFeignAFork`, and three tests in `keeping/log_test.go` | They demanded that an entry or a mandate count without weighty reports | The same lies, after an entry that the parent and one more keeper have held. The reports now hide seven planted bugs from whole offices, so unit tests of `keeping` catch those. The one for a waived keeper that is back went with its rule | Yes, by reading: as strict for the new rule |
| `replica.TestWaiverLapsesOnceItsKeepersAreBack`, `TestOneOrderGoesOnWithoutThreeKeepersThatDieTogether` | They relied on a waiver for keepers that no order names | `TestWaiverHoldsForNoLaterEntry`, and `…IfTheParentIsLeft` | Yes, by reading: as strict for the new rule |
| `replica.TestOfficeWithOneKeeperRestartsWhileAReplicaHasNoUplink` | It demanded that a restarted replica be ready although it reaches no keeper, which is [the bug](bugs/liar-hid-entries-from-a-restored-replica.md) | The same service within the same time. That replica must apply every entry, say why it waits, and be ready once its line is back | Yes: **weaker**. That readiness protected receipts. The test [is now as in 0.11.0 again](bugs/follower-without-uplink-cost-the-spare.md). A third model found its text the same as that release's |
| `keeping.TestProofWithoutReportsIsBelievedOnlyWhereAnEarlierReleaseStoredIt` | It signed its old proofs with this release's votes, [as a liar would](bugs/liar-wrote-a-mandate-of-an-earlier-release.md) | The same cases with votes of 0.11.0, and each refused with one later vote | Yes, by reading: as strict for the new rule |
| About 20 tests of `replica`, four of `simulation`, and the scenario *long-line-failover* | Their set-up went down to one keeper by silence, had one order excuse several keepers, or gave a plain order after a known loss | The same demands, with the orders that the set-up now takes. `TestLostWaiverStallsNoOrder` drops waivers for one heartbeat, since a longer loss makes the leader hand over | Yes: justified. `leaveOutAll` checks the error of the last order only. Waivers are now dropped for the whole order |
| The three tests of a liar under manifest 5, and `TestPeerThatInventsATermAtTheUpgradeEndsNoElections` | They demanded reports that [the logs of 0.11.0 lack](bugs/old-waivers-were-called-lies.md) | `keeping.TestProofWithoutReportsIsBelievedOnlyWhereAnEarlierReleaseStoredIt`. That promise is withdrawn for manifest 5, and was never released | Yes, by reading: as strict for the new rule |
| `clock.TestDecide`, the case "a start at which all keepers are fast" | With three keepers it demanded that an office go by its own clocks against all of them, which is [how slow clocks let latecomers vote](bugs/slow-clocks-at-a-start.md) | The same demand with two keepers, with three of six, and with all six after a pause or while the office runs | Another model found the replacement justified. It noted that the promise "keepers never take the time forward" is now weaker, and found [two faults](bugs/slow-clocks-at-a-start.md) that this test cannot see |
| `TestATownThatLiesAboutItsCloseLetsNoCountOut` | Its liars' report had no signature, and would now be ignored | They sign it | Another model found it as strict |
| `web.TestARecordHasAllThatIsToBeCertified` | It demanded a zero under "Could not count", which [reads as a bound](bugs/outage-shows-only-at-its-town.md) | The same row with a dash | Yes, by reading: as strict. The dash is demanded as exactly as the zero was |
| `monitor.TestItNamesATownThatHasFallenSilentBeforeTheDeadline` | It expected 50 more voters in a town where all 100 had voted | The same cases in a town of 10,000, and one in which few are left | Yes: stricter. The old form fails only in the case that wanted voters of a town which had none left |
| `record.TestACertificateOfAnEarlierReleaseStandsUntilTheNext`, two tests of `vault`, the ends of CSV rows in the results' tests, and the second verifier's fixtures | They knew no certificate of version 4, no new columns and no named towns. Those of `vault` returned 35 paper voters of a town that had none | The same demands on the new forms, and with those 35 on the roll | Yes, by reading: as strict. The second verifier still runs its fixtures of manifest 6 too |
| `voter.TestABrowserBacksOffOnceEveryReplicaHasFailed` | It demanded three dials in every round of a long search, which is [the bug](bugs/waiting-voters-never-got-quieter.md) | The same demand for the first 5 s. Then 24 single dials, each followed by at least a third and at most all of a round's pause | Yes: rightly replaced, but **looser**. It excused two dials from the least pause, and let each take that of a whole round. It now excuses only the one that ends the last round, and allows two thirds |
| `voter.TestAThriftyVoterSendsUnderHalfOfThePackets` | It compared with a voter near the close, who now sends 133 packets in place of 146. Its own voter sends 71, as before | `TestAVoterSendsFewerPacketsWhileHerOfficeCannotClose` has the old limit as a number, 73, and limits the other voter to 146 | Yes: justified. The old form fails with 71 packets against 136, only because the other voter got quieter. It had no limit for either by itself |
| `simulation.TestAFollowerSyncsAReceiptBeforeItCompletesIt` | Its fault struck the first lodgements, before any run. The run that it demanded came only after the fault, because all voters were back within 2 s | Two cases: the same fault without the demand for a run, and the fault at a run's receipt, with that demand | Yes: stricter. The old form fails only for want of a run, and the new one strikes both kinds of receipt |
| `simulation.TestSlowVotersCannotPutOffTheHardStop` | It demanded that with some seed the slow voters sleep through the 4 s in which the office is back | The same twelve cases, and four in which the office is back 2 s before the hard stop, so that they are too late | Yes: as strict. The old form fails only because no seed reaches the late case. Every demand on the office is kept, for four more seeds |
| The marked `simulation.TestStragglersAtABusyOfficeAddNoSecondWayBack` | Whether its one outage showed the bug turned on the voters' random pauses | The same outage, and three that end later | Yes: stricter |
| `simulation.TestAStallBehindShutDoorsIsMadeUpOnlyToThoseWhoWereServed` | A leader dates a stall by its last turn, and the test needed one by chance in the 50 ms after the closing time. It failed with seven seeds of eight | The same test, seed and limits, with that turn made. It passes with all eight | Yes: justified. Without that turn the office closes up to 20 s later and loses nobody, since it cannot know that the stall began behind shut doors |
| `TestTheListOfQuestionsTellsOfAHeldBallot` | After a close below the floor it demanded the words "a ballot that is held", which is [the bug](bugs/dropped-ballot-was-listed-as-held.md) | Those words before the close. After it, that the ballot is not counted, and the advice on paper | Yes, by reading: stricter. It now runs only with the long tests, as in CI |
| `TestTheAuditOfPaperExcusesOnlyTheWithdrawnTown` | In its forged case the withdrawn village's return did not say that it was withdrawn, and no certificate is made beside such a return any more | That return says so. The demand is the same | Yes: as strict. The old form cannot make its forged case any more |

### The check of the tests that the keepers' new rule replaced

A model that had not written the rule compared these with their old forms. A third mended them. A fourth found the 15 s and the lost waivers of the first and the third as in 0.11.0, and did not check the other changes.

| Test | What the check found | Now |
| --- | --- | --- |
| `TestChainThatAnOrderAbandonedReplacesNoLaterEntry` | Looser. It waited a minute between its rounds, in place of 15 s | 15 s again. The minute had hidden [a bug](bugs/leave-out-confirmed-what-was-not-so.md) |
| `TestOrderForOneOfTwoKeeperOfficesNeedsTheWholeOffice` | Looser. It had dropped the stall after a leader's death | `…ServesNoMajorityWithoutItsLeader` demands that stall, and service once the replica is back and the order is given again |
| `TestLostWaiverStallsNoOrder` | Looser. It dropped waivers for one heartbeat, in place of 20 s | 20 s again. The heartbeat had hidden [a bug](bugs/lost-waivers-unseated-the-leader.md) |
| The orders in the tests of `replica` | Looser. All accepted a loss, so no storm saw a refusal or a mark | They are plain. One that is refused is given again with the loss accepted, and must then leave a mark. Two still accept one from the first: `TestMistakenOrderLosesNothing…`, for which that is the harder case, and `TestOrderForOneOfFourKeepersExcusesNoOther`, whose office learns of its loss after the order. `TestStormWithOrdersAfterAKnownLoss` is new |
| `TestRecovery` | As strict, by reading. Only its set-up changed, from one order at each office to one for each lost keeper | Unchanged |
| `TestARebuiltOfficeLeavesOutALostKeeper` | Stricter, by reading. It demands the refusal of the guide's plain order, and then the same service. It no longer shows that command succeed, and does not look for the mark. `TestAnOfficeAboveTheTownsTakesAnOrderToLeaveOutAKeeper` has a plain order, and `TestSealsNameATownThatHasAcceptedALoss` the mark | Unchanged |
| The scenario *long-line-failover* | As strict, by reading. It has three orders in place of one, at the same time, with the same seed, load, faults and limit | Unchanged |
| The simulation's check that no sound replica stops | Wrong. It [blamed a replica that a server opens anew](bugs/simulation-blamed-an-outdated-replica.md) | It allows that one error, on a machine with a twin or a moved clock |

### Two tests of the voter's pace that were eased, and are strict again

A model that had not written the pace found both. It also read three of the replaced tests above. It found `TestAStallBehindShutDoorsIsMadeUpOnlyToThoseWhoWereServed` justified, `TestStragglersAtABusyOfficeAddNoSecondWayBack` stricter, and `TestTheAuditOfPaperExcusesOnlyTheWithdrawnTown` as strict.

| Test | How it was eased | Now |
| --- | --- | --- |
| `TestNobodySleepsThroughTheHardStopOfAnOfficeThatHasRoom` | The office came back at least 8.5 s before its hard stop, in place of 5 s | It makes both demands, with the same seed. The easing had hidden [a bug](bugs/last-dials-were-too-far-apart.md) |
| `TestTheLongerAVoterWaitsTheLessSheSends` | It allowed 13 dials and 55 packets, in place of 11 and 50 | 11 and 50 again, which the code meets |

### Tests that were replaced during the work on the collapse

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `TestOrdinaryEvenings` | It only logged, and needed a flag | A clean seal on time, with the default times and either patience. It has the same dropouts, and as many lost goodbyes. CI plays 500 seeds | Yes: stricter |
| `gate.TestASleepingGateDropsDialsBehindAQueueAndOpensWhenItHasGone` | It demanded that a gate with no dials at all drop 31 in 32, which was [the bug](bugs/doors-let-in-more-as-more-wait.md) of a village | `TestAGateDropsDialsBehindAQueueAndOpensWhenItHasGone` has a crowd on real sockets, and demands the same waking, at least 31 in 32, and an open gate afterwards. `TestEachFurtherQueueHalvesTheDialsThatPass` has the halving | Yes: as strict, with the tests of the valve |
| `gate.TestDialsThatAreDroppedForAQueueAreReported` | It dialled only once the gate was dropping, which now takes dials | The same two reports, with that crowd | Yes: as strict |
| The mark of `TestLostGoodbyesDoNotHoldAnOfficeUntilItsHardStop` | It named a close that was 30 s late and marked | The test is unchanged, and still fails. Its mark names a clean close that is 18 s late | Yes: justified |
| `TestStormAtTheDesk` | It demands a late card in 13 storms, of which only a fifth have one, so it [failed by chance](packets-of-a-voter.md#joins) | The same demand, over all of the seeds from 1 to 40 in place of every third. That is three times the storms, and easier for that one demand | Yes: more storms, and only the demand for a late card is easier |
| Every rehearsal that kills a whole office for good, such as `checks/declare` | It [waited for proofs from an office with no running replica](bugs/rehearsal-asked-a-dead-town-for-proofs.md), if that office had sealed first | The same proofs and audit, after that office has been started again. No scenario changed | Yes: as strict |
| The rehearsal's verdict that a run is void | It [took a page's wait for a silent office for the generator's lag](bugs/rehearsal-took-an-outage-for-its-own-lag.md) | The same lag and share, without that wait. Each scenario's floor still holds the voters who were not served | Yes, by reading: stricter on the system, since a void run excuses it. A stalled generator could hide inside that wait, and the run would then fail in place of being void |
| The oracle of the random closes | It read the notices from the first replica only. In seed 399 that one has restarted without an uplink, and now rightly waits for its keepers | The same notices, from the first replica that is ready. It fails if none is | Yes, by reading: as strict. It still reads one replica, and passes over no error but that of not being ready |
| `TestAFloodStopsTheCallingForAThirdOfTheTimeAtMost` | It demanded that a leader pause altogether for strained doors, and for a third of the time at most. A leader now calls a few in place of nobody | `TestAFloodSlowsTheCallingAndNeverStopsIt` has the same ticks. It allows no pause at all, and at most a batch a second while doors are strained | Yes: justified, but it bounds an internal average |
| `TestNewcomersToAnOfficeWithoutALeaderSeeItsLastSheet`, which was new | It had the billboard show a sheet for its whole life, which [held newcomers at an idle town](calling.md) | The reverse, as `TestASheetThatNobodyRenewsSoonHoldsNoNewcomer` | Yes: rightly reversed |
| `TestRandomCloseWithDefaultTimes` | The default patience changed | Both patiences. CI still gives it 16 seeds. Of 500, eight close 9 to 41 s late, all with forty liars | Yes: stricter |
| `TestACrowdIsKeptOutUntil…`, which is new | Its first form held a door's start to a rule that [kept voters out of an idle town](full-links.md) | That some dials are dropped, where it was nine in ten. A unit test has the exact rate | Yes: **loosened** |
| `TestLostGoodbyesHoldUpNoVillage` | Its mark was taken out for a fix that [lost voters](bugs/ring-ended-a-true-doubt.md) | It has the mark of 0.11.0 again | Yes: its text is that of 0.11.0 |
| The planted bugs *a vote before catching up* and *ready before its log is applied* | A second rule now catches what each took out | Each takes out both rules. No test shows the loss of `readyGoal` alone | Yes: **looser** for `readyGoal`. `TestOneOldDiskEndsTheWaitBesideAnEmptyKeeper` does catch that loss, which is now a planted bug of its own. The first bug shows only the loss of all its guards together |

### Tests that were replaced during the work on wrong results

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `rollup.TestADeclarationOfAnEarlierReleaseGivesItsOwnSeal` | It demanded a total without the withdrawal although the new release had filled the other slots, which was [the bug](bugs/withdrawn-towns-paper-passed-its-region.md#in-a-vote-that-0110-began) | As `TestOnlyALogThatAnEarlierReleaseHasFilledGivesThatReleasesSeal`, the old seal from a log that is all old, and the withdrawal otherwise | Yes: justified, and nothing is looser |
| `rollup`'s fuzz test of fillings | An entry of 0.11.0 lacks the last byte | An entry that opens is the new or the old encoding of its filling | Yes: justified, and nothing is looser |
| `setup.TestACorrectionSaysWhatBecameOfEachQuestion`, and the corrections in `TestARecordRefusesAManifestThatPassesOverItsLastVote`, `TestACorrectionGivesTheDeadNoLetter` and `TestASmallFederationNeedsNoTree` | They took a reworded question for repeated | A refusal, and the stated fate once the plan has it | Yes: justified, and nothing is looser |
| `letters.TestALetterIsWhollyInItsLanguage` | It expected `paper_closes` on the letter | The same words, of `paper_deadline` | Yes: justified, and nothing is looser |
| `TestNoReasonForSomethingElseTakesATownsLateOrdersForNone` | It took a word of the reason for consent | No reason is enough, and the option is | Yes: justified, and nothing is looser |
| `TestManifestFormatIsStable`, and the second verifier's test of versions | Manifest 7 has two more fields | The new fingerprint, and that version 6 and version 7 no longer pass for each other | Yes: justified, and nothing is looser |
| The tests of the default patience, and `campobasso.json` | They had 3.5 s, and [the default is 10 s](bugs/short-patience-lodged-too-many.md) | The same, with 10 s | Yes: sound |

### Tests that were changed when holders began to audit

| Test | Why it had to change | What it demands now | Checked by another |
| --- | --- | --- | --- |
| The simulator's `checkShare`, and the `forger` of `liar_closing_test.go` | A forged closing without a true log gets no share any more, so the tests of second and early sums would have passed with those rules broken | A holder that so much as begins to audit a second or an early closing fails them | Yes, by reading: stricter. Every share still counts, and an audit does too |
| `TestHoldersOpenNoFalseClosing` | It was marked | The same, unmarked. It counts only real shares, as before | Yes, by reading: the same demand |
| `recovery.TestNoSecondSumIsDecrypted`, `TestOfficialsInTwoPlacesDecryptNoSecondSum` and `TestASealIsAwaitedOnASlowLine` | Their closings had no log behind them | The same, of closings with true runs | Yes, by reading: as strict. Their helper fails if the audit does, so no refusal can pass for that of a second sum |
| `record.TestBothPathsAddUpToOneTotalAndShareTheirTokens` | Under manifest 7 [a lodged ballot may share a token](bugs/accomplice-takes-the-token-first.md) | The same, under manifest 6 | Yes, by reading: the same under manifest 6 |
| `TestVerifyCallsNoBallotOnesOwnThatIsNot` | The same | All that it did, under manifest 6. Under manifest 7 the victim's own ballot must count | Yes, by reading: as strict |
| The cases of `audit/pool_test.go` with a shared token, in both recounts | The same | Those that drop a ballot, or count it twice, now have a cheat lodge the very same ballot. Another choice under one token must count, and a log that drops it fails | Yes: right for manifest 7, but **looser** for older votes, whose lodged ballots no audit was then shown to count once. `TestAnOlderVoteCountsOneBallotOfASharedToken` has three of the old cases under manifest 6, for the first recount only |

### Tests that were replaced during the last work on the close

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `TestATownThatStartsWithSlowClocksClosesOnceTheyAreSet` | It had a town serve by slow clocks, which [counts latecomers](bugs/slow-clocks-and-few-keepers.md), and wanted the seal 5 s after they were set | As `TestATownThatStartsWithSlowClocksAndFewKeepersCountsNoLatecomer`: the same voters saved, latecomers who come *before* the clocks are set refused, an alarm, and a clean seal one way back after, with one to three keepers | Yes, by reading: stricter on latecomers. The seal may come 30 s after the clocks are set in place of 5 s, which is the wait that the fix costs |
| The straggler's case in `line/testdata/deadline.txt` | It demanded that one straggler [void a deadline](bugs/one-straggler-voided-a-deadline.md) | That one does not, that three do, and that the seal lists them | Yes, by reading: rightly reversed, and it also demands the listing and a failover |
| `voter.TestALaterVisitIsDatedFromCast` | An added question's earlier date came from the kept choices | The same join, from a wallet that has the first visit's try. It now begins at the opening | Yes, by reading: the same join. The test now writes that try into the wallet itself, so it no longer shows that a first visit does |
| `TestLongOutages` | It only logged, and needed a flag | A mark wherever a voter is lost and a door had a sign. Its doors know of the proxy whose failure it plays. CI plays 200 seeds | Yes: stricter than before, but telling the doors of the proxy **hides a loss**. Without that line, seeds 24, 49 and 107 of 200 lose 5 to 8 punctual voters under a seal with no mark, although one voter had shown the outage. That is the first case of *outage-without-a-trace*, behind a proxy that the door does not know |
| The oracle with the default times | It excused no wait, although the guarantees allow one for twenty liars. It excused a mark for one refused liar | One way back after the last of twenty liars whom the seal lists as `cut-off`, and a mark only for three liars. CI plays 500 towns, and 200 with a short patience | Yes, by reading: stricter on marks, and **looser** on waits, by exactly the one that the guarantees allow. Every other excuse is still off with these times |
| `transport.TestAProxyIsNotRungInPlaceOfItsVoters` | It demanded that a shared address be not rung, which [hid a failed carrier](bugs/ring-ended-a-true-doubt.md#two-more-ways) | As `TestAProxyDoesNotAnswerInPlaceOfItsVoters`, the same numbers once the answers have come | Yes, by reading: the same numbers |
| `TestDialsThatGetStuckMarkTheSeal`, which is new | It wanted each seal 3 s after the closing time. A stuck dial now voids a ring, so in one of its four cases the office rightly waits | The same marks, by the hard stop in that case, and after 3 s as before in the other three | Yes, by reading: three cases are as strict again. The fourth allows the wait that a voided ring costs |
| The mark of `TestLostGoodbyesDoNotHoldAnOfficeUntilItsHardStop` | Answers [now count as they come](ringing-back.md#one-invariant-in-place-of-the-guards), and not a second later | The test is unchanged, and still fails. Its mark expects a close that is 17 s late, and not 18 s | Yes: the demand is unchanged, and the close is a second less late |
| The three tests of the ring in `transport` | A ring now counts silent devices, and not all that were rung | The same numbers in that form | Yes, by reading: the same numbers |
| `TestAnOutageInDoubtIsMadeUpUnderTheDefaultPlan` | It had lost its case of ten minutes | That case too | Yes: it has that case again |

## A promise that the firm deadline has narrowed

"A voter who is back before the closing time is served" and "using a second device costs no vote" now have [one exception](../docs/guarantees.md#unseen-outages). It needs a plan that names `deadline`, a first try that reached no server, an outage that the office has not seen, and a second device after the deadline. That device sends the same bytes as a latecomer's, so [no rule can serve one and refuse the other](bugs/vote-after-the-deadline-counted.md#punctual-voters-were-refused). A plan that names `closes` keeps both promises whole.

### Tests that changed with the waivers

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `setup`'s two tests of the waiting room, and `TestNoLetterNamesAnotherPageThanTheManifest` | They had a voting page without a second one, which is [now refused](bugs/only-a-note-kept-secrets-apart.md) | The same, with a second page | Yes, by reading: stricter, since the last also demands the refusal |
| `TestManifestFormatIsStable`, `TestFaultyEntriesAreRefused` | Manifest 7 has waivers and operators, and an entry has version 4 | The new fingerprint, and a refusal of version 5 | Yes, by reading: as strict |
| `TestNoMovePutsATownWithItsHoldersOperator` | It was marked | That only a named operator who runs no counterpart passes | Yes, by reading: stricter. The old case is its first |
| Tests that give a whole row of the results' CSV | It has the column `losses` | The same, with that column | Yes, by reading: as strict |
| `audit.TestTheAuditOfPaperAndTheResultsFollowAPlainModel` | It had no groups or extensions, and read one form | Its 37 stories as before, 37 more, and every form | Yes: stricter, and the old stories are drawn as before. It had stopped reading the district alone, which it now does again |

### Tests that changed when a town could seal after an accepted loss

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `TestTownThatHasLostARecordedBatchGivesNoMoreReceipts` | It demanded that such a town stop for good, which was [the bug](bugs/accepted-loss-stopped-the-seal.md) | The same under manifest 6, where that still holds. Under 7 the town must seal, and keep each later receipt | Yes, by reading: as strict under manifest 6 |
| `TestATownSealsAlthoughFewHaveLodgedBehindABatchThatItMustCutAgain` | It was marked | It is the first case of `TestATownThatHasLostEntriesSealsAllThatItCanMix`, which also audits the seal and checks the receipts | Yes, by reading: stricter, with the same numbers |
| The mark of `TestATownSealsAlthoughItsRecordersHaveABatchThatItHasLost` | It named an accepted loss, and the test gives no order | The test is unchanged, and still fails. Its mark is *unnoticed-loss-stops-the-seal* | Yes: only the name changed |
| The planted bug *a close that lists only whom its leader names* | Its line has moved to `pool.go` | The same | Yes, by reading: the same fault |

### Tests that changed with what the pages say

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `page.TestBrowser`, "a second device" | It demanded that a reload loses the check code, and that the alarm comes unasked | That Finish loses it and a reload does not, and that the alarm comes on the voter's word | Yes, by reading: it follows the page, which keeps a check code until Finish. It still demands that no choice is shown, and the same alarm |
| `page.TestBrowser`, "a withdrawn vote" | The voter who was about to cast could now learn of the withdrawal first | The same, once her first replica has been seconded | Yes, by reading: it only waits longer before the withdrawal |
| `keepsNothing` in the same tests | It allowed a tab no note at all | It allows a check code only while that is on the screen | Yes: **looser** than the page needs. It also allowed the code in the browser's lasting storage, and now allows it only in the tab's |
| `clerkpage.TestAClerksDayInABrowser` | It waited for a new page after each scan, and followed "Do not sign" as a link | The same verdicts on a page that stays, and that the figures are kept | Yes, by reading: stricter |
| `clerkpage.TestAPaperBallotIsHandedOutOnce`, and each restart in those tests | They went on while the tab was still leaving the port | The same, once it has left | Yes, by reading: the same demand. It waits two minutes in place of one, as the other steps do |

### Tests that changed with a cancelled mover, and with held ballots

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `correction.TestAMoversPaperBallotFollowsHerIntoACorrection` | It demanded that the town which has her ballot leave her off its roll once her last town has cancelled her, which is [the bug](bugs/correction-shut-out-a-cancelled-mover.md) | That she stays on paper there, and that her row has the cancellation, which bars every further ballot. Its other demands are the same | Yes, by reading: the old demand was the bug, and the new one checks her fate, her row and her places |
| `TestLodgeAndVerify` | It demanded status 4 of a `vote` that had no time to ask, which is [the bug](bugs/commands-misjudged-a-held-ballot.md) | Status 3 there, with the wallet's state still printed, and status 4 once the office answers | Yes, by reading: stricter, since it has both cases |

### Tests that were made stricter

| Test | What it lacked | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `TestCalmRushes` | It only logged, and needed a flag | No mark, and a close on time | No need: nothing was taken out |
| The scenario *room-meets-a-failover* | It passed whether or not a room opened | That the room holds back a tenth of the voters. In one run it held 4,999 of 5,810 | No need |

Two doubts led to no change. *restore-unnoticed* still reaches its state with six keepers: in one run the restored town fetched entries 17 to 28 just as two keepers came back without them. And the margin of 0.4 s in `TestNoFaultOfTheBillboardCostsAVote` is simulated time, the same to the nanosecond in two runs. It belongs to the check that the room held somebody past the closing time, and the close itself has 7 s to spare.

### Two planted bugs that the holders' audit hid

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `simulation.TestPlantedBugsAreCaught`, "a token counted twice" and "a token counted in two batches" | Their patches no longer fitted, and a holder now refuses such a log before any seal shows it | The same words from the same tests, with the holders' audit switched off by the same patch | Yes, by reading: as strict. The holder is a second guard, which the patch must take out for the oracle to see the first |

### A test of the page that changed with the accomplice

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `page.TestBrowser`, "cheating devices" | It demanded that an accomplice's ballot displaces the voter's, which is [the bug](bugs/accomplice-takes-the-token-first.md) | The same as before under manifest 6. In a new vote, that her ballot counts with her choice, and that the total has it | Yes, by reading: stricter. The old demand runs under manifest 6 |

### A wait in the tests of the clerk's page

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `hall.leave` in the browser tests of `clerkpage` | Once, on a loaded machine, Chromium never answered one of its polls during a change of page, and the test hung for ten minutes. The cause is not known: 1,137 more changes of page did not repeat it | The same page within the same two minutes. A poll without an answer is made again after 15 s, so a page that never comes still fails | Yes, by reading: the same demand and limit. It is **looser** only in that a page which hangs for over 15 s and then comes now passes, and it works around a cause that nobody has found |

The tests that forge or read a replica's messages (`headerSize` in two packages, and `unrest_test.go`) look one byte further, since the header has gained its word of the cores. They demand the same. So does `TestThePackageAndTheCommandWaitForTheirTurn`, which now gives its billboard's transport to `transport.Web`. Another has read both changes, and found them as strict.

### A third planted bug that the holders' audit hid

| Test | Why it was wrong | What it demands now | Checked by another |
| --- | --- | --- | --- |
| `simulation.TestPlantedBugsAreCaught`, "an envelope that is opened in every batch" | With the bug the holders refuse the log, so the test failed for want of a seal before it could say that the lie works | The same words from the same test, with the holders' audit switched off by the same patch | Yes, by reading: as strict |
| The same test's "a card of one who has voted", "a card that is taken again", "a lodgement behind a card" and "a new letter for one who voted before the close" | With these bugs the holders refuse most logs, so only a rare storm reached the words. The first then used up its three minutes in one of three runs of CI | The same words from the same storms, seeds and time, with the audit switched off by the same patch. The first is now caught in about a second | Yes, by reading: as strict |

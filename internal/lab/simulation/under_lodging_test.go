package simulation_test

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
)

// This file plays tests again in votes that have lodging. A test's name, with those of
// the tests above it, says which kind of vote its fixtures set up.

// withFullPool reports whether a test's towns get fillPoolFirst.
func withFullPool(t testing.TB) bool { return strings.Contains(t.Name(), "TestRunsUnderLodging/") }

// testsOfRuns must hold with a full pool too.
var testsOfRuns = []func(*testing.T){
	TestABallotMovedToAnEarlierRunHasItsReceipt,
	TestABatchOutlivesOneBadDiskInEachOffice,
	TestACopiedPadKeyStopsNobody,
	TestADeadDeviceWithMoreQuestionsKeepsNoOtherOut,
	TestADeposedLeaderIssuesNoRun,
	TestADoorCannotKeepItsVotersOutOfTheLine,
	TestADoorCannotLockAVoterOutForGood,
	TestADoorCannotMakeAVoterForgetTheTokenThatCounts,
	TestADoorCannotSeeWhoMissesALeaf,
	TestADoorWithABadLinkKeepsNoVoter,
	TestAFalseWordOfAVoidCostsNoReceipt,
	TestAFastTimeSourceCostsNoVoteWhileAReplicaIsDown,
	TestAFollowerSyncsAReceiptBeforeItCompletesIt,
	TestALeaderCannotCallABallotThatCountsNotSaved,
	TestALeaderThatHasJustRestartedLosesNoJoin,
	TestALeapOfOneTimeSourceCostsNoVote,
	TestALinkThatKeepsBreakingStrandsNobody,
	TestALyingRelayCostsNobodyTheirVote,
	TestAPadKeyOffTheCurveJamsNoRun,
	TestAQuestionLeftOutKeepsItsEntitlement,
	TestARelayAndACheatStrandNobody,
	TestARelaysFailureCostsOneRerunOnTheSameConnection,
	TestASpoiltDepositVoidsOneRunThoughEveryoneJoinsAgain,
	TestAVoterOnASlowLineWhoBeginsJustBeforeLastCallIsServed,
	TestAVoterWhoChangesNetworkInTheFinalBatchIsServed,
	TestAWipedReplicaDoesNotVoteABatchAway,
	TestAbsentMemberCannotStrandTheRerun,
	TestAnIssuedRunHasItsReceiptsHoweverLateTheOfficeRecovers,
	TestCheatsWhoJamInTurnStrandNobody,
	TestDropoutWhoIsBackByLastCallIsServed,
	TestEachQuestionHasItsOwnClose,
	TestFollowersAwayAcrossTheCloseLoseNoBallot,
	TestGarbledFramesHarmOnlyTheirSender,
	TestLeaderAndRelayCannotSwapEnvelopesForJunk,
	TestLeaderCannotIssueTheTokenOfAVoterWhomItCalledMissing,
	TestLeaderCannotLeaveOutABallot,
	TestLeaderCannotLeaveOutBallotsByFalseEvidence,
	TestNoVoterJamsUnnamed,
	TestOneCheatCannotStrandTheFinalBatch,
	TestOneDoorThatAnswersClosedEndsNoBallot,
	TestOneVoterWhoKeepsReconnectingStrandsNobody,
	TestPacketsThatStopShowABlackoutInARunThatMostHaveAnswered,
	TestTheLastVoterCannotReplaceTheTokensOfARun,
	TestTicketsAreServedThroughFailoversAtLastCall,
	TestVotersWhomARelayBarsAreRerunAtAnother,
}

// filled has the names of those that have set up a town with a full pool.
var filled sync.Map

func TestRunsUnderLodging(t *testing.T) {
	t.Parallel()
	for _, test := range testsOfRuns {
		_, name, _ := strings.Cut(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name(), ".Test")
		t.Run(name, func(t *testing.T) {
			t.Cleanup(func() {
				if _, found := filled.Load(name); !found {
					t.Error("its vote has no lodging")
				}
			})
			test(t)
		})
	}
}

// fillPoolFirst has a floor of other residents lodge just ahead of a test's own voters. That fills the pool, and
// shows the leader a crowd, so that it lets those voters wait for a run. The test fails if none of them answers one.
func fillPoolFirst(t testing.TB, s *simulation.Simulation) {
	const lead = time.Second
	filled.Store(strings.Split(t.Name(), "/")[1], true)
	s.After(0, func() { // by when the test has added its voters
		var arrivals []time.Duration
		for _, v := range s.Voters {
			arrivals = append(arrivals, v.Arrives)
		}
		crowd := firstCrowd(arrivals, s.Manifest.Mixing)
		s.FillPool(leaf, max(crowd-lead, 0), crowd)
	})
	t.Cleanup(func() {
		if !s.HadRun() {
			t.Error("no voter has answered a run")
		}
	})
}

// firstCrowd returns the first of some arrivals from which a floor come within their patience.
func firstCrowd(arrivals []time.Duration, mixing federation.Mixing) time.Duration {
	slices.Sort(arrivals)
	for first := 0; first+mixing.Floor <= len(arrivals); first++ {
		if arrivals[first+mixing.Floor-1]-arrivals[first] < mixing.Patience {
			return arrivals[first]
		}
	}
	return 0
}

var lodgingCloseFederation = sync.OnceValue(func() *federationtest.Federation {
	spec := newSpec(1, 3, 3*federation.MinFloor, []int{3}, 2, hours{0, closesAfter})
	return federationtest.New(spec)
})

// newVote has a full pool and one run. The voter that it returns lodges at the last moment.
func newVote(t *testing.T) (*simulation.Simulation, *simulation.Voter) {
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: lodgingCloseFederation(), Memo: closeMemo})
	s.FillPool(leaf, 0, time.Second)
	for range s.Manifest.Mixing.Batch + 2 {
		arriving(s, time.Second+s.Between(0, time.Second/2), 20*time.Millisecond)
	}
	last := arriving(s, closesAfter-lastCall-time.Second/2, 20*time.Millisecond)
	leaveWithTicket(s, last, closesAfter-100*time.Millisecond)
	return s, last
}

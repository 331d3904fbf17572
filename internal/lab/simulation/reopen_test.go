package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
)

// An outage keeps the first question open. Twenty voters miss its last call and wait for the second,
// and twenty more come for the first after the extension. Only together are they a batch.
func TestAnExtensionInOvertimeGivesTheQuestionBackToThoseInLine(t *testing.T) {
	t.Parallel()
	const extended = townCloses + 20*time.Second
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
		Seed: 1, Mixing: townMixing, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 200}, {ID: "P"}},
		Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0), hours{0, extended + 30*time.Second}.referendum(1)},
	})})
	addHonest(s, 20, townLastCall+2*time.Second, townLastCall+3*time.Second)
	for _, v := range addHonest(s, 20, townCloses+3*time.Second, townCloses+4*time.Second) {
		delete(v.Choices, 1)
	}
	s.Pass(townLastCall - time.Second)
	for _, m := range s.Offices[leaf] {
		s.After(4*time.Second, outages["kill"](m))
	}
	s.Pass(townCloses + 2*time.Second - s.Now())
	order := recordtest.Signed(s.Federation, must.Get(record.NewExtension(s.Manifest, leaf, record.Extension{Closes: federationtest.Opens.Add(extended), Reason: "Snow"})))
	leader := s.Leader(leaf)
	leader.Turn(func() { must.Get(simulation.NodeOn(leader).Order(order)) })
	s.Pass(time.Minute)
	finishVote(t, s)
	expectSeal(t, s, 0, len(s.Voters), 0)
}

// Nobody can tell how a round trip divides between the two ways.
func TestAVoterWhoseUplinkTakesTheWholeRoundTripIsInTime(t *testing.T) {
	t.Parallel()
	const roundTrip = 1200 * time.Millisecond
	s := newTown(t, 1, 200, townCloses)
	v := arriving(s, townLastCall+roundTrip/2-50*time.Millisecond, roundTrip) // which looks the same
	expectUnserved(t, s, []*simulation.Voter{v}, protocol.Stranded)
}

func TestANewLeaderWaitsForTheSlowLinesThatTheLastOneSaw(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	arriving(s, time.Second, slowLine)
	addLastCrowd(s)
	s.After(townLastCall, func() { s.Leader(leaf).Kill() })
	expectSaved(t, s, s.Voters)
}

// They say truly that they have been trying for some seconds, and that they began after last call.
func TestRefusedLatecomersAreNoSignOfAnOutage(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	fillPoolForLastCall(s)
	voters := addLastCrowd(s)
	s.After(townCloses+2*time.Second, stopRelays(s))
	keepWaiting(s, addHonest(s, 10, townCloses-4*time.Second, townCloses-3500*time.Millisecond), 4500*time.Millisecond)
	if expectSaved(t, s, voters); closedAfter(s, townCloses) > 6*time.Second {
		t.Errorf("the office closed %v late", closedAfter(s, townCloses))
	}
}

func TestAVoterWhoIsAwayWhenTheOthersComeIsCounted(t *testing.T) {
	t.Parallel()
	const closes = 10 * time.Minute
	s := newTown(t, 1, 200, closes)
	absent := arriving(s, time.Second, 20*time.Millisecond)
	absent.Silent, absent.Returns = false, closes
	s.After(10*time.Second, absent.Vanish)
	addHonest(s, 40, closes-time.Minute, closes-50*time.Second)
	s.Pass(closes + 15*time.Second)
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 0, len(s.Voters), 0)
}

// They come for the second question, and say that they were kept out.
func TestVotersOfALaterQuestionCannotHoldAnEarlierOneOpen(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
		Seed: 1, Mixing: townMixing, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 200}, {ID: "P"}},
		Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0), hours{0, 2 * townCloses}.referendum(1)},
	})})
	fillPoolForLastCall(s)
	addLastCrowd(s)
	s.After(townCloses+3*time.Second, stopRelays(s))
	talkers := slices.Clone(addHonest(s, 3, townCloses+time.Second, townCloses+2*time.Second))
	for _, v := range talkers {
		delete(v.Choices, 0)
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if slices.Contains(talkers, v) {
			return boaster(session, 20*time.Second)
		}
		return session
	}
	if s.Pass(townCloses + 8*time.Second); s.Seal(leaf, 0) == nil {
		t.Error("the first question is still open")
	}
}

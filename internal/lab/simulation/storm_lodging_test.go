package simulation_test

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
)

// stormFederation returns the federation of a storm. The town gets a floor of voters more, or
// two, so that it has runs as well as a pool. One in five has about a floor in all.
func stormFederation(spec federationtest.Spec) *federationtest.Federation {
	r, floor, town := rand.New(rand.NewPCG(spec.Seed, 2)), spec.Mixing.Floor, &spec.Offices[leaf]
	town.Voters = oneOf(r, floor+r.IntN(3), town.Voters+floor, town.Voters+floor, town.Voters+2*floor, town.Voters+2*floor)
	return federationtest.New(spec)
}

// addLodgersHabits has some voters lodge by choice or leave when their ballots are held, and has some take a paper ballot as they vote.
func addLodgersHabits(s *simulation.Simulation, plan *simulation.Plan) {
	plan.Lodge, plan.LeavesHeld = s.Chance(0.05), s.Chance(0.5)
	if s.Chance(0.1) {
		plan.Tires = s.Between(time.Millisecond, 3*time.Second)
	}
	if office, place := plan.Office, plan.Place; s.Chance(0.04) {
		s.After(plan.Arrives+s.Between(0, time.Second), func() { handOutPaper(s, office, place) })
	}
}

// handOutPaper gives the order for a paper ballot to a random replica, which may refuse it.
func handOutPaper(s *simulation.Simulation, office, place int) {
	cancellation := record.Cancellation{Credential: s.Federation.Rolls[office].Key(place), Cause: record.Paper}
	order := recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, office, cancellation)))
	m := world.Pick(s.World, s.Offices[office])
	m.Turn(func() {
		_, err := simulation.NodeOn(m).Order(order)
		m.Note("is told to hand out paper to place %d: %v", place, err)
	})
}

// expectNobodyLeft steadies the voters long before last call. All who wanted a question from the
// start must then be counted or cancelled, unless its lane has missed the floor and lists them.
func expectNobodyLeft(t *testing.T, s *simulation.Simulation) {
	owed := map[*simulation.Voter]voter.Choices{}
	for _, v := range s.Voters {
		if v.Dropout, v.Crash = 0, 0; v.Offence == 0 {
			owed[v] = v.Choices
		}
	}
	if s.Finish(patience) != nil {
		return
	}
	for _, v := range s.Voters {
		for _, result := range v.Results {
			_, isOwed := owed[v][result.Referendum]
			refusal, _ := errors.AsType[protocol.Refusal](result.Err)
			answered := result.State != voter.NotSaved || refusal.Code == protocol.Served || refusal.Code == protocol.Cancelled
			belowFloor := refusal.Code == protocol.Stranded && result.Receipt != nil // which the recount has held against the log
			if isOwed && !answered && !belowFloor {
				t.Errorf("seed %d: in calm weather voter %d was told of referendum %d: %v", s.Seed, v.Number, result.Referendum, result.Err)
				return
			}
		}
	}
}

// A mixture counts the lanes of many simulations by the ways in which their voters were served.
type mixture struct{ lanes, withRuns, belowFloor atomic.Int64 }

// expectRuns returns a mixture, of whose lanes some share must have had runs once the test has ended.
// A few seeds that are run by themselves may have none.
func expectRuns(t *testing.T, share float64) *mixture {
	const few = 10
	m := new(mixture)
	t.Cleanup(func() {
		lanes, withRuns := m.lanes.Load(), m.withRuns.Load()
		t.Logf("of %d lanes, %d had runs, and %d missed the floor", lanes, withRuns, m.belowFloor.Load())
		if lanes > few && float64(withRuns) < share*float64(lanes) {
			t.Errorf("fewer than %.0f%% had runs", 100*share)
		}
	})
	return m
}

func (m *mixture) add(s *simulation.Simulation) {
	for _, referendum := range s.Manifest.Offices[leaf].Referenda {
		seal := s.Seal(leaf, referendum)
		if seal == nil {
			continue
		}
		m.lanes.Add(1)
		if seal.Joint() > 0 {
			m.withRuns.Add(1)
		} else if seal.Tokens == 0 {
			m.belowFloor.Add(1)
		}
	}
}

package simulation_test

// This file has the town for tests of runs. While a lane's pool lacks its floor everybody lodges, and there is no run to test.

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
)

// newBusyTown is newTown with a floor of residents more, who do fillPoolFirst.
func newBusyTown(t testing.TB, seed uint64, roll int, closes time.Duration) *simulation.Simulation {
	return busyTownWith(t, seed, roll, hours{0, closes})
}

func busyTownWith(t testing.TB, seed uint64, roll int, referenda ...hours) *simulation.Simulation {
	return busyTownMixedBy(t, seed, roll, townMixing, referenda...)
}

func busyTownMixedBy(t testing.TB, seed uint64, roll int, mixing federation.Mixing, referenda ...hours) *simulation.Simulation {
	s := townMixedBy(t, seed, roll+mixing.Floor, mixing, referenda...)
	fillPoolFirst(t, s)
	return s
}

// fillPoolFirst has the last floor of the roll lodge just ahead of a test's own voters. That fills the pool, and
// shows the leader a crowd, so that it lets those voters wait for a run. The test fails if none of them answers one.
func fillPoolFirst(t testing.TB, s *simulation.Simulation) {
	const lead = time.Second
	s.After(0, func() { // by when the test has added its voters
		var arrivals []time.Duration
		for _, v := range s.Voters {
			arrivals = append(arrivals, v.Arrives)
		}
		crowd := firstCrowd(arrivals, s.Manifest.Mixing)
		s.FillPool(leaf, max(crowd-lead, 0), crowd)
	})
	expectARun(t, s)
}

func expectARun(t testing.TB, s *simulation.Simulation) {
	t.Cleanup(func() {
		if !s.HadRun() {
			t.Error("no voter has answered a run")
		}
	})
}

// fillPoolForLastCall has those who come just before last call wait in line, in a test whose fault may prevent their run.
func fillPoolForLastCall(s *simulation.Simulation) {
	s.FillPool(leaf, townLastCall-4*sec, townLastCall-3*sec)
}

// keepCrowdComing has residents from place 100 on lodge between two times. They come so fast that a voter who is
// ahead of a test's crowd waits for it.
func keepCrowdComing(s *simulation.Simulation, from, to time.Duration) {
	const gap = time.Second / 15
	s.AddFillers(leaf, 100, int((to-from)/gap), from, to)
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

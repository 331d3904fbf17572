package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
)

// The town is rebuilt between its online close and that of its paper polls, when it can lose registrations for paper.
func TestTheTotalNamesATownThatHasAcceptedALossDuringItsPaperPolls(t *testing.T) {
	t.Parallel()
	known.Bug(t, "late-loss-has-no-mark", "the total names no loss")
	const voters, closes = 40, time.Minute
	spec := newSpec(1, 3, voters, []int{3, 3}, 1, hours{0, closes})
	spec.Referenda[0].PaperCloses = federationtest.Opens.Add(3 * closes)
	f := federationtest.New(spec)
	s, gone := newSimulation(t, simulation.Config{Seed: 1, Federation: f}), f.Office("N2")
	voteAll(t, s, addHonest(s, voters, time.Second, time.Second), 20*time.Second)
	passUntil(s, closes+20*time.Second)
	killOffice(s, gone)
	backUpAndLose(s, leaf, diskLosses["wiped"])()
	s.Pass(5 * time.Second)
	acceptLoss(s, gone)
	s.Pass(5 * time.Second)
	each(s.Offices[gone], (*world.Machine).Start)
	passUntil(s, 4*closes)
	if total := s.Seal(f.Manifest.Top, 0); total == nil {
		t.Error("there is no total")
	} else if !slices.Contains(total.LossAt, leaf) {
		t.Error("the total names no loss")
	}
}

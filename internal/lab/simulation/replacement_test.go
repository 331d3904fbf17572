package simulation_test

import (
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/record/recordtest"
)

// The others are fewer than the floor, so the relay must count the replaced letters.
func TestAReplacedLetterIsCompany(t *testing.T) {
	t.Parallel()
	const residents, others, come = 100, villageFloor - 3, 10 * time.Second
	replaced := villageMixing.Batch - others
	spec := federationtest.Spec{Mixing: villageMixing, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: residents, Reserve: replaced}, {ID: "P"}}}
	spec.Referenda = append(spec.Referenda, hours{0, townCloses}.referendum(0))
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	s.FillPool(leaf, come-time.Second, come)
	addHonest(s, others, come, come+time.Second)
	for i := range replaced {
		plan := honest(s, leaf, residents+i, time.Second)
		plan.Arrives += come
		s.AddVoter(plan)
	}
	s.Run(5 * time.Second)
	desk, leader := recordtest.NewDesk(s.Federation, leaf, 0), s.Leader(leaf)
	for i := range replaced {
		leader.Turn(func() { must.Get(simulation.NodeOn(leader).Order(desk.Replacement(others+i, residents+i))) })
	}
	expectSaved(t, s, s.Voters)
	if joint := s.Seal(leaf, 0).Joint(); joint != uint64(len(s.Voters)) {
		t.Errorf("%d of the %d were in a run", joint, len(s.Voters))
	}
}

package simulation_test

import (
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/record"
	"referendum/record/recordtest"
)

// The batch has just the floor, so the relay must count each of the three.
func TestAReplacedLetterIsCompany(t *testing.T) {
	t.Parallel()
	const residents, replaced = 60, 3
	spec := federationtest.Spec{Mixing: townMixing, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: residents, Reserve: 10}, {ID: "P"}}}
	spec.Referenda = append(spec.Referenda, hours{0, townCloses}.referendum(0))
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	addHonest(s, townMixing.Floor-replaced, 10*time.Second, 11*time.Second)
	s.Run(5 * time.Second)
	for i, roll := 0, s.Federation.Rolls[leaf]; i < replaced; i++ {
		c := record.Cancellation{Credential: roll.Key(residents - 1 - i), Cause: record.Lost, Replacement: roll.Key(residents + i)}
		order := recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, leaf, c)))
		leader := s.Offices[leaf][0]
		leader.Turn(func() { must.Get(simulation.NodeOn(leader).Order(order)) })
		plan := honest(s, leaf, residents+i, time.Second)
		plan.Arrives += 10 * time.Second
		s.AddVoter(plan)
	}
	s.Run(townCloses + time.Minute)
	expectSaved(t, s, s.Voters)
}

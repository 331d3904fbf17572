package simulation_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/voter"
)

// Every fourth voter has a client that asks for all of the office's questions. The local one may miss its floor.
// The last one always does, and has no voter in the other towns.
func TestStormWithClasses(t *testing.T) {
	t.Parallel()
	const closes, oneIn = 20 * time.Second, 10
	some := world.Seeds{From: seeds.From, To: seeds.From + (seeds.To-seeds.From)/oneIn}
	some.Each(t, func(t *testing.T, seed uint64) {
		spec := federationtest.WithClasses(5+int(seed%3)*20, 30, 8, 1, 1)
		spec.Seed, spec.Mixing = seed, newSpec(seed, 3, 0, nil, 1).Mixing
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: "council", Franchise: federation.Franchise{Classes: []int{federationtest.Foreign}}})
		for i := range spec.Referenda {
			spec.Referenda[i].Closes = federationtest.Opens.Add(closes)
		}
		s := newSimulation(t, simulation.Config{Seed: seed, Federation: federationtest.New(spec)})
		office := &s.Manifest.Offices[leaf]
		for place := range int(office.Electorate) {
			plan := honest(s, leaf, place, closes/4)
			if place%4 > 0 {
				maps.DeleteFunc(plan.Choices, func(lane, _ int) bool { return !office.LanesAt(place).Has(lane) })
			}
			s.AddVoter(plan)
		}
		storm := s.StartStorm(time.Second)
		s.Pass(closes / 3)
		storm.End()
		err := s.Finish(patience)
		for _, v := range s.Voters {
			if usurped := savedLanes(v) &^ office.LanesAt(v.Place); usurped != 0 {
				t.Fatal(lieWorks, "and voter", v.Number, "has receipts in the lanes", usurped)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		for referendum := range s.Manifest.Referenda {
			seal, want := s.Seal(leaf, referendum), []uint64{s.Manifest.Electorate(leaf, referendum), 0}
			if seal.Electorate < uint64(s.Manifest.Mixing.Floor) {
				slices.Reverse(want)
			}
			if got := []uint64{seal.Saved(), seal.NotServed}; !slices.Equal(got, want) {
				t.Errorf("referendum %d has %v saved and not served, want %v", referendum, got, want)
			}
		}
	})
}

func savedLanes(v *simulation.Voter) (lanes federation.Lanes) {
	for _, result := range v.Results {
		if result.State == voter.Saved {
			lanes |= federation.Lane(result.Referendum)
		}
	}
	return lanes
}

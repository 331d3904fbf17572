package simulation_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/record"
	"referendum/record/recordtest"
)

// The whole roll votes, so the seal has more tokens than its electorate. The two are in a run, so a relay checks their orders.
func TestAdmittedResidentsAreCompanyAndAreCounted(t *testing.T) {
	t.Parallel()
	const elsewhere = 2
	floor, batch := townMixing.Floor, townMixing.Batch
	residents := floor + batch - 2
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
		Mixing:    townMixing,
		Offices:   []federationtest.Office{{ID: "M", Parent: "P", Voters: residents, Reserve: 2}, {ID: "P"}, {ID: "N", Parent: "P", Voters: 1}},
		Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0)},
	})})
	s.FillPool(leaf, time.Second, 2*time.Second)
	addHonest(s, batch-2, 10*time.Second, 10*time.Second+time.Millisecond)
	s.Pass(5 * time.Second)
	for i, departure := range []*record.Departure{nil, {From: elsewhere, To: leaf, Credential: s.Federation.Rolls[elsewhere].Key(0)}} {
		order := recordtest.NewDesk(s.Federation, leaf, 0).Admission(residents+i, departure)
		must.Do(insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }))
		plan := honest(s, leaf, residents+i, 0)
		plan.Arrives, plan.RoundTrip = 10*time.Second-s.Now(), 100*time.Millisecond // in the midst of the others
		s.AddVoter(plan)
	}
	expectSaved(t, s, s.Voters)
	for _, v := range s.Voters[batch-2:] {
		if v.Results[0].Receipt.Lodged != nil {
			t.Errorf("voter %d was in no run", v.Number)
		}
	}
	if total := s.Seal(parent, 0); total.Tokens != uint64(floor+batch) || total.Roll != (record.RollChanges{Newcomers: 1, MovedIn: 1}) {
		t.Errorf("the total is %+v", total.Tally)
	}
}

package simulation_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/voter"
)

// Faults run through the test and into the vote. In every third the other town and the parent, which hold the keys, are down for all of the
// test. Every fourth code of either kind also tries the other kind's lane while that is open.
func TestStormWithATest(t *testing.T) {
	t.Parallel()
	const (
		question, test, residents, oneIn = 0, 1, 50, 10
		lasts                            = 20 * time.Second
		opens                            = lasts + overtime
	)
	some := world.Seeds{From: seeds.From, To: seeds.From + 2 + (seeds.To-seeds.From)/oneIn}
	some.Each(t, func(t *testing.T, seed uint64) {
		spec := newSpec(seed, 3, residents, []int{1}, 1)
		spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: federationtest.Opens.Add(opens), Closes: federationtest.Opens.Add(opens + 2*lasts)}}
		spec.Test = federationtest.Test{Codes: 50, Opens: federationtest.Opens, Closes: federationtest.Opens.Add(lasts)}
		s := newSimulation(t, simulation.Config{Seed: seed, Federation: federationtest.New(spec)})
		office, spoilt := &s.Manifest.Offices[leaf], seed%3 == 0
		invite := func(lane int) {
			for place := range int(office.RollSize()) {
				if office.LanesAt(place).Has(lane) || place%4 == 0 {
					plan := honest(s, leaf, place, lasts/4)
					plan.Choices, plan.Arrives = voter.Choices{lane: place % 2}, plan.Arrives+time.Duration(1-lane)*lasts/4
					s.AddVoter(plan)
				}
			}
		}
		blow := func(d time.Duration) {
			storm := s.StartStorm(time.Second)
			s.Pass(d)
			storm.End()
		}
		invite(test)
		if spoilt {
			s.Pass(lasts / 8)
			for _, others := range s.Offices[1:] {
				for _, m := range others {
					m.Kill()
					s.After(opens-s.Now(), m.Start)
				}
			}
		} else {
			blow(lasts / 3)
		}
		s.Pass(opens - s.Now())
		invite(question)
		blow(lasts / 2)
		finishVote(t, s)
		for _, v := range s.Voters {
			if usurped := savedLanes(v) &^ office.LanesAt(v.Place); usurped != 0 {
				t.Fatal("voter", v.Number, "has receipts in the lanes", usurped)
			}
		}
		expectSeal(t, s, question, residents, 0)
		if !spoilt {
			expectSeal(t, s, test, spec.Test.Codes, 0)
		}
	})
}

// The holders have recorded a batch of the test that M's log lacks, so the test can never be sealed.
func TestATestThatCannotBeCountedStopsNoVote(t *testing.T) {
	t.Parallel()
	const residents, codes, lasts = 30, 50, 20 * time.Second
	spec := newSpec(1, 3, residents, []int{1, 1}, 1, hours{lasts + overtime, 2*lasts + overtime})
	spec.Test = federationtest.Test{Codes: codes, Opens: federationtest.Opens, Closes: federationtest.Opens.Add(lasts)}
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	f := newForger(s)
	f.referendum, _ = s.Manifest.Test()
	s.Pass(time.Second)
	if !f.getsMixed(s.Keys(leaf), placesFrom(residents+1, poolBatch), heldHolders...) {
		t.Fatal("the other batch was not recorded")
	}
	lodge := func(referendum int, places []int) {
		for i, place := range places {
			s.AddVoter(simulation.Plan{Place: place, Choices: voter.Choices{referendum: 0}, Lodge: true, Arrives: time.Duration(i+10) * 100 * time.Millisecond})
		}
	}
	lodge(f.referendum, placesFrom(residents, codes))
	passUntil(s, lasts+overtime)
	lodge(0, placesFrom(0, residents))
	if err := s.Await("the total", lasts+patience, func() bool { return s.Seal(s.Manifest.Top, 0) != nil }); err != nil {
		t.Fatal(err)
	}
	if total := s.Seal(s.Manifest.Top, 0); total.Saved() != residents || s.Seal(leaf, f.referendum) != nil {
		t.Errorf("the total has %d ballots, or the test was sealed", total.Saved())
	}
}

// The first visit of the codes that are to shuffle ends while they wait for a full batch.
func TestTestCodesThatAreCastAgainStillShuffle(t *testing.T) {
	t.Parallel()
	const residents, codes, lasts, again = 30, 95, time.Minute, 20 * time.Second
	spec := newSpec(1, 3, residents, []int{1, 1}, 1, hours{lasts + overtime, 2*lasts + overtime})
	spec.Test = federationtest.Test{Codes: codes, Opens: federationtest.Opens, Closes: federationtest.Opens.Add(lasts)}
	spec.Mixing.Batch, spec.Mixing.Floor, spec.Mixing.Patience = 100, 30, 10*time.Second
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	test, _ := s.Manifest.Test()
	for i, place := range placesFrom(residents, codes) {
		plan := simulation.Plan{Place: place, Choices: voter.Choices{test: 0}, Arrives: 4 * time.Second, Returns: again}
		if plan.Lodge = i < spec.Mixing.Floor; plan.Lodge {
			plan.Arrives = 2 * time.Second
		}
		s.AddVoter(plan)
	}
	s.Pass(5 * time.Second)
	if s.HadRun() {
		t.Fatal("the first visit had a run")
	}
	for _, v := range s.Voters {
		v.Vanish()
	}
	if s.Pass(2 * again); !s.HadRun() {
		t.Error("no code has shuffled")
	}
}

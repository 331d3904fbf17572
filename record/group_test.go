package record_test

import (
	"math/rand/v2"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
)

// decideItem takes the tallies of two areas, which weigh 2 and 3, in each of the three questions.
func decideItem(m *federation.Manifest, tallies [federation.Roles][2]record.Tally) record.GroupDecision {
	var decisions [federation.Roles]record.Decision
	for referendum, areas := range tallies {
		var slots []record.Filling
		for office, tally := range areas {
			tally.Tokens = tally.Ballots()
			slots = append(slots, record.Filling{Seal: &record.SignedSeal{Seal: &record.Seal{Referendum: referendum, Office: office, Tally: tally}}})
		}
		decisions[referendum] = record.Decide(m, must.Get(record.Combine(m, referendum, m.Top, slots)))
	}
	return record.DecideGroup(decisions)
}

func itemManifest(areas ...federation.Area) *federation.Manifest {
	return federationtest.New(federationtest.WithGroup(federationtest.Flat(900, 600), areas...)).Manifest
}

var twoAndThree = []federation.Area{{Office: 0, Weight: 2}, {Office: 1, Weight: 3}}

func TestAGroupHasOneOutcome(t *testing.T) {
	t.Parallel()
	votes := func(a, b, c, d uint64) [2]record.Tally { return [2]record.Tally{online(a, b, 0), online(c, d, 0)} }
	double, simple, yes, no := itemManifest(twoAndThree...), itemManifest(), votes(9, 1, 9, 1), votes(90, 1, 4, 5)
	for name, test := range map[string]struct {
		m       *federation.Manifest
		tallies [3][2]record.Tally
		want    record.Adoption
	}{
		"neither has its areas":           {double, [3][2]record.Tally{no, no, yes}, record.AdoptsNeither},
		"only the initiative":             {double, [3][2]record.Tally{yes, no, votes(0, 9, 0, 9)}, record.AdoptsInitiative},
		"only the counter-proposal":       {double, [3][2]record.Tally{no, yes, yes}, record.AdoptsCounterProposal},
		"102.9 to 97.1":                   {double, [3][2]record.Tally{yes, yes, votes(641, 196, 200, 300)}, record.AdoptsInitiative},
		"99.9 to 100.1":                   {double, [3][2]record.Tally{yes, yes, votes(499, 200, 100, 201)}, record.AdoptsCounterProposal},
		"100 to 100":                      {double, [3][2]record.Tally{yes, yes, votes(500, 200, 100, 200)}, record.AdoptionTied},
		"a tied area is for neither text": {double, [3][2]record.Tally{yes, yes, votes(6, 5, 300, 300)}, record.AdoptsInitiative},
		"no areas":                        {simple, [3][2]record.Tally{yes, yes, votes(499, 200, 100, 201)}, record.AdoptsInitiative},
		"nobody broke the tie":            {simple, [3][2]record.Tally{yes, yes, votes(0, 0, 0, 0)}, record.AdoptionTied},
	} {
		if got := decideItem(test.m, test.tallies); got.Adopted != test.want || got.CouldChange {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAGroupAwaitsPaperJustIfSomeWayOfVotingChangesIt(t *testing.T) {
	t.Parallel()
	m, random, awaited := itemManifest(twoAndThree...), rand.New(rand.NewPCG(1, 0)), 0
	const votes = 300
	for range votes {
		var tallies [federation.Roles][2]record.Tally
		for i := range 6 {
			tallies[i/2][i%2] = online(random.Uint64N(8), random.Uint64N(5), random.Uint64N(2))
		}
		possible := map[record.Adoption]bool{}
		var cast func(counted [federation.Roles][2]record.Tally, i int)
		cast = func(counted [federation.Roles][2]record.Tally, i int) {
			if i == 6 {
				possible[decideItem(m, counted).Adopted] = true
				return
			}
			was := tallies[i/2][i%2]
			for _, ballot := range [][2]uint64{{0, 0}, {1, 0}, {0, 1}}[:1+2*was.Paper] {
				counted[i/2][i%2] = online(was.Counts[0]+ballot[0], was.Counts[1]+ballot[1], 0)
				cast(counted, i+1)
			}
		}
		cast(tallies, 0)
		got := decideItem(m, tallies).Adopted
		if got == record.AwaitsPaper && len(possible) > 1 {
			awaited++
		} else if len(possible) > 1 || !possible[got] {
			t.Fatalf("%v gives %s, but can end as %v", tallies, got, possible)
		}
	}
	if awaited == 0 || awaited == votes {
		t.Errorf("%d of %d await paper", awaited, votes)
	}
}

func TestAVoidTieBreakVoidsOnlyAGroupThatNeedsIt(t *testing.T) {
	t.Parallel()
	void := record.Decision{Withdrawn: true, CouldChange: true}
	for counter, want := range map[bool]record.Adoption{false: record.AdoptsInitiative, true: record.WasWithdrawn} {
		if got := record.DecideGroup([federation.Roles]record.Decision{{Passed: true}, {Passed: counter}, void}); got.Adopted != want {
			t.Errorf("got %+v, want %s", got, want)
		}
	}
}

// They could make it a tie, which is as unsafe against those left out as any other outcome.
func TestNoBallotIsOpenedForAVoidTieBreak(t *testing.T) {
	t.Parallel()
	f, tieBreak := federationtest.New(federationtest.WithGroup(federationtest.Flat(900, 2))), int(federation.TieBreak)
	m, tally := f.Manifest, online(10, 10, 2)
	withdrawn := online(0, 0, 0)
	tally.Tokens, withdrawn.Uncounted = tally.Ballots(), 2
	seal := must.Get(record.Combine(m, tieBreak, m.Top, []record.Filling{
		{Seal: &record.SignedSeal{Seal: &record.Seal{Referendum: tieBreak, Tally: tally}}},
		{Seal: &record.SignedSeal{Seal: &record.Seal{Referendum: tieBreak, Office: 1, Tally: withdrawn, Withdrawn: 2}}},
	}))
	b := record.NewBook(m, m.Top, tieBreak)
	must.Do(b.Add(must.Get(record.NewReturn(m, record.Figures{Referendum: tieBreak, Revision: 1, Registered: 2, Received: 2})).Filing()))
	if _, due := b.MustCount(seal); due || !b.Canvass().Decide(m, seal).IsVoid() {
		t.Errorf("they must be counted: %v", due)
	}
}

func TestNoBallotIsOpenedForATieBreakBetweenRejectedTexts(t *testing.T) {
	m, tieBreak := federationtest.New(federationtest.WithGroup(federationtest.Flat(900, 2))).Manifest, int(federation.TieBreak)
	var seals [federation.Roles]*record.Seal
	var decisions [federation.Roles]record.Decision
	for referendum, tally := range []record.Tally{online(5, 35, 2), online(6, 34, 2), online(21, 19, 2)} {
		tally.Tokens = tally.Ballots()
		seals[referendum] = must.Get(record.Combine(m, referendum, m.Top, []record.Filling{
			{Seal: &record.SignedSeal{Seal: &record.Seal{Referendum: referendum, Tally: tally}}},
			{Seal: &record.SignedSeal{Seal: &record.Seal{Referendum: referendum, Office: 1, Tally: online(0, 0, 0)}}},
		}))
		decisions[referendum] = record.Decide(m, seals[referendum])
	}
	b := record.NewBook(m, m.Top, tieBreak)
	must.Do(b.Add(must.Get(record.NewReturn(m, record.Figures{Referendum: tieBreak, Revision: 1, Registered: 2, Received: 2})).Filing()))
	if town, due := b.MustCount(seals[tieBreak]); due {
		t.Errorf("%d ballots must be counted, although the group adopts %s", b.SumOf(town).Unopened, record.DecideGroup(decisions).Adopted)
	}
	c := must.Get(b.CertifyNeedless(&record.SignedSeal{Seal: seals[tieBreak]}, ""))
	if c.Outcome != record.NotNeeded || c.Unopened != 2 || record.TieBreakMatters(decisions[0], decisions[1]) {
		t.Errorf("the tie-break is certified as %s, with %d unopened", c.Outcome, c.Unopened)
	}
}

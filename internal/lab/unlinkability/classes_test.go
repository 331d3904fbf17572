package unlinkability

import (
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
)

// withClasses lets some of a setting's voters vote only on rail, and some only on name. The rest, who are last on the roll, vote on both.
func withClasses(s setting, onlyRail, onlyName int) setting {
	s.spec = func(spec *federationtest.Spec) {
		classed := federationtest.WithClasses(spec.Offices[office].Voters-onlyRail-onlyName, onlyRail, onlyName, 40, 40)
		spec.Classes, spec.Offices = classed.Classes, classed.Offices
		spec.Referenda[rail].Franchise, spec.Referenda[name].Franchise = classed.Referenda[rail].Franchise, classed.Referenda[name].Franchise
	}
	plan := s.plan
	s.plan = func(v *vote, turn int, p *simulation.Plan) {
		maps.DeleteFunc(p.Choices, func(lane, _ int) bool { return !v.Manifest.Offices[office].LanesAt(p.Place).Has(lane) })
		if plan != nil {
			plan(v, turn, p)
		}
	}
	return s
}

// Everybody knows which members of a run have which questions. In each control the ballots are in the order that the analysis looks for.
func TestARunOfSeveralClassesHidesEachAmongAll(t *testing.T) {
	t.Parallel()
	v := hold(withClasses(setting{voters: 240}, 40, 20))
	batches := v.officeView().batches
	order, lanes := map[sig.PublicKey][2]int64{}, map[sig.PublicKey]int{}
	for _, b := range batches {
		if len(b.ballots) < v.Manifest.Mixing.Floor {
			t.Errorf("the office can read a batch of %d", len(b.ballots))
		}
		for _, x := range b.ballots {
			places := order[v.owners[x.Token]]
			places[b.lane] = int64(x.order)
			order[v.owners[x.Token]] = places
		}
		for _, m := range b.members {
			lanes[m.credential] = int(m.Lanes)
		}
	}
	t.Run("the class of a ballot", func(t *testing.T) {
		byClass := func(m member) int64 { return int64(m.Lanes) }
		expect(t, v.score(batches, byRank(byClass, inReply)), v.score(batches, byRank(byClass, func(x ballot) int { return lanes[v.owners[x.Token]] })))
	})
	// If a citizen's two ballots could be paired, those without a partner would be the foreign residents'.
	t.Run("the partner of a ballot", func(t *testing.T) {
		local := slices.DeleteFunc(slices.Clone(batches), func(b *batch) bool { return b.lane != name })
		in := func(lane int) func(member) int64 { return func(m member) int64 { return order[m.credential][lane] } }
		expect(t, v.score(local, byRank(in(rail), inReply)), v.score(local, byRank(in(name), inReply)))
	})
}

// A run has just a floor of voters for one question, and one of them leaves. The office then holds the
// sum of the others' vectors, which is no crowd, so none of those tokens may ever count.
func TestAQuestionThatARunLeavesOutIsAnsweredWithNewTokens(t *testing.T) {
	t.Parallel()
	const voters, floor = 100, 30
	var leaver *simulation.Voter
	v := newVote(withClasses(setting{voters: voters, floor: floor, calm: true, steady: true, plan: func(_ *vote, _ int, p *simulation.Plan) {
		p.Arrives, p.RoundTrip = 1100*time.Millisecond, fastest
	}}, voters-floor, 0))
	v.Watch = func(who *simulation.Voter, p voter.Progress) {
		if leaver == nil && p.Stage == voter.Invited && len(who.Choices) == 2 {
			leaver = who
			who.Quit()
		}
	}
	v.finish()
	if batches := v.officeView().batches; len(batches) != 1 || batches[0].lane != rail {
		t.Fatalf("the office can read %d batches", len(batches))
	}
	for _, who := range v.Voters {
		if len(who.Choices) == 1 || who == leaver {
			continue
		}
		cast := slices.DeleteFunc(slices.Clone(who.Cast), func(b record.Ballot) bool { return b.Referendum != name })
		if len(cast) != 2 || cast[0].Token == cast[1].Token || who.Results[name].Receipt.Lodged == nil {
			t.Fatalf("voter %d made %d ballots, and did not lodge a new one", who.Number, len(cast))
		}
	}
}

// A village has one voter who may not vote on name. Its two totals differ by that one ballot, but the others'
// answers differ too. So two villages in which that voter chose differently must look the same to every machine.
func TestTheOnlyVoterOfAClassIsHiddenAmongTheOthers(t *testing.T) {
	t.Parallel()
	for _, unfilled := range []bool{false, true} {
		var seen [2][]world.Event
		for loner := range seen {
			offset := false
			v := newVote(withClasses(setting{voters: 40, calm: true, steady: true, unfilled: unfilled, plan: func(_ *vote, _ int, p *simulation.Plan) {
				switch p.Choices[rail] = yes; {
				case len(p.Choices) == 1:
					p.Choices[rail] = loner
				case !offset:
					p.Choices[rail], offset = 1-loner, true
				}
			}}, 1, 0))
			v.Tap(func(e world.Event) { seen[loner] = append(seen[loner], e) })
			if seal := v.finish().Seal(office, rail); !slices.Equal(seal.Counts, []uint64{39, 1, 0}) || v.HadRun() == unfilled {
				t.Fatalf("the village voted %v, and had a run: %v", seal.Counts, v.HadRun())
			}
		}
		if !slices.Equal(shapesOf(seen[yes]), shapesOf(seen[no])) {
			t.Error("some machine can tell the two apart")
		}
	}
}

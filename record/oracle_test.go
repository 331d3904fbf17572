package record_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// This file holds the stated outcome against a plain count, which shares no code with the decision.

// The question has the options a, b and c, and two that are blank. Each of two areas has a town
// with online ballots, one with paper, and one in which ballots are dropped or whose office fails.
const oracleOptions, oracleAreas, oracleVoters = 5, 2, 30

// A ballotsByArea is the ballots for each option in each area.
type ballotsByArea [oracleAreas][oracleOptions]uint64

// plainOutcome names the winners, given so many ballots that are for no option.
func plainOutcome(rule federation.Rule, cast ballotsByArea, contested uint64) string {
	var sum [oracleOptions]uint64
	var weight uint64
	turnout := contested
	for area, options := range cast {
		for option, n := range options {
			sum[option], turnout = sum[option]+n, turnout+n
		}
		if rule.Areas != nil && options[0] > options[1]+options[2] {
			weight += uint64(rule.Areas[area].Weight)
		}
	}
	most, deciding := slices.Max(sum[:3]), sum[0]+sum[1]+sum[2]
	var winners []int
	switch {
	case deciding == 0 || turnout < rule.Quorum.Of(3*oracleAreas*oracleVoters):
	case rule.IsPlurality():
		winners = slices.DeleteFunc([]int{0, 1, 2}, func(option int) bool { return sum[option] < most })
	case sum[0] >= rule.Majority.Of(deciding) && weight >= rule.AreaMajority.Of(rule.Weight()):
		winners = []int{0}
	}
	return fmt.Sprint(winners)
}

// eachWay casts one more ballot in each of some areas, in every way. A voter who may skip the question has one way more.
func eachWay(cast ballotsByArea, areas []int, maySkip bool, visit func(ballotsByArea)) {
	if len(areas) == 0 {
		visit(cast)
		return
	}
	for option := range oracleOptions - 1 { // the two blank options count alike
		more := cast
		more[areas[0]][option]++
		eachWay(more, areas[1:], maySkip, visit)
	}
	if maySkip {
		eachWay(cast, areas[1:], maySkip, visit)
	}
}

func TestAStatedOutcomeHoldsHoweverTheUncountedBallotsWereCast(t *testing.T) {
	t.Parallel()
	areas := []federation.Area{{Office: 1, Weight: 2}, {Office: 2, Weight: 1}}
	rng, seen := rand.New(random(11)), map[string]int{}
	for _, rule := range []federation.Rule{
		{}, withQuorum(federation.Rule{}, 6), {Majority: federation.AtLeastPercent(60)}, plurality, withQuorum(plurality, 6),
		{Areas: areas, AreaMajority: federation.MoreThanHalf}, withQuorum(federation.Rule{Areas: areas, AreaMajority: federation.AtLeastPercent(100)}, 6),
	} {
		for version := federation.LodgingVersion; version <= federation.Version; version++ {
			if rule.IsPlurality() && version < federation.LineageVersion {
				continue
			}
			spec := federationtest.Tree(oracleVoters, oracleAreas, 3)
			rule.Blank = []int{3, 4}
			spec.Version, spec.Referenda = version, []federation.DraftReferendum{{ID: "site", Options: []string{"a", "b", "c", "blank", "void"}, Rule: rule}}
			f := federationtest.New(spec)
			for range 30 {
				seen[checkRandomVote(t, f, rng)]++
			}
		}
	}
	for _, ground := range []string{record.IsUndecided, record.AwaitsPaper, record.WasWithdrawn, "carried", "chosen", "outvoted", "quorum_missed", "areas_missed"} {
		if seen[ground] == 0 {
			t.Errorf("%s has not come up in %v", ground, seen)
		}
	}
}

// A randomVote is the seals and returns of a vote, with the area of each ballot or voter that they do not count.
type randomVote struct {
	fillings          map[int]record.Filling
	book              *record.Book
	counted           ballotsByArea
	contested         uint64
	unopened, dropped []int
	withdrawn         bool
}

func drawVote(f *federationtest.Federation, rng *rand.Rand) randomVote {
	m := f.Manifest
	v := randomVote{fillings: map[int]record.Filling{}, book: record.NewBook(m, m.Top, 0), withdrawn: rng.IntN(8) == 0}
	for area, parent := range m.Offices[m.Top].Children {
		towns := m.Offices[parent].Children
		v.counted[area] = [oracleOptions]uint64{1 + rng.Uint64N(6), rng.Uint64N(4), rng.Uint64N(2), rng.Uint64N(2), rng.Uint64N(2)}
		online := record.Tally{Counts: slices.Clone(v.counted[area][:]), NotServed: 9 * rng.Uint64N(2)}
		unopened, contested, dropped := rng.Uint64N(2), rng.Uint64N(2), rng.Uint64N(3)
		v.fillings[towns[0]] = rt.SealedTally(f, 0, towns[0], online)
		v.fillings[towns[1]] = rt.SealedTally(f, 0, towns[1], record.Tally{Counts: make([]uint64, oracleOptions), Paper: unopened * (1 + contested)})
		if unopened > 0 {
			figures := rt.Uncounted(f, m.Offices[towns[1]].ID, 1+contested, "")
			figures.SetAside, v.contested, v.unopened = contested, v.contested+contested, append(v.unopened, area)
			must.Do(v.book.Add(rt.Returned(f, figures)))
		}
		if rng.IntN(8) == 0 && !v.withdrawn {
			v.fillings[towns[2]] = rt.Failed(f, 0, towns[2], "flooded")
			continue
		}
		seal := *rt.SealedTally(f, 0, towns[2], missedFloor(m, dropped)).Seal.Seal
		if v.withdrawn {
			seal.Withdrawn = seal.Electorate
		}
		v.fillings[towns[2]], v.dropped = record.Filling{Seal: rt.Sign(f, &seal)}, append(v.dropped, slices.Repeat([]int{area}, int(dropped))...)
	}
	return v
}

// checkRandomVote returns the ground that is stated.
func checkRandomVote(t *testing.T, f *federationtest.Federation, rng *rand.Rand) string {
	m, v := f.Manifest, drawVote(f, rng)
	rule, outcomes, paperCanSettle := m.Referenda[0].Rule, map[string]bool{}, false
	eachWay(v.counted, v.unopened, false, func(opened ballotsByArea) {
		these := map[string]bool{}
		eachWay(opened, v.dropped, true, func(cast ballotsByArea) {
			outcome := plainOutcome(rule, cast, v.contested)
			these[outcome], outcomes[outcome] = true, true
		})
		paperCanSettle = paperCanSettle || len(these) == 1
	})
	all := rt.RollUp(f, 0, func(office int) record.Filling { return v.fillings[office] })
	seal := all[m.Top].Seal.WithDropped(m, func(int) []record.Filling { return nil }, func(child int) *record.SignedSeal { return all[child].Seal })
	d := v.book.Canvass().Decide(m, seal.Seal)
	passed, ground := d.Stated()
	winners := d.Leaders.List()
	if d.Ground == record.Carried {
		winners = []int{0}
	}
	var right bool
	switch {
	case passed != nil:
		right = len(outcomes) == 1 && outcomes[fmt.Sprint(winners)]
	case d.Withdrawn: // which also rests on the voters who cast no ballot
		right = v.withdrawn && ground != record.IsUndecided
	default:
		right = len(outcomes) > 1 && (ground == record.AwaitsPaper) == paperCanSettle
	}
	if _, found := v.book.NextToCount(seal.Seal); !right || ground == record.AwaitsPaper && !found {
		t.Fatalf("manifest %d, %v: %v with %d contested, unopened in %v and dropped in %v can end as %v, and is %s. A town can count: %v",
			m.Version, rule, v.counted, v.contested, v.unopened, v.dropped, outcomes, ground, found)
	}
	return ground
}

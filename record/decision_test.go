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
	"referendum/record/recordtest"
)

const (
	byMajority = iota
	byQuorum
	byDoubleMajority
	byOwnRule
)

// ruled has a referendum for each rule. Its options are yes, no and blank.
func ruled(spec federationtest.Spec, more ...federation.Rule) *federationtest.Federation {
	double := federation.Rule{AreaMajority: federation.MoreThanHalf}
	top := slices.IndexFunc(spec.Offices, func(o federationtest.Office) bool { return o.Parent == "" })
	for i, o := range spec.Offices {
		if o.Parent == spec.Offices[top].ID {
			double.Areas = append(double.Areas, federation.Area{Office: i, Weight: 1})
		}
	}
	for i, rule := range append([]federation.Rule{{}, {Quorum: federation.AtLeastPercent(50)}, double}, more...) {
		rule.Blank = []int{2}
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: fmt.Sprint("rule-", i), Question: "Well?", Rule: rule})
	}
	return federationtest.New(spec)
}

// decide takes the counts of the municipal offices in order; nil is a failure.
func decide(f *federationtest.Federation, referendum int, counts [][]uint64) record.Decision {
	all := recordtest.RollUp(f, referendum, func(office int) (filling record.Filling) {
		switch {
		case !f.Manifest.Offices[office].Municipal():
			return filling
		case counts[0] == nil:
			filling = recordtest.Failed(f, referendum, office, "flooded")
		default:
			filling = recordtest.Sealed(f, referendum, office, counts[0]...)
		}
		counts = counts[1:]
		return filling
	})
	return record.Decide(f.Manifest, all[f.Manifest.Top].Seal.Seal)
}

func TestDecisionsAtTheirEdges(t *testing.T) {
	f := ruled(federationtest.Flat(100, 100, 100, 11))
	none := []uint64{0, 0, 0}
	for name, c := range map[string]struct {
		rule                int
		counts              [][]uint64
		passed, couldChange bool
	}{
		"no ballots":               {byMajority, [][]uint64{none, none, none, none}, false, false},
		"a tie":                    {byMajority, [][]uint64{{5, 0, 0}, {0, 5, 0}, none, none}, false, false},
		"blanks oppose nothing":    {byMajority, [][]uint64{{1, 0, 99}, none, none, none}, true, false},
		"a gap that could tie":     {byMajority, [][]uint64{{11, 0, 0}, none, none, nil}, true, true},
		"a gap too small":          {byMajority, [][]uint64{{12, 0, 0}, none, none, nil}, true, false},
		"a tie would not pass":     {byMajority, [][]uint64{{0, 11, 0}, none, none, nil}, false, false},
		"155 of 311":               {byQuorum, [][]uint64{{100, 0, 0}, {55, 0, 0}, none, none}, false, false},
		"156 of 311, with a blank": {byQuorum, [][]uint64{{100, 0, 0}, {55, 0, 1}, none, none}, true, false},
		"a gap could be quorum":    {byQuorum, [][]uint64{{100, 0, 0}, {45, 0, 0}, none, nil}, false, true},
		"half the regions":         {byDoubleMajority, [][]uint64{{90, 0, 0}, {90, 0, 0}, {1, 1, 0}, none}, false, false},
		"regions but not voters":   {byDoubleMajority, [][]uint64{{1, 0, 0}, {1, 0, 0}, {0, 3, 0}, {1, 0, 0}}, false, false},
		"both majorities":          {byDoubleMajority, [][]uint64{{1, 0, 0}, {1, 0, 0}, {0, 2, 0}, {1, 0, 0}}, true, false},
		"a failed region is lost":  {byDoubleMajority, [][]uint64{{90, 0, 0}, {90, 0, 0}, none, nil}, false, true},
	} {
		if d := decide(f, c.rule, c.counts); !d.Binding || d.Passed != c.passed || d.CouldChange != c.couldChange {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

func TestNoRuleAppliesBelowTheDistrict(t *testing.T) {
	f := ruled(federationtest.Flat(100, 100))
	if d := record.Decide(f.Manifest, recordtest.Sealed(f, byQuorum, 0, 2, 1, 0).Seal.Seal); d.Binding || !d.Passed {
		t.Errorf("%+v", d)
	}
}

// The claim that a gap could not have changed the outcome is held against every
// way in which its voters could have voted.
func TestCouldChangeAgreesWithTryingEveryVote(t *testing.T) {
	const voters = 3
	spec := federationtest.Tree(voters, 3, 2)
	f, rng := ruled(spec, weightedTowns(spec)), rand.New(random(6))
	var votes [][]uint64
	for i := range uint64(64) {
		if yes, no, blank := i/16, i/4%4, i%4; yes+no+blank <= voters {
			votes = append(votes, []uint64{yes, no, blank})
		}
	}
	seen := make(map[[2]bool]bool)
	for round := range 120 {
		counts := make([][]uint64, 6)
		for i := range counts {
			counts[i] = votes[rng.IntN(len(votes))]
		}
		failed := rng.IntN(len(counts))
		counts[failed] = nil
		got, changed := decide(f, round%4, counts), false
		for _, counts[failed] = range votes {
			changed = changed || decide(f, round%4, counts).Passed != got.Passed
		}
		if got.CouldChange != changed {
			t.Fatalf("rule %d, %v with office %d failed: %+v", round%4, counts, failed, got)
		}
		seen[[2]bool{got.Passed, changed}] = true
	}
	if len(seen) != 4 {
		t.Errorf("only these cases came up: %v", seen)
	}
}

func TestARejectionGivesItsGround(t *testing.T) {
	f := ruled(federationtest.Flat(100, 100))
	for want, c := range map[record.Ground]struct {
		rule int
		a, b []uint64
	}{
		record.NoBallots:    {byQuorum, []uint64{0, 0, 0}, []uint64{0, 0, 0}},
		record.QuorumMissed: {byQuorum, []uint64{5, 5, 0}, []uint64{0, 0, 0}},
		record.OnlyBlanks:   {byMajority, []uint64{0, 0, 4}, []uint64{0, 0, 0}},
		record.Tie:          {byMajority, []uint64{5, 0, 1}, []uint64{0, 5, 0}},
		record.Outvoted:     {byDoubleMajority, []uint64{5, 0, 0}, []uint64{0, 6, 0}},
		record.AreasMissed:  {byDoubleMajority, []uint64{5, 0, 0}, []uint64{0, 4, 0}},
		record.Carried:      {byMajority, []uint64{3, 0, 9}, []uint64{0, 1, 0}},
	} {
		d := decide(f, c.rule, [][]uint64{c.a, c.b})
		share, decides := d.Share()
		if d.Ground != want || decides != (d.For+d.Against > 0) || want == record.Carried && share != 0.75 {
			t.Errorf("got %+v and a share of %v, want the ground %d", d, share, want)
		}
	}
}

func TestADecisionSaysWhoCouldHaveChangedIt(t *testing.T) {
	f := ruled(federationtest.Flat(100, 100, 5))
	for name, c := range map[string]struct {
		rule                           int
		notServed, noAnswer            uint64
		passed, any, gaps, notServedDo bool
	}{
		"too few to tie 22 to 12":        {byMajority, 4, 0, true, false, false, false},
		"only with the failed office":    {byMajority, 5, 0, true, true, false, false},
		"a stranded village":             {byMajority, 29, 0, true, true, false, true},
		"no answer adds to no quorum":    {byQuorum, 0, 100, false, false, false, false},
		"the stranded could be quorum":   {byQuorum, 69, 0, false, true, false, true},
		"each could have won a 2nd area": {byDoubleMajority, 1, 0, false, true, true, true},
	} {
		total := must.Get(record.Combine(f.Manifest, c.rule, f.Manifest.Top, []record.Filling{
			recordtest.Sealed(f, c.rule, 0, 22, 12, 0),
			recordtest.SealedTally(f, c.rule, 1, record.Tally{Counts: make([]uint64, 3), NotServed: c.notServed, NoAnswer: c.noAnswer}),
			recordtest.Failed(f, c.rule, 2, "flooded"),
		}))
		total = recordtest.Sign(f, total).Seal // through its text
		d := record.Decide(f.Manifest, total)
		if total.NotServed != c.notServed || total.NoAnswer != c.noAnswer ||
			d.Passed != c.passed || d.CouldChange != c.any || d.GapsCouldChange != c.gaps || d.NotServedCouldChange != c.notServedDo {
			t.Errorf("%s: %+v of %+v", name, d, total.Tally)
		}
	}
}

// weightedTowns asks for a quorum, two thirds, and a majority in towns with more than half
// of the weight. The first town weighs as much as four others.
func weightedTowns(spec federationtest.Spec) federation.Rule {
	rule := federation.Rule{Majority: must.Get(federation.ParseShare("at least 2/3")), Quorum: federation.AtLeastPercent(10), AreaMajority: federation.MoreThanHalf}
	for i, o := range spec.Offices {
		if o.Voters > 0 {
			rule.Areas = append(rule.Areas, federation.Area{Office: i, Weight: 1})
		}
	}
	rule.Areas[0].Weight = 4
	return rule
}

func TestSharesAndWeightedAreasFarBelowTheDistrict(t *testing.T) {
	spec := federationtest.Tree(100, 2, 1, 2)
	f, none := ruled(spec, weightedTowns(spec)), []uint64{0, 0, 0}
	for name, c := range map[string]struct {
		counts [][]uint64
		want   record.Ground
		won    uint64
	}{
		"exactly two thirds":     {[][]uint64{{40, 20, 0}, none, none, none}, record.Carried, 4},
		"one short":              {[][]uint64{{39, 20, 0}, none, none, none}, record.ShareMissed, 4},
		"three light towns":      {[][]uint64{none, {20, 0, 0}, {20, 0, 0}, {20, 0, 0}}, record.AreasMissed, 3},
		"the heavy town is lost": {[][]uint64{nil, {20, 0, 0}, {20, 0, 0}, {20, 0, 0}}, record.AreasMissed, 3},
		"no quorum":              {[][]uint64{{39, 0, 0}, none, none, none}, record.QuorumMissed, 4},
	} {
		if d := decide(f, byOwnRule, c.counts); d.Ground != c.want || d.Won != c.won || d.AreasNeeded != 4 || d.Areas != 7 {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

func TestASealRepeatsItsAreasTruly(t *testing.T) {
	spec := federationtest.Tree(100, 2, 2)
	f := ruled(spec, weightedTowns(spec))
	m := f.Manifest
	all := recordtest.RollUp(f, byOwnRule, func(office int) (filling record.Filling) {
		if m.Offices[office].Municipal() {
			filling = recordtest.Sealed(f, byOwnRule, office, 1, 2, 0)
		}
		return filling
	})
	top, child := *all[m.Top].Seal.Seal, all[m.Offices[m.Top].Children[0]].Seal
	must.Do(top.CheckChild(m, child))
	top.Areas = slices.Clone(top.Areas)
	if top.Areas[0].Counts = []uint64{2, 1, 0}; top.CheckChild(m, child) == nil {
		t.Error("a seal may turn an area around")
	}
	top.Areas = top.Areas[1:]
	if _, err := record.ParseSeal(m, top.Text(m)); err == nil {
		t.Error("a seal may leave an area out")
	}
}

func TestThoseWhoVoteOnPaperCouldMeetAQuorum(t *testing.T) {
	f := ruled(federationtest.Flat(100), federation.Rule{Quorum: federation.AtLeastPercent(33)})
	for paper, want := range map[uint64]bool{2: false, 5: true} {
		town := recordtest.SealedTally(f, byOwnRule, 0, record.Tally{Counts: []uint64{20, 10, 0}, Paper: paper})
		total := recordtest.Sign(f, must.Get(record.Combine(f.Manifest, byOwnRule, f.Manifest.Top, []record.Filling{town}))).Seal
		if d := record.Decide(f.Manifest, total); d.Ground != record.QuorumMissed || d.CouldChange != want || d.PaperCouldChange != want {
			t.Errorf("with %d on paper: %+v", paper, d)
		}
	}
}

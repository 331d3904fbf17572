package record_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// A threeTowns has one question with the options a, b, c and blank, in towns of 40 voters beneath one office.
type threeTowns struct{ *federationtest.Federation }

func newThreeTowns(version int, rule federation.Rule) threeTowns {
	spec := federationtest.Flat(40, 40, 40)
	rule.Blank = []int{3}
	spec.Version, spec.Referenda = version, []federation.DraftReferendum{{ID: "site", Options: []string{"a", "b", "c", "blank"}, Rule: rule}}
	return threeTowns{federationtest.New(spec)}
}

// missedFloor is the tally of a town in which so many ballots were cast, and none was saved.
func missedFloor(m *federation.Manifest, ballots uint64) record.Tally {
	tally := record.NewTally(m, 0)
	tally.NotServed = ballots
	tally.CountDropped(m, ballots, 0)
	return tally
}

func (v threeTowns) seal(towns ...record.Tally) *record.SignedSeal {
	return rt.RollUp(v.Federation, 0, func(office int) record.Filling {
		if office == v.Manifest.Top {
			return record.Filling{}
		}
		return rt.SealedTally(v.Federation, 0, office, towns[office])
	})[v.Manifest.Top].Seal
}

func (v threeTowns) book(returns ...record.Figures) *record.Book {
	b := record.NewBook(v.Manifest, v.Manifest.Top, 0)
	for _, figures := range returns {
		must.Do(b.Add(rt.Returned(v.Federation, figures)))
	}
	return b
}

func counted(counts ...uint64) record.Tally { return record.Tally{Counts: counts} }

var (
	plurality  = federation.Rule{Proposal: federation.Plurality}
	twoOfThree = federation.Rule{AreaMajority: federation.MoreThanHalf, Areas: []federation.Area{{Office: 0, Weight: 1}, {Office: 1, Weight: 1}, {Office: 2, Weight: 1}}}
)

func withQuorum(rule federation.Rule, percent int) federation.Rule {
	rule.Quorum = federation.AtLeastPercent(percent)
	return rule
}

func TestNoOutcomeIsCertifiedThatDroppedBallotsCouldTurn(t *testing.T) {
	t.Parallel()
	none, majority := counted(0, 0, 0, 0), federation.Rule{}
	for name, c := range map[string]struct {
		rule          federation.Rule
		first, second record.Tally
		dropped       uint64
		want          string
	}{
		"all were dropped":           {majority, none, none, 19, "dropped-below-floor 19\noutcome undecided\n"},
		"they could tie":             {majority, counted(20, 9, 0, 0), none, 11, "outcome undecided\n"},
		"one too few to tie":         {majority, counted(20, 9, 0, 0), none, 10, "dropped-below-floor 10\noutcome carried\n"},
		"a tie would not pass":       {majority, counted(9, 20, 0, 0), none, 11, "outcome outvoted\n"},
		"they could be the quorum":   {withQuorum(majority, 25), counted(25, 0, 0, 0), none, 5, "outcome undecided\n"},
		"too few for the quorum":     {withQuorum(majority, 25), counted(25, 0, 0, 0), none, 4, "outcome quorum_missed\n"},
		"enough have cast a ballot":  {withQuorum(majority, 25), counted(5, 20, 0, 0), none, 5, "outcome outvoted\n"},
		"some have cast a ballot":    {withQuorum(majority, 25), none, none, 5, "outcome quorum_missed\n"},
		"one could win an area":      {twoOfThree, counted(40, 0, 0, 0), counted(9, 11, 0, 0), 1, "outcome undecided\n"},
		"their area is not needed":   {twoOfThree, counted(40, 0, 0, 0), counted(11, 9, 0, 0), 19, "outcome carried\n"},
		"a plurality":                {plurality, counted(5, 15, 5, 15), none, 0, "outcome chosen\nleader 1\n"},
		"a tie of two":               {plurality, counted(9, 5, 9, 0), none, 0, "outcome tie\nleader 0\nleader 2\n"},
		"a plurality without quorum": {withQuorum(plurality, 25), counted(5, 15, 5, 0), none, 0, "outcome quorum_missed\n"},
		"a plurality of blanks":      {plurality, counted(0, 0, 0, 20), none, 0, "outcome only_blanks\n"},
		"the third could catch up":   {plurality, counted(5, 15, 10, 0), none, 5, "outcome undecided\n"},
		"no other could catch up":    {plurality, counted(10, 15, 10, 0), none, 4, "outcome chosen\nleader 1\n"},
		"one ballot could end a tie": {plurality, counted(9, 5, 9, 0), none, 1, "outcome undecided\n"},
	} {
		for version := federation.LodgingVersion; version <= federation.Version; version++ {
			if c.rule.IsPlurality() && version < federation.LineageVersion {
				continue
			}
			v := newThreeTowns(version, c.rule)
			seal, b := v.seal(c.first, c.second, missedFloor(v.Manifest, c.dropped)), v.book()
			filing := must.Get(record.OpenFiling(v.Manifest, rt.Certified(v.Federation, must.Get(b.Certify(seal, ""))).Text))
			if err := b.Judge(filing, seal, nil); err != nil || !strings.Contains(string(filing.Text), c.want+"signature") {
				t.Errorf("%s, under manifest %d: %v\n%s", name, version, err, filing.Text)
			}
		}
	}
}

// spreads returns every way in which up to so many ballots can fall on four options.
func spreads(ballots uint64) (all [][]uint64) {
	for i := range uint64(4 * 4 * 4 * 4) {
		if spread := []uint64{i % 4, i / 4 % 4, i / 16 % 4, i / 64}; counted(spread...).Ballots() <= ballots {
			all = append(all, spread)
		}
	}
	return all
}

// The stated outcome is held against every way in which the dropped and the unopened ballots can have been cast.
func TestUndecidedAgreesWithTryingEveryBallot(t *testing.T) {
	t.Parallel()
	rng, seen := rand.New(random(9)), map[string]bool{}
	for _, rule := range []federation.Rule{{}, withQuorum(federation.Rule{}, 8), twoOfThree, plurality, withQuorum(plurality, 8)} {
		v := newThreeTowns(0, rule)
		m := v.Manifest
		outcome := func(towns ...[]uint64) string {
			var slots []record.Filling
			for office, counts := range towns {
				tally := record.Tally{Counts: counts, Tokens: counted(counts...).Ballots()}
				slots = append(slots, record.Filling{Seal: &record.SignedSeal{Seal: &record.Seal{Office: office, Tally: tally}}})
			}
			d := record.Decide(m, must.Get(record.Combine(m, 0, m.Top, slots)))
			return fmt.Sprint(d.Passed, d.Leaders)
		}
		for range 40 {
			online, unopened, dropped := []uint64{rng.Uint64N(7), rng.Uint64N(5), rng.Uint64N(3), 0}, 1+rng.Uint64N(3), 1+rng.Uint64N(2)
			all, settles := map[string]bool{}, false
			for _, paper := range spreads(unopened) {
				if counted(paper...).Ballots() < unopened {
					continue
				}
				these := map[string]bool{}
				for _, lost := range spreads(dropped) {
					these[outcome(online, paper, lost)], all[outcome(online, paper, lost)] = true, true
				}
				settles = settles || len(these) == 1
			}
			seal := v.seal(counted(online...), record.Tally{Counts: make([]uint64, 4), Paper: unopened}, missedFloor(m, dropped))
			b := v.book(rt.Uncounted(v.Federation, "M1", unopened, ""))
			d := b.Canvass().Decide(m, seal.Seal)
			passed, ground := d.Stated()
			_, mustCount := b.MustCount(seal.Seal)
			right := passed != nil && all[fmt.Sprint(d.Passed, d.Leaders)]
			if len(all) > 1 {
				right = ground == map[bool]string{true: record.AwaitsPaper, false: record.IsUndecided}[settles]
			}
			if seen[ground] = true; !right || mustCount != (ground == record.AwaitsPaper) {
				t.Fatalf("%v: %v with %d unopened and %d dropped can end as %v, and is %s. A count is due: %v", rule, online, unopened, dropped, all, ground, mustCount)
			}
		}
	}
	if !seen[record.IsUndecided] || !seen[record.AwaitsPaper] || !seen["carried"] || !seen["chosen"] {
		t.Errorf("only %v have come up", seen)
	}
}

func TestACertificateOfAnEarlierReleaseStandsUntilTheNext(t *testing.T) {
	t.Parallel()
	v := newThreeTowns(federation.LodgingVersion, federation.Rule{})
	seal, b := v.seal(counted(14, 16, 0, 0), counted(0, 0, 0, 0), missedFloor(v.Manifest, 11)), v.book()
	for version, want := range []string{2: "outvoted", 3: record.IsUndecided, 4: record.IsUndecided} {
		if want == "" {
			continue
		}
		filing := must.Get(record.OpenFiling(v.Manifest, rt.Certified(v.Federation, must.Get(b.CertifyAs(version, seal))).Text))
		must.Do(b.Add(filing))
		_, canvass, err := b.InForce(seal)
		d := canvass.Decide(v.Manifest, seal.Seal)
		if _, ground := d.Stated(); err != nil || ground != want || !d.CouldChange || filing.Outdated() != (version < 4) {
			t.Errorf("version %d: %s, %v", version, ground, err)
		}
	}
	today := newThreeTowns(0, federation.Rule{})
	expectRefusal(t, "an old certificate of a new vote", second(today.book().CertifyAs(2, today.seal(counted(1, 0, 0, 0), counted(0, 0, 0, 0), counted(0, 0, 0, 0)))), "cannot state")
}

func TestAGroupIsUndecidedOnlyIfDroppedBallotsCouldChangeTheAdoption(t *testing.T) {
	t.Parallel()
	m := itemManifest()
	votes := func(yes, no uint64) [2]record.Tally { return [2]record.Tally{online(yes, no, 0), missedFloor(m, 5)} }
	yes, no, open := votes(30, 1), votes(1, 30), votes(16, 15)
	for name, c := range map[string]struct {
		tallies [3][2]record.Tally
		want    record.Adoption
	}{
		"one text is open":                {[3][2]record.Tally{open, no, yes}, record.IsUndecided},
		"the tie-break is open":           {[3][2]record.Tally{yes, yes, open}, record.IsUndecided},
		"an open tie-break is not needed": {[3][2]record.Tally{yes, no, open}, record.AdoptsInitiative},
		"both texts are open":             {[3][2]record.Tally{open, open, {{Counts: make([]uint64, 2), Paper: 9}, missedFloor(m, 5)}}, record.IsUndecided},
		"the open text would lose":        {[3][2]record.Tally{open, yes, no}, record.AdoptsCounterProposal},
	} {
		if got := decideItem(m, c.tallies); got.Adopted != c.want || got.ByTieBreak { // in none of these have both texts passed
			t.Errorf("%s: %+v", name, got)
		}
	}
}

// Those left out would have carried it however they voted, but only by meeting the quorum. No paper can change that.
func TestAWithdrawalThatMayHaveCostTheQuorumAwaitsNoPaper(t *testing.T) {
	t.Parallel()
	v := newThreeTowns(0, withQuorum(federation.Rule{}, 70))
	seal := *v.seal(counted(40, 0, 0, 0), counted(40, 0, 0, 0), record.Tally{Counts: make([]uint64, 4), Uncounted: 40}).Seal
	seal.Withdrawn = 40
	if _, ground := record.Decide(v.Manifest, &seal).Stated(); ground != record.WasWithdrawn {
		t.Errorf("it is %s", ground)
	}
}

package record_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// A canton has the areas WEST, with A and the hamlet H in A's box, B and C, and EAST, with D. Its floor is 30.
type canton struct{ *federationtest.Federation }

func newCanton(paperPolls bool, rule func(*federation.Rule)) canton {
	q := federation.DraftReferendum{ID: "rail", Options: []string{"yes", "no"}, Rule: federation.Rule{Majority: federation.MoreThanHalf}}
	if paperPolls {
		q.PaperCloses = federationtest.Closes.Add(24 * time.Hour)
	}
	if rule != nil {
		rule(&q.Rule)
	}
	return canton{federationtest.New(federationtest.Spec{Referenda: []federation.DraftReferendum{q}, Offices: []federationtest.Office{
		{ID: "TOP"}, {ID: "WEST", Parent: "TOP"}, {ID: "EAST", Parent: "TOP"},
		{ID: "A", Parent: "WEST", Voters: 200, Reserve: 5, Places: []federation.Place{{ID: "H", Name: "Hamlet", Voters: 50}}},
		{ID: "B", Parent: "WEST", Voters: 100}, {ID: "C", Parent: "WEST", Voters: 100}, {ID: "D", Parent: "EAST", Voters: 100},
	}})}
}

func withAreas(r *federation.Rule) {
	r.Areas, r.AreaMajority = []federation.Area{{Office: 1, Weight: 1}, {Office: 2, Weight: 1}}, federation.MoreThanHalf
}

func (c canton) book(all ...record.Figures) *record.Book {
	b := record.NewBook(c.Manifest, 0, 0)
	for _, figures := range all {
		must.Do(b.Add(rt.Returned(c.Federation, figures)))
	}
	return b
}

// whole is book, with a return of no ballots from each other town.
func (c canton) whole(all ...record.Figures) *record.Book {
	for _, town := range c.book(all...).Unsettled(0) {
		if !slices.ContainsFunc(all, func(f record.Figures) bool { return f.Town == town }) {
			all = append(all, rt.PaperCount(c.Federation, town.ID(c.Manifest), 0, 0))
		}
	}
	return c.book(all...)
}

// seal has the tally at A, and no ballot elsewhere.
func (c canton) seal(atA record.Tally, failed ...string) *record.SignedSeal {
	return rt.RollUp(c.Federation, 0, func(office int) record.Filling {
		switch o := &c.Manifest.Offices[office]; {
		case slices.Contains(failed, o.ID):
			return rt.Failed(c.Federation, 0, office, "flooded")
		case o.ID == "A":
			return rt.SealedTally(c.Federation, 0, office, atA)
		case o.Municipal():
			return rt.Sealed(c.Federation, 0, office, 0, 0)
		}
		return record.Filling{}
	})[0].Seal
}

func online(yes, no, onPaper uint64) record.Tally {
	return record.Tally{Counts: []uint64{yes, no}, Paper: onPaper}
}

func expectRefusal(t *testing.T, what string, err error, words string) {
	t.Helper()
	if (err == nil) != (words == "") || err != nil && !strings.Contains(err.Error(), words) {
		t.Errorf("%s: got %v, want %q", what, err, words)
	}
}

func TestFiguresAreChecked(t *testing.T) {
	t.Parallel()
	f := newCanton(false, withAreas).Federation
	changed := func(change func(*record.Figures)) record.Figures {
		figures := rt.PaperCount(f, "A", 60, 40)
		change(&figures)
		return figures
	}
	for words, figures := range map[string]record.Figures{
		"":                          changed(func(f *record.Figures) { f.Registered++ }),
		"add up to 101":             changed(func(f *record.Figures) { f.Count.Contested++ }),
		"no town has":               changed(func(f *record.Figures) { f.Count.Blank, f.Count.Invalid = 1<<63, 1<<63 }),
		"more ballots than":         changed(func(f *record.Figures) { f.Registered-- }),
		"supersedes":                changed(func(f *record.Figures) { f.Revision++ }),
		"passes by":                 changed(func(f *record.Figures) { f.HandedTo = 1 }),
		"or to one above it":        changed(func(f *record.Figures) { f.HandedTo = 2 }),
		"the electorate is 150":     rt.PaperCount(f, "A", 156, 0),
		"the floor is 30":           rt.PaperCount(f, "B", 29, 0),
		"there are 29":              rt.Hosting(rt.PaperCount(f, "B", 20, 9), rt.Uncounted(f, "C", 9, "B")),
		"gives its own count":       rt.Uncounted(f, "B", 30, "A"),
		"another town in WEST":      rt.Uncounted(f, "B", 5, "D"),
		"of D can be counted only":  rt.Uncounted(f, "D", 5, "D"),
		"each once and with 1 to 2": rt.Hosting(rt.PaperCount(f, "B", 50, 9), rt.Uncounted(f, "C", 9, "B"), rt.Uncounted(f, "C", 9, "B")),
	} {
		_, err := record.NewReturn(f.Manifest, figures)
		expectRefusal(t, "a return", err, words)
	}
}

func someFilings(c canton) []record.Filing {
	guest := rt.Uncounted(c.Federation, "H", 7, "B")
	b := c.whole(guest, rt.Hosting(rt.PaperCount(c.Federation, "B", 40, 10), guest), rt.Revised(rt.Uncounted(c.Federation, "C", 3, ""), 2))
	return append(b.Filings(), rt.Certified(c.Federation, must.Get(b.Certify(c.seal(online(0, 0, 0)), ""))))
}

func FuzzOpenFiling(f *testing.F) {
	c := newCanton(true, nil)
	signed := someFilings(c)
	for _, filing := range signed {
		f.Add(filing.Text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		_, err := record.OpenFiling(c.Manifest, text)
		if known := slices.ContainsFunc(signed, func(f record.Filing) bool { return bytes.Equal(f.Text, text) }); known != (err == nil) {
			t.Errorf("%q gives %v", text, err)
		}
	})
}

func TestNoByteOfAFilingCanChange(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	for _, filing := range someFilings(c) {
		for i := range filing.Text {
			text := slices.Clone(filing.Text)
			text[i] ^= 1
			for _, text := range [][]byte{text, filing.Text[:i]} {
				if _, err := record.OpenFiling(c.Manifest, text); err == nil {
					t.Fatalf("%q passes", text)
				}
			}
		}
	}
}

// Random returns have rivals, and hosts and guests that disagree.
func TestTheSumsHaveEachBallotOnceInAnyOrder(t *testing.T) {
	t.Parallel()
	c, ids := newCanton(true, nil), []string{"A", "H", "B", "C", "D"}
	joint := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var filings []record.Filing
		for range 4 {
			two := random.Perm(len(ids))
			guest := rt.Uncounted(c.Federation, ids[two[0]], 1+random.Uint64N(2), ids[two[1]])
			alone := rt.PaperCount(c.Federation, ids[two[1]], 30, random.Uint64N(9))
			for _, figures := range []record.Figures{guest, rt.Hosting(alone, guest), alone} {
				if figures.Revision, figures.Reason = 1+random.IntN(4), "Again"; random.IntN(3) > 0 {
					filings = append(filings, must.Get(record.NewReturn(c.Manifest, figures)).Filing())
				}
			}
		}
		var sums []record.PaperSum
		for range 3 {
			b := c.book()
			for _, i := range random.Perm(2 * len(filings)) {
				_ = b.Add(filings[i/2])
			}
			sums = append(sums, b.Canvass().Sums[0])
			if r := b.Settled(rt.Town(c.Federation, "H")); r != nil && r.Host != nil {
				joint++
			}
		}
		if s := sums[0]; !reflect.DeepEqual(sums, []record.PaperSum{s, s, s}) || s.Turnout() != s.Received {
			t.Fatalf("seed %d: %+v", seed, sums)
		}
	}
	if joint == 0 {
		t.Error("no guest was ever counted")
	}
}

func TestNoRecountShowsANeighbourBySubtraction(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	h, b := rt.Uncounted(f, "H", 7, "A"), rt.Uncounted(f, "B", 25, "A")
	alone, withH := rt.PaperCount(f, "A", 60, 40), rt.Hosting(rt.PaperCount(f, "A", 67, 40), h)
	for name, test := range map[string]struct {
		returns []record.Figures
		refusal string
	}{
		"adding one":        {[]record.Figures{alone, withH}, "would show"},
		"dropping one":      {[]record.Figures{withH, alone}, "would show"},
		"by a detour":       {[]record.Figures{alone, rt.PaperCount(f, "A", 0, 0), withH}, "number 1 of A would show"},
		"exchanging one":    {[]record.Figures{withH, rt.Hosting(rt.PaperCount(f, "A", 85, 40), b)}, "would show"},
		"adding a floor":    {[]record.Figures{alone, rt.Hosting(rt.PaperCount(f, "A", 92, 40), h, b)}, ""},
		"the same again":    {[]record.Figures{withH, rt.Hosting(rt.PaperCount(f, "A", 66, 42), h)}, ""},
		"whose they were":   {[]record.Figures{rt.PaperCount(f, "A", 67, 40), withH}, ""},
		"after none at all": {[]record.Figures{rt.PaperCount(f, "A", 0, 0), withH}, ""},
	} {
		for i := range test.returns {
			test.returns[i].Revision = i + 1
		}
		last := len(test.returns) - 1
		expectRefusal(t, name, c.book(test.returns[:last]...).CheckRevision(rt.Returned(f, test.returns[last]).Return), test.refusal)
	}
}

func TestTheTownsOfABoxAreCheckedTogether(t *testing.T) {
	t.Parallel()
	f := newCanton(true, nil).Federation
	b := record.NewBook(f.Manifest, f.Office("A"), 0)
	excess := rt.Revised(rt.PaperCount(f, "A", 72, 0), 3)
	excess.Registered = 65
	for i, step := range []struct {
		record.Figures
		refusal string
	}{
		{rt.PaperCount(f, "A", 101, 0), "would have 101"},
		{rt.PaperCount(f, "A", 60, 0), ""},
		{rt.PaperCount(f, "H", 39, 0), "would have 99"},
		{rt.PaperCount(f, "H", 40, 0), ""},
		{rt.Revised(rt.PaperCount(f, "A", 65, 0), 2), "would have 105"},
		{rt.Revised(rt.PaperCount(f, "H", 35, 0), 2), ""},
		{rt.Revised(rt.PaperCount(f, "A", 65, 0), 2), ""},
		{excess, "107 ballots on paper and 100 online"},
	} {
		filing := rt.Returned(f, step.Figures)
		err := b.CheckRegister(filing.Return, record.Register{Paper: 100, Tokens: 100})
		if expectRefusal(t, string(rune('1'+i)), err, step.refusal); err == nil {
			must.Do(b.Add(filing))
		}
	}
}

func TestTheOutcomeIsOfOnlineAndPaperTogether(t *testing.T) {
	t.Parallel()
	quorum := func(r *federation.Rule) { r.Quorum = federation.MoreThanHalf }
	f := newCanton(false, nil).Federation
	spoilt := rt.PaperCount(f, "B", 0, 0)
	spoilt.Registered, spoilt.Received, spoilt.Count = 51, 51, &record.PaperCount{Options: []uint64{0, 0}, Blank: 40, Invalid: 9, Contested: 2}
	for name, test := range map[string]struct {
		polls, whole bool
		rule         func(*federation.Rule)
		online       record.Tally
		failed       []string
		returns      []record.Figures
		ground       string
		couldChange  bool
	}{
		"paper turns it":           {online: online(40, 10, 60), returns: []record.Figures{rt.PaperCount(f, "A", 10, 50)}, ground: "outvoted"},
		"some paper is out":        {online: online(40, 10, 100), returns: []record.Figures{rt.PaperCount(f, "A", 10, 50)}, ground: "awaits_paper", couldChange: true},
		"too little is out":        {online: online(40, 10, 69), returns: []record.Figures{rt.PaperCount(f, "A", 10, 50)}, ground: "outvoted"},
		"the polls are to come":    {polls: true, rule: quorum, online: online(40, 10, 0), ground: "awaits_paper", couldChange: true},
		"nobody came to the polls": {polls: true, whole: true, rule: quorum, online: online(40, 10, 0), ground: "quorum_missed"},
		"spoilt paper is turnout":  {polls: true, whole: true, rule: quorum, online: online(150, 50, 0), returns: []record.Figures{spoilt}, ground: "carried"},
		"one short of the quorum":  {polls: true, whole: true, rule: quorum, online: online(150, 49, 0), returns: []record.Figures{spoilt}, ground: "quorum_missed"},
		"contested ballots":        {polls: true, whole: true, online: online(21, 20, 0), returns: []record.Figures{spoilt}, ground: "carried", couldChange: true},
		"paper wins an area":       {polls: true, whole: true, rule: withAreas, online: online(90, 0, 0), returns: []record.Figures{rt.PaperCount(f, "D", 16, 15)}, ground: "carried"},
		"paper loses an area":      {polls: true, whole: true, rule: withAreas, online: online(90, 0, 0), returns: []record.Figures{rt.PaperCount(f, "D", 15, 15)}, ground: "areas_missed"},
		"unopened ballots decide":  {polls: true, whole: true, online: online(21, 20, 0), returns: []record.Figures{rt.Uncounted(f, "D", 1, "")}, ground: "awaits_paper", couldChange: true},
		"a failed area has paper": {
			polls: true, whole: true, rule: withAreas, online: online(90, 0, 0), failed: []string{"EAST"},
			returns: []record.Figures{rt.Via(rt.PaperCount(f, "D", 60, 10), 0)}, ground: "carried",
		},
		"its online voters are missing": {
			polls: true, whole: true, rule: withAreas, online: online(90, 0, 0), failed: []string{"D"},
			returns: []record.Figures{rt.Via(rt.PaperCount(f, "D", 50, 10), 0)}, ground: "carried", couldChange: true,
		},
	} {
		c := newCanton(test.polls, test.rule)
		b := c.book(test.returns...)
		if test.whole {
			b = c.whole(test.returns...)
		}
		d := b.Canvass().Decide(c.Manifest, c.seal(test.online, test.failed...).Seal)
		if _, ground := d.Stated(); ground != test.ground || d.CouldChange != test.couldChange {
			t.Errorf("%s: %s, %+v", name, ground, d)
		}
	}
}

func TestOnlyAWholeCountIsCertified(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f, seal, withGap := c.Federation, c.seal(online(150, 10, 0)), c.seal(online(150, 10, 0), "D")
	butD := c.whole().Prefix(4)
	for words, err := range map[string]error{
		"":                         second(butD.Certify(withGap, "The ballots burnt")),
		"such as D":                second(butD.Certify(seal, "No time")),
		"It takes a reason":        second(butD.Certify(withGap, "")),
		"of B does not count":      second(c.whole(rt.Uncounted(f, "B", 3, "C")).Certify(seal, "")),
		"of C does not count":      second(c.whole(rt.PaperCount(f, "C", 30, 0), rt.Via(rt.PaperCount(f, "C", 30, 0), 0)).Certify(seal, "")),
		"could change the outcome": second(c.whole(rt.Uncounted(f, "B", 3, "")).Certify(c.seal(online(20, 20, 0)), "")),
	} {
		expectRefusal(t, "certifying", err, words)
	}
}

func second[T any](_ T, err error) error { return err }

func TestACertifiedResultStandsUntilTheNextCertificate(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f, seal := c.Federation, c.seal(online(20, 20, 0))
	b := c.whole(rt.PaperCount(f, "B", 30, 10))
	expect := func(ground record.Ground) {
		t.Helper()
		_, canvass, err := b.InForce(seal)
		if err != nil || !canvass.Certified || canvass.Decide(f.Manifest, seal.Seal).Ground != ground {
			t.Fatalf("not certified as %v: %v", ground, err)
		}
	}
	first, recount := rt.Certified(f, must.Get(b.Certify(seal, ""))), rt.Returned(f, rt.Revised(rt.PaperCount(f, "B", 10, 30), 2))
	overtaken := b.Prefix(b.Len())
	must.Do(errors.Join(b.CheckNext(first), b.Add(first), b.Add(recount), overtaken.Add(recount)))
	expect(record.Carried)
	must.Do(b.Add(rt.Certified(f, must.Get(b.Certify(seal, "")))))
	expect(record.Outvoted)

	expectRefusal(t, "filing it behind a recount", overtaken.CheckNext(first), "no longer those")
	must.Do(overtaken.Add(first))
	expectRefusal(t, "reading it there", second(overtaken.Certified(first.Certificate, seal)), "does not say")
	expectRefusal(t, "with another seal", second(b.Certified(first.Certificate, c.seal(online(20, 20, 1)))), "does not say")
}

func TestTheFloorYieldsOnlyToTheOutcome(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f, tied := c.Federation, c.seal(online(20, 20, 0)).Seal
	unopened, opened := rt.Uncounted(f, "B", 3, ""), rt.Returned(f, rt.Via(rt.Revised(rt.PaperCount(f, "B", 2, 1), 2), 0)).Return
	for words, err := range map[string]error{
		"":                          c.whole(unopened).CheckDecisive(opened, tied),
		"returned as unopened":      c.whole().CheckDecisive(opened, tied),
		"other towns have yet":      c.book(unopened).CheckDecisive(opened, tied),
		"cannot change the outcome": c.whole(unopened).CheckDecisive(opened, c.seal(online(24, 20, 0)).Seal),
	} {
		expectRefusal(t, "opening", err, words)
	}
}

// The town's office took some returns and died. Its officials then handed some to the district, and the office came back.
func TestNoReturnSupersedesOneThatItsOfficialsDidNotKnow(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f, town := c.Federation, rt.Town(c.Federation, "B")
	for _, n := range []struct{ delivered, stuck, passedBy int }{{0, 1, 1}, {0, 2, 1}, {1, 2, 1}, {1, 1, 2}, {2, 5, 2}} {
		var all []record.Figures
		for i := range n.delivered + n.stuck {
			all = append(all, rt.Revised(rt.PaperCount(f, "B", 30, 0), i+1))
		}
		for i := range n.passedBy {
			all = append(all, rt.Via(rt.Revised(rt.PaperCount(f, "B", 0, 30), n.delivered+i+1), 0))
		}
		b := c.book(all...)
		if r := b.Standing(town); r != nil {
			t.Errorf("%+v: number %d stands", n, r.Revision)
		}
		settling := func(revision int) record.Filing {
			return rt.Returned(f, rt.Via(rt.Revised(rt.PaperCount(f, "B", 1, 29), revision), 0))
		}
		next := record.NextRevision(b.Returns(town))
		expectRefusal(t, "one that would not stand", b.CheckNext(settling(next-1)), "already")
		must.Do(errors.Join(b.CheckNext(settling(next)), b.Add(settling(next))))
		if r := b.Standing(town); r == nil || r.Revision != next {
			t.Errorf("%+v: number %d does not settle it", n, next)
		}
	}
}

func TestATownThatStatesItsWholeBoxHidesNoReturn(t *testing.T) {
	t.Parallel()
	c := newCanton(false, nil)
	seal, town := c.seal(online(20, 20, 75)), rt.PaperCount(c.Federation, "A", 25, 15)
	town.Registered = 75
	if _, ground := c.book(town).Canvass().Decide(c.Manifest, seal.Seal).Stated(); ground != record.AwaitsPaper {
		t.Errorf("it is %s without the hamlet's 35 ballots", ground)
	}
	expectRefusal(t, "without the hamlet", second(c.book(town).Certify(seal, "")), "such as H")
	expectRefusal(t, "with every ballot", second(c.book(rt.PaperCount(c.Federation, "A", 60, 15)).Certify(seal, "")), "")
}

// The box's log has 40 residents of A on paper and 35 of H.
func TestEachTownOfABoxIsHeldToItsOwnRegistered(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	log := record.Register{Paper: 75, ByTown: []uint64{40, 35}}
	b, excess := c.book(rt.PaperCount(c.Federation, "H", 30, 0)), rt.Returned(c.Federation, rt.PaperCount(c.Federation, "A", 45, 0))
	expectRefusal(t, "five more ballots than A has registered", b.CheckRegister(excess.Return, log), "A itself has 40")
	expectRefusal(t, "the same, past the office", b.CheckWithinRegister(excess.Return, log), "A itself has 40")
	expectRefusal(t, "five fewer than H has", c.book().CheckRegister(b.Filings()[0].Return, log), "H itself has 35")
}

func TestNoCertificateIsTakenOfMorePaperVotersThanASealHas(t *testing.T) {
	t.Parallel()
	v := newThreeTowns(0, federation.Rule{})
	seal, b := v.seal(counted(0, 0, 0, 0), counted(0, 0, 0, 0), counted(0, 0, 0, 0)), v.book(rt.PaperCount(v.Federation, "M0", 20, 15, 0, 0))
	expectRefusal(t, "a return that its own office took", b.Judge(rt.Certified(v.Federation, must.Get(b.Certify(seal, ""))), seal, nil), "M0 has 0 residents registered")
}

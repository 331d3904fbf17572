package record_test

import (
	"errors"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

func expectAwaited(t *testing.T, m *federation.Manifest, b *record.Book, seal *record.SignedSeal, town string) {
	t.Helper()
	if _, ground := b.Canvass().Decide(m, seal.Seal).Stated(); ground != record.AwaitsPaper {
		t.Errorf("it is %s without the ballots of %s", ground, town)
	}
	expectRefusal(t, "certifying", second(b.Certify(seal, "No time")), "such as "+town)
}

func TestATypedFigureHidesNoOtherTownsBallots(t *testing.T) {
	t.Parallel()
	c := newCanton(false, nil)
	mistyped := rt.Via(rt.PaperCount(c.Federation, "B", 20, 10), 0)
	mistyped.Registered = 80
	expectAwaited(t, c.Manifest, c.book(mistyped), c.seal(online(0, 0, 80)), "A")
}

func TestATownWhoseOnlyVotersAreNewcomersOwesAReturn(t *testing.T) {
	t.Parallel()
	spec := federationtest.WithClasses(25, 6, 7, 5)
	spec.Offices[1].Cohorts = []federation.Cohort{
		{Headcount: federation.Headcount{Reserve: 3}}, {Class: federationtest.Foreign, Headcount: federation.Headcount{Voters: 5}},
	}
	f := federationtest.New(spec)
	seal := rt.RollUp(f, 0, func(office int) record.Filling {
		if office == f.Manifest.Top {
			return record.Filling{}
		}
		newcomers := uint64(2 * office)
		return rt.SealedTally(f, 0, office, record.Tally{Counts: []uint64{0, 0, 0}, Paper: newcomers, Roll: record.RollChanges{Newcomers: newcomers}})
	})[f.Manifest.Top].Seal
	b := record.NewBook(f.Manifest, f.Manifest.Top, 0)
	expectAwaited(t, f.Manifest, b, seal, "M1")
	expectRefusal(t, "its return", second(record.NewReturn(f.Manifest, rt.Uncounted(f, "M1", 2, ""))), "")
}

func TestNewcomersAfterTheSealAreAwaited(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	b := c.book(rt.PaperCount(f, "A", 52, 0), rt.PaperCount(f, "B", 0, 0), rt.PaperCount(f, "C", 0, 0), rt.PaperCount(f, "D", 0, 0))
	expectAwaited(t, c.Manifest, b, c.seal(online(0, 0, 0)), "H")
}

func TestNoReturnPassesByTheSealOfItsOffice(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	sealed := rt.RollUp(f, 0, func(office int) record.Filling {
		if !c.Manifest.Offices[office].Municipal() {
			return record.Filling{}
		}
		return rt.Sealed(f, 0, office, 30, 10)
	})
	for _, via := range []int{0, f.Office("EAST")} {
		for ballots, words := range map[uint64]string{60: "", 61: "61 ballots on paper and 40 online"} {
			figures := rt.Via(rt.PaperCount(f, "D", ballots, 0), via)
			expectRefusal(t, "taking it", record.NewBook(c.Manifest, via, 0).Judge(rt.Returned(f, figures), sealed[via].Seal, nil), words)
			expectRefusal(t, "certifying it", second(c.whole(figures).Certify(sealed[0].Seal, "")), words)
		}
	}
}

func TestNoRivalFromAThirdOfficeIsDropped(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	first := rt.PaperCount(c.Federation, "B", 30, 0)
	b := c.book(first, rt.Via(first, 1), rt.Revised(first, 3), rt.Via(rt.PaperCount(c.Federation, "B", 0, 30), 0))
	if r := b.Standing(first.Town); r != nil {
		t.Errorf("number %d stands, although it was made without knowing of the last word", r.Revision)
	}
}

func contesting(f record.Figures, envelopes uint64) record.Figures {
	if f.Registered, f.Received = f.Registered+envelopes, f.Received+envelopes; f.Count == nil {
		f.SetAside = envelopes
	} else {
		f.Count.Contested = envelopes
	}
	return f
}

func TestContestedEnvelopesHideNoChoice(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	padded := contesting(rt.PaperCount(f, "B", 1, 0), 29)
	expectRefusal(t, "one opened ballot", second(record.NewReturn(c.Manifest, padded)), "the floor is 30")
	padded.Version1 = true
	expectRefusal(t, "the same in an old book", second(record.OpenFiling(c.Manifest, rt.Returned(f, padded).Text)), "")

	guest := rt.Uncounted(f, "B", 1, "C")
	b := c.whole(contesting(guest, 29), rt.Hosting(rt.PaperCount(f, "C", 30, 1), guest), contesting(rt.Uncounted(f, "D", 29, ""), 2))
	for _, filing := range b.Filings() {
		must.Get(record.OpenFiling(c.Manifest, filing.Text))
	}
	if s := b.Canvass().Sums[0]; s.Settled != 5 || s.Contested != 31 || s.Unopened != 29 || s.Turnout() != s.Received {
		t.Errorf("the true counts add up to %+v", s)
	}
}

func (c canton) opened(town string, yes, no uint64) record.Filing {
	return rt.Returned(c.Federation, rt.Via(rt.Revised(rt.PaperCount(c.Federation, town, yes, no), 2), 0))
}

func TestOnlyTheBallotsThatCanMatterAreOpened(t *testing.T) {
	t.Parallel()
	c := newCanton(true, withAreas)
	b, seal := c.whole(rt.Uncounted(c.Federation, "B", 9, ""), rt.Uncounted(c.Federation, "D", 3, "")), c.seal(online(90, 10, 0))
	expectRefusal(t, "certifying", second(b.Certify(seal, "")), "those of D must be counted")
	expectRefusal(t, "in the area that is won", b.Judge(c.opened("B", 9, 0), seal, nil), "cannot change the outcome")
	expectRefusal(t, "in the other", b.Judge(c.opened("D", 2, 1), seal, nil), "")
}

func TestNoBallotIsOpenedWhileAFailedTownsReturnMayCome(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	b, seal := c.whole(rt.Uncounted(c.Federation, "B", 1, "")).Prefix(4), c.seal(online(20, 20, 0), "D")
	opened := c.opened("B", 1, 0)
	expectRefusal(t, "opening", b.Judge(opened, seal, nil), "D, whose office has failed")
	waiver := rt.Certified(c.Federation, must.Get(b.Certify(seal, "Its ballots burnt")))
	must.Do(errors.Join(b.Judge(waiver, seal, nil), b.Add(waiver), b.Judge(opened, seal, nil), b.Add(opened)))
	if due := must.Get(b.Certify(seal, "Its ballots burnt")); b.LastCertificate() != nil || due.Outcome != "carried" {
		t.Errorf("the waiver passes for a certificate, or the outcome is %s", due.Outcome)
	}
}

func TestAWithdrawnTownsEmptyReturnLeavesEachOfItsVotersOutOnce(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	sealsWith := func(lead uint64) []record.Filling {
		return rt.RollUp(f, 0, func(office int) record.Filling {
			switch c.Manifest.Offices[office].ID {
			case "A":
				return rt.Sealed(f, 0, office, lead, 0)
			case "B", "D":
				return rt.Sealed(f, 0, office, 0, 0)
			case "C":
				seal := *rt.SealedTally(f, 0, office, record.Tally{Counts: []uint64{0, 0}, Paper: 40, Uncounted: 60}).Seal.Seal
				seal.Withdrawn = seal.Electorate
				return record.Filling{Seal: rt.Sign(f, &seal)}
			}
			return record.Filling{}
		})
	}
	sealWith := func(lead uint64) *record.SignedSeal { return sealsWith(lead)[0].Seal }
	if above := sealsWith(0)[c.Manifest.Offices[f.Office("C")].Parent].Seal; record.Decide(c.Manifest, above.Seal).Withdrawn {
		t.Error("the vote is called withdrawn in an area, which has no outcome of its own")
	}
	empty := rt.PaperCount(f, "C", 0, 0)
	empty.Registered, empty.Withdrawn = 40, true
	expectRefusal(t, "at its office", record.NewBook(c.Manifest, f.Office("C"), 0).Judge(rt.Returned(f, empty), nil, &record.Register{Paper: 40, Withdrawn: true}), "")
	expectRefusal(t, "a lead of 101", second(c.whole(empty).Certify(sealWith(101), "")), "")
	expectRefusal(t, "a lead of 100", second(c.whole(empty).Certify(sealWith(100), "")), "was withdrawn")

	typed, unused := rt.Via(empty, 0), rt.PaperCount(f, "B", 0, 0)
	typed.Registered, unused.Registered = 0, 6
	expectRefusal(t, "without its log's figure", c.book().CheckWithinRegister(rt.Returned(f, typed).Return, record.Register{Paper: 40, Withdrawn: true}), "has 40 residents")
	typed.Logged = 40
	expectRefusal(t, "with a typed 0", second(c.whole(typed).Certify(sealWith(100), "")), "was withdrawn")
	expectRefusal(t, "beside a town whose paper nobody cast", second(c.whole(empty, unused).Certify(sealWith(101), "")), "")
	for b, want := range map[*record.Book]string{
		c.book(empty): record.AwaitsPaper, c.whole(empty, rt.Uncounted(f, "B", 5, "")): record.AwaitsPaper, c.whole(empty): record.WasWithdrawn,
	} {
		if _, ground := b.Canvass().Decide(c.Manifest, sealWith(100).Seal).Stated(); ground != want {
			t.Errorf("with %d returns it is %s, and not %s", b.Len(), ground, want)
		}
	}

	b, seal, opened := c.whole(empty, rt.Uncounted(f, "B", 5, "")), sealWith(100), c.opened("B", 3, 2)
	expectRefusal(t, "with unopened ballots", second(b.Certify(seal, "")), "those of B must be counted")
	expectRefusal(t, "where they cannot save the vote", b.Judge(opened, sealWith(0), nil), "cannot change the outcome")
	must.Do(errors.Join(b.Judge(opened, seal, nil), b.Add(opened), second(b.Certify(seal, ""))))
}

func TestSubtractionIsJudgedOnEveryTownsCounts(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	host := func(town string, yes uint64, guests ...string) record.Figures {
		figures := rt.PaperCount(f, town, yes, 0)
		for _, guest := range guests {
			figures = rt.Hosting(figures, rt.Uncounted(f, guest, map[string]uint64{"A": 15, "H": 1, "B": 15, "C": 15, "D": 15}[guest], town))
		}
		return figures
	}
	for name, test := range map[string]struct {
		published []record.Figures
		next      record.Figures
		refusal   string
	}{
		"a new host adds one":      {[]record.Figures{host("A", 30, "B")}, host("B", 31, "A", "H"), "number 1 of A would show"},
		"two counts and one more":  {[]record.Figures{host("A", 30, "B"), host("C", 30, "D")}, host("B", 61, "A", "H", "C", "D"), "and others"},
		"a new host of the same":   {[]record.Figures{host("A", 30, "B")}, host("B", 30, "A"), ""},
		"one of two rivals, again": {[]record.Figures{host("A", 40), host("A", 41, "H")}, rt.Revised(host("A", 41, "H"), 3), ""},
	} {
		expectRefusal(t, name, c.book(test.published...).CheckRevision(rt.Returned(f, test.next).Return), test.refusal)
	}
}

func TestADecisiveRecountMayChangeItsGuestsNumber(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	guest, fewer := rt.Uncounted(f, "B", 15, "C"), rt.Revised(rt.Uncounted(f, "B", 14, "C"), 2)
	b := c.whole(guest, rt.Hosting(rt.PaperCount(f, "C", 16, 14), guest), fewer)
	recount := rt.Returned(f, rt.Via(rt.Revised(rt.Hosting(rt.PaperCount(f, "C", 15, 14), fewer), 2), 0))
	expectRefusal(t, "where it decides", b.Judge(recount, c.seal(online(20, 20, 0)), nil), "")
	expectRefusal(t, "where it does not", b.Judge(recount, c.seal(online(60, 0, 0)), nil), "cannot change the outcome")
}

func TestADecisiveCountShowsNoFormerGuest(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f, seal := c.Federation, c.seal(online(20, 20, 0))
	guest := rt.Uncounted(f, "B", 2, "C")
	takenBack := []record.Figures{guest, rt.Hosting(rt.PaperCount(f, "C", 16, 14), guest), rt.Revised(rt.Uncounted(f, "B", 2, ""), 2), rt.Revised(rt.Uncounted(f, "C", 28, ""), 3)}
	next := func(figures record.Figures) record.Filing { return rt.Returned(f, rt.Via(rt.Revised(figures, 4), 0)) }
	alone := next(rt.PaperCount(f, "C", 16, 12))
	expectRefusal(t, "alone", c.whole(takenBack...).Judge(alone, seal, nil), "only with those again")
	expectRefusal(t, "certifying", second(c.whole(takenBack...).Certify(seal, "")), "only with those again")

	back := c.whole(append(takenBack, rt.Revised(guest, 3))...)
	expectRefusal(t, "together, below the floor", back.Judge(next(contesting(rt.Hosting(rt.PaperCount(f, "C", 15, 12), guest), 3)), seal, nil), "")

	other := rt.Uncounted(f, "D", 2, "C")
	misnamed := c.whole(append(takenBack, rt.Uncounted(f, "D", 2, ""), rt.Revised(rt.Hosting(rt.PaperCount(f, "C", 16, 14), other), 2))...)
	expectRefusal(t, "a guest that was misnamed", misnamed.Judge(next(rt.PaperCount(f, "B", 2, 0)), c.seal(online(50, 20, 0)), nil), "")
}

func TestADecisiveRecountKeepsItsGuestsEnvelopesInTheQuorum(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	quorum := must.Get(federation.ParseShare("at least 40%"))
	c.Manifest.Referenda[0].Rule.Quorum = quorum
	guest := rt.Uncounted(f, "B", 15, "C")
	hosting := func(yes uint64) record.Figures { return rt.Hosting(rt.PaperCount(f, "C", yes, 14), guest) }
	blanks := rt.PaperCount(f, "D", 0, 0)
	blanks.Count.Blank = quorum.Of(c.Manifest.Electorate(0, 0)) - 100 - 32
	blanks.Registered, blanks.Received = blanks.Count.Blank, blanks.Count.Blank
	seal := c.seal(online(50, 50, 0))
	b := c.whole(contesting(guest, 2), hosting(16), blanks)
	recount := rt.Returned(f, rt.Via(rt.Revised(contesting(hosting(13), 3), 2), 0))
	expectRefusal(t, "the recount", b.Judge(recount, seal, nil), "")
}

func TestAFailedTownsReturnThatAwaitsARecountIsAwaited(t *testing.T) {
	t.Parallel()
	c := newCanton(false, nil)
	f, seal := c.Federation, c.seal(online(30, 10, 4), "D")
	guest := rt.Uncounted(f, "A", 3, "D")
	count := rt.Via(rt.Hosting(rt.PaperCount(f, "D", 8, 55), guest), 0)
	for name, b := range map[string]*record.Book{
		"after its guest's recount": c.book(guest, count, rt.Revised(rt.Uncounted(f, "A", 4, "D"), 2)),
		"beside a rival":            c.book(rt.Via(rt.PaperCount(f, "D", 8, 55), 0), rt.Via(rt.PaperCount(f, "D", 9, 54), f.Office("EAST"))),
	} {
		if _, ground := b.Canvass().Decide(c.Manifest, seal.Seal).Stated(); ground != record.AwaitsPaper {
			t.Errorf("%s it is %s without the ballots of D", name, ground)
		}
		if left := b.Canvass().Turnout(c.Manifest, seal.Seal, 0); left.Awaited != 104 || left.Missing != 0 {
			t.Errorf("%s %d are awaited and %d missing", name, left.Awaited, left.Missing)
		}
	}
	if _, ground := c.book().Canvass().Decide(c.Manifest, seal.Seal).Stated(); ground != "carried" {
		t.Errorf("it is %s, although the failed town has made no return", ground)
	}
}

func TestMixedBallotsThatFallShortAreCountedTogetherIfTheyDecide(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f, tied := c.Federation, c.seal(online(20, 20, 0))
	guest, unopened := rt.Uncounted(f, "B", 14, "C"), contesting(rt.Uncounted(f, "C", 15, ""), 1)
	joint := rt.Returned(f, rt.Via(rt.Revised(contesting(rt.Hosting(rt.PaperCount(f, "C", 9, 20), guest), 1), 2), 0))
	b := c.whole(guest, unopened)
	expectRefusal(t, "where they cannot matter", b.Judge(joint, c.seal(online(30, 0, 0)), nil), "cannot change the outcome")
	expectRefusal(t, "before the others are in", c.book(guest, unopened).Judge(joint, tied, nil), "too few ballots")
	expectRefusal(t, "where they decide", errors.Join(b.Judge(joint, tied, nil), b.Add(joint), second(b.Certify(tied, ""))), "")

	apart := c.whole(guest, unopened, rt.Revised(rt.Uncounted(f, "B", 14, ""), 2))
	expectRefusal(t, "without the guest's word", apart.Judge(joint, tied, nil), "neighbours that name it")
	expectRefusal(t, "certifying", second(apart.Certify(tied, "")), "names that neighbour again")

	shown := c.whole(unopened, rt.Uncounted(f, "B", 14, ""), c.opened("B", 0, 14).Return.Figures, rt.Revised(guest, 3))
	expectRefusal(t, "with a guest that was counted alone", shown.Judge(joint, tied, nil), "number 2 of B would show")
}

func TestAGuestThatHasLeftIsToldToNameItsHostAgain(t *testing.T) {
	t.Parallel()
	c := newCanton(true, nil)
	f := c.Federation
	guest := rt.Uncounted(f, "B", 2, "C")
	b := c.whole(guest, rt.Hosting(rt.PaperCount(f, "C", 30, 14), guest), rt.Revised(rt.Uncounted(f, "B", 2, ""), 2))
	expectRefusal(t, "certifying", second(b.Certify(c.seal(online(20, 20, 0)), "")), "B must name C again")
}

func TestAFailedHostOpensNoBallotsOfAVoidVote(t *testing.T) {
	t.Parallel()
	c := newCanton(false, nil)
	f := c.Federation
	guest, unopened := rt.Uncounted(f, "A", 14, "D"), rt.Via(contesting(rt.Uncounted(f, "D", 15, ""), 1), 0)
	joint := rt.Via(rt.Revised(contesting(rt.Hosting(rt.PaperCount(f, "D", 29, 0), guest), 1), 2), 0)
	taken := 0
	for lead := uint64(125); lead < 180; lead++ {
		seal := rt.RollUp(f, 0, func(office int) record.Filling {
			switch o := &c.Manifest.Offices[office]; {
			case o.ID == "A":
				return rt.SealedTally(f, 0, office, online(lead, 0, 14))
			case o.ID == "D":
				return rt.Failed(f, 0, office, "flooded")
			case !o.Municipal():
				return record.Filling{}
			}
			sealed := rt.Sealed(f, 0, office, 0, 0)
			if office == f.Office("C") {
				sealed.Seal.Withdrawn, sealed.Seal.Uncounted = 100, 100
			}
			return sealed
		})[0].Seal
		if c.book(guest, unopened).Judge(rt.Returned(f, joint), seal, nil) != nil {
			continue
		}
		if taken++; c.book(guest, joint).Canvass().Decide(c.Manifest, seal.Seal).IsVoid() {
			t.Errorf("with a lead of %d they are opened, although the vote is void even if all are for it", lead)
		}
	}
	if taken == 0 {
		t.Error("they are never opened")
	}
}

package record_test

import (
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// An olderVote has a manifest of version 5, and three towns in one province of one region.
// The first has counted 30 to 20 and left 50 voters unserved, so the district's seal does not show what the second has dropped.
type olderVote struct {
	*federationtest.Federation
	sums, whole *record.SignedSeal // the district's seal by itself, and with those beneath it
	book        *record.Book
}

func newOlderVote(rule federation.Rule, dropped, onPaper uint64) (v olderVote) {
	spec := federationtest.Tree(200, 1, 1, 3)
	spec.Version, spec.Referenda = federation.LodgingVersion, []federation.DraftReferendum{{ID: "rail", Rule: rule}}
	v.Federation = federationtest.New(spec)
	m := v.Manifest
	towns := map[string]record.Tally{
		"O-0-0-0": {Counts: []uint64{30, 20, 0}, NotServed: 50}, "O-0-0-1": missedFloor(m, dropped), "O-0-0-2": {Counts: make([]uint64, 3), Paper: onPaper},
	}
	all := rt.RollUp(v.Federation, 0, func(office int) (filling record.Filling) {
		if tally, found := towns[m.Offices[office].ID]; found {
			filling = rt.SealedTally(v.Federation, 0, office, tally)
		}
		return filling
	})
	v.sums, v.book = all[m.Top].Seal, record.NewBook(m, m.Top, 0)
	v.whole = v.sums.WithDropped(m, func(int) []record.Filling { return nil }, func(child int) *record.SignedSeal { return all[child].Seal })
	return v
}

// file judges a filing as the district's office does and as an audit does, and then adds it.
func (v olderVote) file(t *testing.T, f record.Filing) string {
	t.Helper()
	f = must.Get(record.OpenFiling(v.Manifest, f.Text))
	for _, seal := range []*record.SignedSeal{v.sums, v.whole} {
		if err := v.book.Judge(f, seal, nil); err != nil {
			t.Fatalf("%v\n%s", err, f.Text)
		}
	}
	must.Do(v.book.Add(f))
	return string(f.Text)
}

func (v olderVote) certify(t *testing.T, want string) {
	t.Helper()
	if text := v.file(t, rt.Certified(v.Federation, must.Get(v.book.Certify(v.whole, "")))); !strings.Contains(text, want+"signature") {
		t.Errorf("the certificate lacks %q:\n%s", want, text)
	}
}

func TestAnOlderVoteOfSeveralLevelsIsCertifiedWithWhatWasReallyDropped(t *testing.T) {
	t.Parallel()
	newOlderVote(federation.Rule{}, 0, 0).certify(t, "counts 30 20 0\noutcome carried\n")
	newOlderVote(federation.Rule{}, 9, 0).certify(t, "dropped-below-floor 9\noutcome carried\n")
	newOlderVote(federation.Rule{}, 10, 0).certify(t, "dropped-below-floor 10\noutcome undecided\n")
	newOlderVote(federation.Rule{}, 100, 0).certify(t, "dropped-below-floor 100\noutcome undecided\n")
	// Ten ballots cannot take the proposal below two fifths of all, but they can cost it the province.
	byProvince := federation.Rule{Majority: federation.AtLeastPercent(40), AreaMajority: federation.MoreThanHalf, Areas: []federation.Area{{Office: 2, Weight: 1}}}
	newOlderVote(byProvince, 2, 0).certify(t, "dropped-in O-0-0 2\noutcome carried\n")
	newOlderVote(byProvince, 10, 0).certify(t, "dropped-in O-0-0 10\noutcome undecided\n")
}

func TestNoCertificateGuessesAtDroppedBallots(t *testing.T) {
	t.Parallel()
	v := newOlderVote(federation.Rule{}, 11, 0)
	expectRefusal(t, "a seal of sums alone", second(v.book.Certify(v.sums, "")), "beneath O-0 tell how many")
	hidden := rt.Certified(v.Federation, must.Get(v.book.CertifyAs(record.CertificateVersion, v.sums)))
	expectRefusal(t, "an audit of a certificate that names none", v.book.Judge(hidden, v.whole, nil), "does not say what the seal")
}

// Neither 8 dropped ballots nor 3 unopened ones can undo a lead of 10, but together they can.
func TestAWaiverTellsAnOlderDistrictWhyPaperMustBeOpened(t *testing.T) {
	t.Parallel()
	v := newOlderVote(federation.Rule{}, 8, 3)
	must.Do(v.book.Add(rt.Returned(v.Federation, rt.Uncounted(v.Federation, "O-0-0-2", 3, ""))))
	opened := rt.Returned(v.Federation, rt.Via(rt.Revised(rt.PaperCount(v.Federation, "O-0-0-2", 3, 0, 0), 2), v.Manifest.Top))
	expectRefusal(t, "a count before the waiver", v.book.Judge(opened, v.sums, nil), "cannot change the outcome")
	v.certify(t, "dropped-below-floor 8\noutcome awaits_paper\n")
	expectRefusal(t, "a second waiver", second(v.book.Certify(v.whole, "")), "those of O-0-0-2 must be counted")
	if _, must := v.book.MustCount(v.sums.Seal); !must {
		t.Error("the district's status names no town that must count")
	}
	v.file(t, opened)
	v.certify(t, "dropped-below-floor 8\noutcome carried\n")
}

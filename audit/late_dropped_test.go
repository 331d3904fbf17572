package audit_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// The second verifier reads all archives of this file too.

// newLateVote has sealed, with paper polls after the online ones. All 45 voters of A are on paper. B has
// 36 voters and 2 spare letters, has dropped the ballots of its first six, and has then taken some late orders.
func newLateVote(t *testing.T, version int, late func(*rt.Desk) []*record.Order) (v paperVote) {
	v.Network = publictest.Start(t, federationtest.New(federationtest.Spec{
		Version: version, Referenda: []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes.AddDate(0, 0, 1)}},
		Offices: []federationtest.Office{{ID: "TOP"}, {ID: "P", Parent: "TOP"}, {ID: "A", Parent: "P", Voters: 45, Paper: 45}, {ID: "B", Parent: "P", Voters: 36, Reserve: 2}},
	}))
	box, desk := record.NewBox(v.Manifest, village, 0), rt.NewDesk(v.Federation, village, 0)
	for place := range 6 {
		box.Held(rt.Request(v.Federation, village, place))
	}
	v.SealLog(box.Seal())
	v.published(village).LateOrders = append([]*record.Order{desk.Delegation()}, late(desk)...)
	sealRuns(v.Network, town)
	v.SealParent(province, 0)
	v.seal = v.SealParent(top, 0)
	return v
}

func (v paperVote) draftCertificate(t *testing.T, referendum int) (canvass.Certification, error) {
	return canvass.DraftCertificate(t.Context(), v.Client(), referendum, "", time.Minute)
}

// wantCertified certifies as officials do, and audits.
func (v paperVote) wantCertified(t *testing.T, name, outcome string, dropped uint64) {
	t.Helper()
	c, err := v.draftCertificate(t, 0)
	if err != nil || c.Filed || c.Outcome != outcome || c.Dropped != dropped {
		t.Fatalf("%s: the certificate is %+v, with the error %v", name, c.Certificate, err)
	}
	filing := rt.Certified(v.Federation, c.Certificate)
	must.Do(v.published(top).Book.Judge(filing, v.seal, nil))
	v.File(filing)
	_, report := v.audit(t, "honest, "+name)
	wantFindings(t, report)
	if again, err := v.draftCertificate(t, 0); !c.IsWaiver() && (err != nil || !again.Filed) {
		t.Errorf("%s: it must be certified again: %v", name, err)
	}
}

// fileOlder files the certificate that 0.11.0 made of the book.
func (v paperVote) fileOlder(t *testing.T, lines string) {
	m, book := v.Manifest, v.published(top).Book
	root := book.Tree(book.Len()).Root()
	text := fmt.Sprintf("referendum certificate v3\nmanifest %x\nreferendum rail\noffice TOP\nseal %x\nfilings %d\nroot %x\nunopened 0\nblank 0\ninvalid 0\ncontested 0\n%s",
		m.Hash[:], v.seal.Hash[:], book.Len(), root[:], lines)
	v.File(rt.Certified(v.Federation, must.Get(record.TrustFiling(m, []byte(text))).Certificate))
	_, report := v.audit(t, fmt.Sprint("honest, with a certificate of version 3 under manifest ", m.Version))
	wantFindings(t, report)
}

func places(from, to int) (all []int) {
	for place := from; place < to; place++ {
		all = append(all, place)
	}
	return all
}

// B's other 30 voters and two newcomers vote on paper. Six dropped ballots can turn the lead of five, and four cannot.
func TestTheAuditOfPaperLetsNoLateNewcomerHideADroppedBallot(t *testing.T) {
	t.Parallel()
	v := newLateVote(t, federation.LineageVersion, func(desk *rt.Desk) []*record.Order {
		return []*record.Order{desk.Admission(36, nil), desk.Admission(37, nil), desk.Registration(places(6, 38)...)}
	})
	v.file(rt.PaperCount(v.Federation, "A", 25, 20, 0), rt.PaperCount(v.Federation, "B", 16, 16, 0))
	v.fileOlder(t, "counts 41 36 0\ndropped-below-floor 4\noutcome carried\n")
	v.wantCertified(t, "with late newcomers", record.IsUndecided, 6)
}

func TestTheAuditOfPaperTakesPaperVotersOffAnOlderVotesDroppedBallots(t *testing.T) {
	t.Parallel()
	// Thirty of B's voters take paper, from some place on.
	count := func(first int) paperVote {
		v := newLateVote(t, federation.LodgingVersion, func(desk *rt.Desk) []*record.Order {
			return []*record.Order{desk.Registration(places(first, first+30)...)}
		})
		v.file(rt.PaperCount(v.Federation, "A", 24, 21, 0), rt.PaperCount(v.Federation, "B", 15, 15, 0))
		return v
	}
	for first, outcome := range map[int]string{0: "carried", 2: "carried", 3: record.IsUndecided, 6: record.IsUndecided} {
		count(first).wantCertified(t, fmt.Sprint("with dropped ballots that gave way to paper ", first), outcome, uint64(first))
	}
	upgraded := count(0)
	upgraded.fileOlder(t, "counts 39 36 0\ndropped-below-floor 6\noutcome undecided\n")
	upgraded.wantCertified(t, "and certified again after an upgrade", "carried", 0)

	liar := count(3)
	book := liar.published(top).Book.Prefix(2)
	book.KnowVoided(liar.seal.Seal, record.Voided{village: 4})
	liar.File(rt.Certified(liar.Federation, must.Get(book.Certify(liar.seal, ""))))
	if _, report := liar.audit(t, "forged, with too many dropped ballots that gave way"); !report.Wrong() {
		t.Error("a certificate that hides a dropped ballot has passed")
	}
}

// A leads by 7. Four of B's voters have taken paper, and their ballots are unopened.
func TestTheAuditOfPaperOpensNoBallotForOneThatGaveWayToIt(t *testing.T) {
	t.Parallel()
	for first, mustOpen := range map[int]bool{0: false, 5: true} {
		v := newLateVote(t, federation.LodgingVersion, func(desk *rt.Desk) []*record.Order {
			return []*record.Order{desk.Registration(places(first, first+4)...)}
		})
		v.file(rt.PaperCount(v.Federation, "A", 26, 19, 0), rt.Uncounted(v.Federation, "B", 4, ""))
		opened := rt.Via(rt.Revised(rt.PaperCount(v.Federation, "B", 4, 0, 0), 2), top)
		dropped := uint64(max(first, 2))
		if mustOpen {
			v.wantCertified(t, "with a waiver that states dropped ballots", record.AwaitsPaper, dropped)
		}
		if err := v.published(top).Book.CheckDecisive(rt.Returned(v.Federation, opened).Return, v.seal.Seal); (err == nil) != mustOpen || err != nil && !errors.Is(err, record.ErrCannotFile) {
			t.Errorf("with %d dropped, opening gives %v", dropped, err)
		}
		if mustOpen {
			v.file(opened)
		}
		v.wantCertified(t, fmt.Sprint("with unopened ballots beside dropped ones ", dropped), "carried", dropped)
	}
}

func TestTheAuditOfPaperListsLateCancellations(t *testing.T) {
	t.Parallel()
	v := newLateVote(t, federation.Version, func(desk *rt.Desk) []*record.Order {
		return []*record.Order{desk.Cancellation(0, record.Cancellation{Cause: record.Other}), desk.Cancellation(1, record.Cancellation{Cause: record.Died}), desk.Replacement(2, 36)}
	})
	_, report := v.audit(t, "honest, with late cancellations")
	if got := fmt.Sprint(report.Changes); !strings.Contains(got, "map[died:1 lost:1 other:1]") {
		t.Errorf("the orders are %s", got)
	}
}

// The six dropped ballots of B have all given way to paper, but B cannot be asked.
func TestNoReasonForSomethingElseTakesATownsLateOrdersForNone(t *testing.T) {
	t.Parallel()
	v := newLateVote(t, federation.LodgingVersion, func(desk *rt.Desk) []*record.Order {
		return []*record.Order{desk.Registration(places(0, 30)...)}
	})
	v.file(rt.PaperCount(v.Federation, "A", 24, 21, 0), rt.PaperCount(v.Federation, "B", 15, 15, 0))
	v.StopOffice(village)
	for _, reason := range []string{"Because D has failed", "D has failed, and B has not"} {
		if c, err := canvass.DraftCertificate(t.Context(), v.Client(), 0, reason, time.Second, island); err == nil {
			t.Errorf("with the reason %q the outcome is %s", reason, c.Outcome)
		}
	}
	if _, err := canvass.DraftCertificate(t.Context(), v.Client(), 0, "It is gone for good.", time.Second, village); err != nil {
		t.Errorf("with B given as lost: %v", err)
	}
}

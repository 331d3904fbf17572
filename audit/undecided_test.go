package audit_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// The second verifier reads these archives too, and must reach the same decisions.
// In each vote, A counts its paper, B leaves five ballots unopened, and a few online ballots are dropped in C.
func TestTheAuditOfPaperWeighsDroppedBallotsUnderEachRule(t *testing.T) {
	t.Parallel()
	rng, seen := rand.New(rand.NewPCG(6, 0)), map[string]bool{}
	for round := range 48 {
		spec := federationtest.Spec{Offices: []federationtest.Office{
			{ID: "TOP"}, {ID: "P", Parent: "TOP"},
			{ID: "A", Parent: "P", Voters: 70, Paper: 60}, {ID: "B", Parent: "P", Voters: 10, Paper: 5}, {ID: "C", Parent: "P", Voters: 40},
		}}
		question := federation.DraftReferendum{ID: "site", Options: []string{"a", "b", "c"}}
		switch round % 4 {
		case 0:
			question.Rule.Proposal = federation.Plurality
		case 1:
			question.Rule.Quorum = federation.AtLeastPercent(56)
		case 2:
			spec.Version = federation.LodgingVersion
		}
		if spec.Referenda = []federation.DraftReferendum{question}; round%4 == 3 {
			spec.Referenda = nil
			spec = federationtest.WithGroup(spec)
		}
		v := paperVote{Network: publictest.Start(t, federationtest.New(spec))}
		sealRuns(v.Network, town)
		sealRuns(v.Network, village)
		for referendum := range v.Manifest.Referenda {
			seen[v.countWithDropped(rng, referendum)] = true
		}
		_, report := v.audit(t, fmt.Sprint("honest, with dropped ballots ", round))
		wantFindings(t, report)
	}
	for _, outcome := range []string{record.IsUndecided, record.NotNeeded, "chosen", "carried", "outvoted"} {
		if !seen[outcome] {
			t.Errorf("no certificate was %s, of %v", outcome, seen)
		}
	}
}

// countWithDropped seals and certifies one question, and returns its outcome. It opens B's ballots only if it must.
func (v paperVote) countWithDropped(rng *rand.Rand, referendum int) string {
	f, m := v.Federation, v.Manifest
	box := record.NewBox(m, island, referendum)
	for place := range 2 * rng.IntN(4) {
		box.Held(rt.Request(f, island, place))
	}
	v.SealLog(box.Seal())
	v.SealParent(province, referendum)
	seal := v.SealParent(top, referendum)
	file := func(figures record.Figures) {
		if figures.Referendum = referendum; figures.Count != nil {
			figures.Count.Options = figures.Count.Options[:len(m.Referenda[referendum].Options)]
		}
		v.file(figures)
	}
	first := 24 + rng.Uint64N(13)
	file(rt.PaperCount(f, "A", first, 60-first, 0))
	file(rt.Uncounted(f, "B", 5, ""))
	book := func() *record.Book { return v.Offices[top].Referenda[referendum].Book }
	c, err := book().CertifyNeedless(seal, "")
	if err != nil {
		opened := rng.Uint64N(6)
		file(rt.Via(rt.Revised(rt.PaperCount(f, "B", opened, 5-opened, 0), 2), top))
		if c, err = book().Certify(seal, ""); err != nil {
			panic(err)
		}
	}
	v.File(rt.Certified(f, c))
	return c.Outcome
}

// newOlderVote has sealed under a manifest of version 5. A has counted 10 to 10 online and left 9 voters unserved, so
// the district's seal does not show how many were dropped in C. B has 5 residents on paper, and D has 60.
func newOlderVote(t *testing.T, rule federation.Rule, dropped int) (v paperVote) {
	v.Network = publictest.Start(t, federationtest.New(federationtest.Spec{
		Version: federation.LodgingVersion, Referenda: []federation.DraftReferendum{{ID: "rail", Rule: rule}},
		Offices: []federationtest.Office{
			{ID: "TOP"}, {ID: "P", Parent: "TOP"},
			{ID: "A", Parent: "P", Voters: 40}, {ID: "B", Parent: "P", Voters: 10, Paper: 5}, {ID: "C", Parent: "P", Voters: 40},
			{ID: "D", Parent: "P", Voters: 60, Paper: 60},
		},
	}))
	f, m := v.Federation, v.Manifest
	first, last, pool := record.NewBox(m, town, 0), record.NewBox(m, island, 0), rt.NewPool(f, town, 0)
	transcript := pool.Save(first, pool.Lodgements(0, 30))
	v.Offices[town].Change(func() { v.Offices[town].Transcripts[record.PoolRun(0, 0)] = transcript.Encode() })
	for place := range 9 {
		first.NotServed(rt.Request(f, town, 30+place))
	}
	for place := range dropped {
		last.Held(rt.Request(f, island, place))
	}
	v.SealLog(first.Seal())
	v.SealLog(last.Seal())
	sealRuns(v.Network, village)
	sealRuns(v.Network, v.Office("D"))
	v.SealParent(province, 0)
	v.seal = v.SealParent(top, 0).WithDropped(m, func(parent int) []record.Filling { return v.published(parent).Fillings }, nil)
	return v
}

// The proposal leads by 8 on the paper of D, and B has 5 unopened ballots.
func TestTheAuditOfPaperKnowsWhatAnOlderVoteHasDropped(t *testing.T) {
	t.Parallel()
	byProvince := federation.Rule{Blank: []int{2}, AreaMajority: federation.MoreThanHalf, Areas: []federation.Area{{Office: province, Weight: 1}}}
	for i, rule := range []federation.Rule{{}, byProvince} {
		for dropped, want := range map[int]string{0: "carried", 2: "carried", 4: "awaits_paper carried", 12: "awaits_paper undecided", 13: "undecided"} {
			v := newOlderVote(t, rule, dropped)
			v.file(rt.PaperCount(v.Federation, "D", 34, 26, 0), rt.Uncounted(v.Federation, "B", 5, ""))
			c := v.certificate()
			got := c.Certificate.Outcome
			if v.File(c); c.Certificate.IsWaiver() {
				v.file(rt.Via(rt.Revised(rt.PaperCount(v.Federation, "B", 3, 2, 0), 2), top))
				c = v.certificate()
				got += " " + c.Certificate.Outcome
				v.File(c)
			}
			_, report := v.audit(t, fmt.Sprintf("honest, with %d dropped under an older manifest and rule %d", dropped, i))
			if wantFindings(t, report); got != want || c.Certificate.Dropped != uint64(dropped) {
				t.Errorf("with %d dropped it is certified as %s, with %d dropped", dropped, got, c.Certificate.Dropped)
			}
		}
	}
}

func TestTheAuditOfPaperFindsDroppedBallotsThatACertificateHides(t *testing.T) {
	t.Parallel()
	liar := newOlderVote(t, federation.Rule{}, 13)
	liar.file(rt.PaperCount(liar.Federation, "D", 34, 26, 0), rt.Uncounted(liar.Federation, "B", 5, ""))
	fewer := *newOlderVote(t, federation.Rule{}, 2).seal // whose counts are the same
	fewer.Hash, liar.seal = liar.seal.Hash, &fewer
	liar.File(liar.certificate())
	if _, report := liar.audit(t, "forged, with too few dropped under an older manifest"); !report.Wrong() {
		t.Error("a certificate that hides 11 dropped ballots has passed")
	}
}

// Release 0.9.0 took this count, since the 5 ballots could turn a lead of 2. It knew nothing of the 13 that were dropped.
func TestTheAuditOfPaperLetsASmallCountOfVersion1Stand(t *testing.T) {
	t.Parallel()
	v := newOlderVote(t, federation.Rule{}, 13)
	f := v.Federation
	for _, figures := range []record.Figures{rt.PaperCount(f, "D", 31, 29, 0), rt.Uncounted(f, "B", 5, ""), rt.Via(rt.Revised(rt.PaperCount(f, "B", 3, 2, 0), 2), top)} {
		figures.Version1 = true
		v.file(figures)
	}
	_, report := v.audit(t, "honest, with a small count of version 1 beside dropped ballots")
	wantFindings(t, report)
}

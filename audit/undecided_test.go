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
		box.NotServed(rt.Request(f, island, place))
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

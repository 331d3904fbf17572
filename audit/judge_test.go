package audit_test

import (
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// The second verifier reads the archives of these tests too.

func TestTheAuditOfPaperHoldsEachVersionToItsOwnRules(t *testing.T) {
	t.Parallel()
	for name, version1 := range map[string]bool{"honest, with a new host in version 1": true, "forged, with a new host in version 2": false} {
		v := newPaperVote(t, paperSpec())
		f := v.Federation
		h, b := rt.Uncounted(f, "H", 4, "A"), rt.Uncounted(f, "B", 5, "C")
		c := rt.Uncounted(f, "C", 25, "B")
		for _, figures := range []record.Figures{rt.Hosting(rt.PaperCount(f, "C", 20, 10, 0), b), rt.Hosting(rt.PaperCount(f, "B", 24, 10, 0), h, c)} {
			figures.Version1 = version1
			v.file(rt.Via(figures, top))
		}
		if _, report := v.audit(t, name); report.Wrong() == version1 {
			t.Errorf("%s: found %q", name, report.Findings)
		}
	}
}

func TestTheAuditOfPaperFollowsAWaiverAndASmallCount(t *testing.T) {
	t.Parallel()
	for name, waived := range map[string]bool{"honest, with a waiver": true, "forged, without a waiver": false} {
		v := newPaperVote(t, paperSpec())
		f := v.Federation
		certify := func() {
			v.File(rt.Certified(f, must.Get(v.published(top).Book.Certify(v.seal, "The ballots of C burnt"))))
		}
		h, b, opened := rt.Uncounted(f, "H", 4, "A"), rt.Via(rt.Uncounted(f, "B", 5, ""), province), rt.PaperCount(f, "B", 3, 2, 0)
		b.Logged, b.SetAside, opened.Count.Options[1], opened.Count.Contested = 5, 1, 1, 1
		if v.file(h, rt.Hosting(rt.PaperCount(f, "A", 30, 30, 0), h), b); waived {
			certify()
			_, report := v.audit(t, "honest, with a waiver alone")
			if wantFindings(t, report); report.AsOf[0].Certificates != 0 {
				t.Errorf("the audit says: %v", report.AsOf[0])
			}
		}
		if v.file(rt.Via(rt.Revised(opened, 2), top)); waived {
			certify()
		}
		if _, report := v.audit(t, name); report.Wrong() == waived {
			t.Errorf("%s: found %q", name, report.Findings)
		}
	}
}

func TestTheAuditOfPaperTakesAJointRecountBelowTheFloorOnlyIfItMatters(t *testing.T) {
	t.Parallel()
	for name, yes := range map[string]uint64{"honest, with a recount below the floor": 30, "forged, with a needless recount below the floor": 60} {
		v := newPaperVote(t, paperSpec())
		f := v.Federation
		h, b := rt.Uncounted(f, "H", 4, "A"), rt.Uncounted(f, "B", 5, "C")
		joint := func() record.Figures { return rt.Via(rt.Hosting(rt.PaperCount(f, "C", 16, 14, 0), b), top) }
		again := rt.Revised(joint(), 2)
		again.Count.Options[0], again.Count.Contested = 13, 3
		v.file(h, rt.Hosting(rt.PaperCount(f, "A", yes, 60-yes, 0), h), b, joint(), again)
		if _, report := v.audit(t, name); report.Wrong() != strings.HasPrefix(name, "forged") {
			t.Errorf("%s: found %q", name, report.Findings)
		}
	}
}

// The seal does not say which of two villages has withdrawn.
func TestTheAuditOfPaperExcusesOnlyTheWithdrawnTown(t *testing.T) {
	t.Parallel()
	for name, returned := range map[string]string{"honest, without the withdrawn village": "M2", "forged, without the other village": "M1"} {
		spec := federationtest.Flat(100, 5, 5)
		spec.Referenda = []federation.DraftReferendum{{ID: "federal", PaperCloses: federationtest.Closes}}
		f := federationtest.New(spec)
		v, box := paperVote{Network: publictest.Start(t, f)}, record.NewBox(f.Manifest, 1, 0)
		box.Order(rt.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, 1, record.Withdrawal{Reason: "A misprint"}))))
		box.Close(federationtest.Closes, false)
		v.SealLog(box.Seal())
		sealRuns(v.Network, 0)
		sealRuns(v.Network, 2)
		v.seal = v.SealParent(f.Manifest.Top, 0)
		empty := rt.PaperCount(f, returned, 0, 0, 0)
		empty.Withdrawn = returned == "M1"
		v.file(rt.PaperCount(f, "M0", 0, 0, 0), rt.Via(rt.Revised(empty, 2), f.Manifest.Top))
		unregistered := rt.Revised(rt.PaperCount(f, "M0", 60, 10, 0), 2)
		unregistered.Registered = 0
		v.file(unregistered)
		v.File(rt.Certified(f, must.Get(v.published(f.Manifest.Top).Book.Certify(v.seal, ""))))
		if _, report := v.audit(t, name); report.Wrong() != strings.HasPrefix(name, "forged") {
			t.Errorf("%s: found %q", name, report.Findings)
		}
	}
}

package audit_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// withhold has some replicas of an office say that they are not ready, when asked for one kind of list.
func withhold(n *publictest.Network, office int, list string, replicas ...int) {
	for _, replica := range replicas {
		n.Wrap(federation.ReplicaID{Office: office, Replica: replica}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.RequestURI(), "/"+list) {
					w.WriteHeader(api.StatusOf(api.ErrNotReady))
				} else {
					next.ServeHTTP(w, r)
				}
			})
		})
	}
}

func TestADownloadIsNotWholeWithoutAMajoritysWordOnEachGrowingList(t *testing.T) {
	t.Parallel()
	for _, list := range []string{api.KeptOutName, api.LateOrdersDir, api.BoardsName, api.PaperName} {
		t.Run(list, func(t *testing.T) {
			t.Parallel()
			n := deskDay{}.publish(t)
			resumed := download(t, n.Client())
			withhold(n, 0, list, 1)
			wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), resumed, audit.Options{})))
			withhold(n, 0, list, 2)
			for _, dir := range []string{resumed, t.TempDir()} {
				wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})), "unreachable: office "+n.Manifest.Offices[0].ID+"*no majority")
			}
		})
	}
}

// The seal has nobody on paper, which keeps no town from returning ballots.
func TestNoAuditDecidesWithoutAMajoritysWordOnTheReturns(t *testing.T) {
	t.Parallel()
	for _, silent := range [][]int{{1, 2}, {0, 1, 2}} {
		n := finishedVote(t)
		withhold(n, top, api.PaperName, silent...)
		report := recount(t, n.Client())
		wantFindings(t, report, "unreachable: office TOP, referendum federal*no majority")
		if _, decided := report.Paper(n.Offices[top].Referenda[0].Seal.Seal); decided {
			t.Errorf("without the replicas %v, there is a decision all the same", silent)
		}
	}
}

func TestATownsOlderBookInAResumedArchiveAccusesNobody(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	v.file(v.returns(40, 10)...)
	dir, _ := v.audit(t, "honest, with an older book")
	v.file(rt.Revised(v.returns(30, 10)[2], 2))
	v.StopOffice(town)
	wantFindings(t, must.Get(audit.Download(t.Context(), v.Client(), dir, audit.Options{})), "unreachable: office A")
	wantFindings(t, recount(t, must.Get(audit.OpenArchive(dir))))
}

func TestOlderLateOrdersInAResumedArchiveAccuseNobody(t *testing.T) {
	f := deskFederation()
	moved := rt.NewDesk(f, 1, 0).Cancellation(38, record.Cancellation{Cause: record.Moved})
	arrival := rt.NewDesk(f, 0, 0).Admission(firstSpare, &record.Departure{From: 1, Credential: f.Rolls[1].Key(38)})
	n, dir := deskDay{sealed: [2][]*record.Order{{arrival}}}.publish(t), t.TempDir()
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{Offices: func(office int) bool { return office == 1 }}))
	n.Offices[1].Change(func() { n.Offices[1].Referenda[0].LateOrders = []*record.Order{moved} })
	if recount(t, n.Client()).Wrong() {
		t.Fatal("the offices' own record is wrong")
	}
	withhold(n, 1, api.LateOrdersDir, 1, 2)
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	if report := recount(t, must.Get(audit.OpenArchive(dir))); report.Wrong() {
		t.Errorf("found %q", report.Findings)
	}
}

func TestNoLaterDownloadLetsOlderLateOrdersAccuse(t *testing.T) {
	t.Parallel()
	f := deskFederation()
	moved := rt.NewDesk(f, 1, 0).Cancellation(38, record.Cancellation{Cause: record.Moved})
	arrival := rt.NewDesk(f, 0, 0).Admission(firstSpare, &record.Departure{From: 1, Credential: f.Rolls[1].Key(38)})
	for _, cut := range []bool{true, false} {
		n, dir := deskDay{sealed: [2][]*record.Order{{arrival}}}.publish(t), t.TempDir()
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{Offices: func(office int) bool { return office == 1 }}))
		n.Offices[1].Change(func() { n.Offices[1].Referenda[0].LateOrders = []*record.Order{moved} })
		ctx, stop := context.WithCancel(t.Context())
		for replica := 0; cut && replica < 3; replica++ {
			n.Wrap(federation.ReplicaID{Replica: replica}, func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if strings.HasSuffix(r.URL.Path, api.VerdictsName) { // the last that is asked of a town
						stop()
					}
					next.ServeHTTP(w, r)
				})
			})
		}
		_, err := audit.Download(ctx, n.Client(), dir, audit.Options{Offices: func(office int) bool { return office != 1 }})
		stop()
		report := recount(t, must.Get(audit.OpenArchive(dir)))
		if _, known := report.Late[0][1]; report.Wrong() || (err != nil) != cut || known == cut {
			t.Errorf("after a download that ended with %v, the late orders are known: %v, and the audit finds %q", err, known, report.Findings)
		}
	}
}

func TestAWithdrawnVillageOwesNoReturn(t *testing.T) {
	spec := federationtest.Flat(100, 5)
	spec.Referenda = []federation.DraftReferendum{{ID: "federal", PaperCloses: federationtest.Closes}}
	f := federationtest.New(spec)
	n, box := publictest.Start(t, f), record.NewBox(f.Manifest, 1, 0)
	box.Order(rt.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, 1, record.Withdrawal{Reason: "A misprint"}))))
	box.Close(federationtest.Closes, false)
	n.SealLog(box.Seal())
	sealRuns(n, 0)
	seal := n.SealParent(2, 0)
	n.File(rt.Returned(f, rt.PaperCount(f, "M0", 60, 10, 0)))
	if _, err := n.Offices[2].Referenda[0].Book.Certify(seal, "M1 has no count"); err != nil {
		t.Errorf("no certificate: %v", err)
	}
}

func TestAnArchiveTakesTheLongerBookOfADistrictWithoutKeepers(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	v.file(v.returns(40, 10)...)
	dir := download(t, v.Client())
	v.File(v.certificate())
	withhold(v.Network, top, api.PaperName+"?", 0, 1, 2)
	for dir, certified := range map[string]bool{dir: true, t.TempDir(): false} {
		wantFindings(t, must.Get(audit.Download(t.Context(), v.Client(), dir, audit.Options{})), "unreachable: office TOP")
		if paper, _ := recount(t, must.Get(audit.OpenArchive(dir))).Paper(v.seal.Seal); paper.Certified != certified {
			t.Errorf("the archive had a book: %v; it has the certificate: %v", certified, paper.Certified)
		}
	}
}

// A district that was restored while its keepers are off shows only what it has so far.
func TestOnlyADistrictThatKnowsItsLatestBookConfirmsAnArchive(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	v.file(v.returns(40, 10)...)
	_, before := audit.CompareBook(t.Context(), v.Client(), v.published(top).Book)
	withhold(v.Network, top, api.PaperName+"?", 0, 1, 2)
	if _, after := audit.CompareBook(t.Context(), v.Client(), v.published(top).Book); !before || after {
		t.Errorf("a sound district confirms it: %v, and a restored one: %v", before, after)
	}
}

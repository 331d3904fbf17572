package audit_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// showLate has one replica of the first town sign a list of late orders of its own. With none it has no list.
func showLate(n *publictest.Network, replica int, orders *[]*record.Order) {
	n.Wrap(federation.ReplicaID{Replica: replica}, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.Contains(r.URL.Path, api.LateOrdersDir):
				next.ServeHTTP(w, r)
			case orders == nil:
				w.WriteHeader(http.StatusNotFound)
			default:
				must.Get(w.Write(must.Get(api.SignLateOrders(deskFederation().Signer(0, replica), 0, 0, *orders))))
			}
		})
	})
}

func isNoted(report *audit.Report, words string) bool {
	return slices.ContainsFunc(report.Notes, func(note string) bool { return strings.Contains(note, words) })
}

// The office refused the desk's second registration, which came after its revocation.
func TestOneReplicaCannotChangeTheLateOrders(t *testing.T) {
	t.Parallel()
	a := recordtest.NewDesk(deskFederation(), 0, 0)
	honest := []*record.Order{a.Delegation(), a.Registration(34), a.Revocation()}
	for name, lie := range map[string][]*record.Order{
		"it hides an order":       honest[:1],
		"it adds a refused order": {honest[0], honest[1], a.Registration(35), honest[2]},
		"it pads what it hides":   slices.Repeat(honest[:1], 9),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, dir := deskDay{late: [2][]*record.Order{honest}}.publish(t), t.TempDir()
			showLate(n, 0, &lie)
			showLate(n, 1, nil)
			if report := must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})); !isNoted(report, "no majority") {
				t.Errorf("one replica's word passes without a note: %q", report.Notes)
			}

			showLate(n, 1, &honest)
			must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
			for from, source := range map[string]audit.Source{"the office": n.Client(), "the renewed archive": must.Get(audit.OpenArchive(dir))} {
				if late := must.Get(audit.Run(t.Context(), source, audit.Options{})).Late[0][0]; late.Paper != 1 {
					t.Errorf("%s gives %d late cards, want 1", from, late.Paper)
				}
			}
		})
	}
}

func TestAFalseCountOfLateCardsIsNoted(t *testing.T) {
	t.Parallel()
	a := recordtest.NewDesk(deskFederation(), 0, 0)
	for place, isFalse := range map[int]bool{1: true, 34: false} { // the first has voted online
		registration := a.Registration(place)
		registration.Took = []federation.Lanes{1}
		n := deskDay{late: [2][]*record.Order{{a.Delegation(), registration}}}.publish(t)
		if report := must.Get(audit.Run(t.Context(), n.Client(), audit.Options{})); isNoted(report, "cards were taken") != isFalse {
			t.Errorf("card %d gives the notes %q", place, report.Notes)
		}
	}
}

// Whoever makes the archive puts one lying replica's list in it, which hides a card.
func TestAnArchiveCountsOnlyTheLateOrdersOfAMajority(t *testing.T) {
	t.Parallel()
	f := deskFederation()
	a := recordtest.NewDesk(f, 0, 0)
	honest := []*record.Order{a.Delegation(), a.Registration(34)}
	n, dir := deskDay{late: [2][]*record.Order{honest}}.publish(t), t.TempDir()
	lateCards := func() (cards uint64, known bool) {
		late, known := must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{})).Late[0][0]
		return late.Paper, known
	}
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	showLate(n, 0, new(honest[:1]))
	showLate(n, 1, nil)
	showLate(n, 2, nil)
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	if cards, known := lateCards(); cards != 1 || !known {
		t.Errorf("after a second download from the liar alone, the archive has %d late cards", cards)
	}

	page := filepath.Join(dir, "offices", f.Manifest.Offices[0].ID, api.ReferendumName(f.Manifest, 0, api.LateOrdersDir+"0"))
	must.Do(os.WriteFile(page, must.Get(api.SignLateOrders(f.Signer(0, 0), 0, 0, honest[:1])), 0o600))
	if cards, known := lateCards(); known {
		t.Errorf("one replica's word gives %d late cards", cards)
	}
}

// An order comes before each answer, so no two replicas ever show the same list.
func TestBusyDesksLeaveTheLateOrdersKnown(t *testing.T) {
	t.Parallel()
	a := recordtest.NewDesk(deskFederation(), 0, 0)
	n, again := deskDay{late: [2][]*record.Order{{a.Delegation(), a.Registration(34)}}}.publish(t), a.Registration(34)
	var oneAnswer sync.Mutex
	for replica := range 3 {
		n.Wrap(federation.ReplicaID{Replica: replica}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, api.LateOrdersDir) {
					oneAnswer.Lock()
					defer oneAnswer.Unlock()
					published := n.Offices[0].Referenda[0]
					n.Offices[0].Change(func() { published.LateOrders = append(published.LateOrders, again) })
				}
				next.ServeHTTP(w, r)
			})
		})
	}
	dir := t.TempDir()
	wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})))
	for from, source := range map[string]audit.Source{"the office": n.Client(), "the archive": must.Get(audit.OpenArchive(dir))} {
		if late, known := recount(t, source).Late[0][0]; !known || late.Paper != 1 {
			t.Errorf("%s gives %d late cards, want 1", from, late.Paper)
		}
	}
}

func TestNoPartOfTheLateOrdersIsSignedOnceThePaperPollsHaveClosed(t *testing.T) {
	t.Parallel()
	for _, left := range []time.Duration{time.Hour, -time.Hour} {
		spec, now := federationtest.Flat(40), time.Now()
		spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: now.Add(-3 * time.Hour), Closes: now.Add(-2 * time.Hour), PaperCloses: now.Add(left)}}
		err := publictest.Start(t, federationtest.New(spec)).Client().Read(t.Context(), 0, func(r api.Reader) error {
			_, err := r.FirstLateOrders(0, 0)
			return err
		})
		if (err == nil) != (left > 0) {
			t.Errorf("with %v left, the answer is %v", left, err)
		}
	}
}

package audit_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// In each of two towns the places from firstSpare on are of the reserve. Most before deskVoters vote online.
const deskVoters, firstSpare, spares = 32, 40, 10

var deskFederation = sync.OnceValue(func() *federationtest.Federation {
	return federationtest.New(federationtest.Spec{
		Offices: []federationtest.Office{
			{ID: "A", Parent: "TOP", Voters: firstSpare, Reserve: spares}, {ID: "B", Parent: "TOP", Voters: firstSpare, Reserve: spares}, {ID: "TOP"},
		},
		Referenda: []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes.Add(24 * time.Hour)}},
	})
})

// A deskDay is the orders that the two towns publish, in their sealed logs and beside them.
type deskDay struct {
	sealed, late [2][]*record.Order
	cards        int // that the first town's seal counts
}

func (d deskDay) publish(t *testing.T) *publictest.Network {
	f := deskFederation()
	n := publictest.Start(t, f)
	for office := range d.sealed {
		box, r := record.NewBox(f.Manifest, office, 0), play(f, office, 0, deskVoters, 1)
		n.Offices[office].Change(func() { n.Offices[office].Transcripts[r.Result.Run] = r.transcript })
		box.Save(r.batch(0), recordtest.Intake(recordtest.Key(f, office, 0), box))
		for _, order := range d.sealed[office] {
			box.Registration(order, d.cards)
			d.cards = 0
		}
		n.SealLog(box.Seal())
		n.Offices[office].Change(func() { n.Offices[office].Referenda[0].LateOrders = d.late[office] })
	}
	n.SealParent(2, 0)
	return n
}

func (d deskDay) audit(t *testing.T, name string) *audit.Report {
	n, dir := d.publish(t), archiveDir(t, "../desks/"+name)
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	return must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{}))
}

func departure(from, place int, used ...int) *record.Departure {
	return &record.Departure{From: from, To: 1 - from, Credential: deskFederation().Rolls[from].Key(place), Used: used}
}

// The second verifier must give each of these archives the same status and the same counts.
func TestADesksOrdersAreAudited(t *testing.T) {
	t.Parallel()
	a, b := recordtest.NewDesk(deskFederation(), 0, 0), recordtest.NewDesk(deskFederation(), 1, 0)
	died, moved := record.Cancellation{Cause: record.Died}, b.Cancellation(38, record.Cancellation{Cause: record.Moved, To: 0})
	type orders = []*record.Order

	report := deskDay{
		sealed: [2]orders{{
			a.Delegation(), a.Cancellation(0, died), a.Reinstatement(0, 0), a.Cancellation(35, died),
			a.Admission(firstSpare, nil), a.Admission(firstSpare+1, departure(1, 38)), a.Registration(1, 34, 35, firstSpare),
		}, {moved}},
		late:  [2]orders{{a.Listing(35, 0, record.NameOf([64]byte{1})), a.Registration(2, 34, 35, 36), a.Revocation(), a.Registration(37)}},
		cards: 2,
	}.audit(t, "honest")
	wantFindings(t, report)
	before, after := record.RollChanges{Reinstated: 1, Newcomers: 1, MovedIn: 1, MovedOut: 1}, record.Amended{Paper: 2, RollChanges: record.RollChanges{Reinstated: 1}}
	if total := report.Proven()[2]; total.Paper != 2 || total.Roll != before || report.Late[0][0] != after {
		t.Errorf("the total is %+v, and after the close came %+v", total.Tally, report.Late)
	}
	if !isNoted(report, "has 1 that are false") {
		t.Errorf("a revoked desk's registration is not noted: %q", report.Notes)
	}

	for finding, day := range map[string]deskDay{
		"says that 1 vote on paper":    {sealed: [2]orders{{a.Delegation(), a.Registration(1)}}, cards: 1},
		"not delegated":                {sealed: [2]orders{{a.Registration(34)}}, cards: 1},
		"have revoked":                 {sealed: [2]orders{{a.Delegation(), a.Revocation(), a.Registration(34)}}, cards: 1},
		"delegated before":             {sealed: [2]orders{{a.Delegation(), a.Revocation(), a.Delegation()}}},
		"cannot be undone":             {sealed: [2]orders{{a.Replacement(0, firstSpare), a.Reinstatement(0, 0)}}},
		"signed for another time":      {sealed: [2]orders{{a.Cancellation(34, died), a.Reinstatement(34, 0), a.Cancellation(34, died)}}},
		"admitted already":             {sealed: [2]orders{{a.Admission(firstSpare, departure(1, 38)), a.Admission(firstSpare+1, departure(1, 38))}, {moved}}},
		"own roll":                     {sealed: [2]orders{{a.Admission(firstSpare, &record.Departure{From: 1, Credential: deskFederation().Rolls[0].Key(0)})}}},
		"brings no vote":               {sealed: [2]orders{{a.Admission(firstSpare, departure(1, 38, 0))}, {moved}}},
		"has no such cancellation":     {sealed: [2]orders{{a.Admission(firstSpare, departure(1, 0))}}},
		"is not of the roll's reserve": {sealed: [2]orders{{a.Admission(34, nil)}}},
	} {
		t.Run(finding, func(t *testing.T) {
			t.Parallel()
			if report := day.audit(t, "forged "+finding); !report.Wrong() || !strings.Contains(report.Findings[0].Detail, finding) {
				t.Errorf("the findings are %v", report.Findings)
			}
		})
	}
}

func TestNoListOfLateOrdersMakesMoreRightsThanResidents(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r, a := rand.New(rand.NewPCG(seed, 0)), recordtest.NewDesk(deskFederation(), 0, 0)
		late := []*record.Order{a.Delegation()}
		for range 150 {
			place, spare := deskVoters+r.IntN(firstSpare+spares-deskVoters), firstSpare+r.IntN(spares)
			late = append(late, []*record.Order{
				a.Cancellation(place, record.Cancellation{Cause: record.Died, Reinstated: r.IntN(2)}), a.Reinstatement(place, r.IntN(2)), a.Reinstatement(place, 0),
				a.Registration(place, r.IntN(deskVoters)), a.Replacement(place, spare), a.Admission(spare, nil), a.Admission(spare, departure(1, 38+r.IntN(2))),
				a.Cancellation(place, record.Cancellation{Cause: record.Moved, To: 1}),
			}[r.IntN(8)])
		}
		report := deskDay{late: [2][]*record.Order{late}}.audit(t, fmt.Sprint("random ", seed))
		wantFindings(t, report)
		if got := report.Late[0][0]; got.Paper == 0 || report.Seals[0].Tokens+got.Paper+got.MovedOut > firstSpare+got.Added() || got.MovedIn > 2 {
			t.Errorf("seed %d: %v", seed, got)
		}
	}
}

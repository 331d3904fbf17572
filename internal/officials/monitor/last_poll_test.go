package monitor_test

import (
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/base/must"
	"referendum/internal/officials/monitor"
)

// Each town has closed with residents on paper. O-0 is one of two provinces.
func TestNoReturnIsAdvisedWhileAnyPollOfTheDistrictMayBeOpen(t *testing.T) {
	later := time.Now().Add(time.Hour)
	for name, top := range map[string]api.ReferendumStatus{
		"the paper polls are extended":  {PaperCloses: later},
		"the online polls are extended": {Extended: map[string]time.Time{"O-1": later}},
		"a town has not closed":         {MayBeOpen: []string{"O-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplicas(func(replica string, s *api.Status) bool {
				said := &s.Referenda[0]
				if said.OnPaper, said.Embargoed = new(uint64(40)), true; strings.HasPrefix(replica, "TOP") {
					*said = top
				}
				said.ID, said.Phase = "rail", api.Closed
				return true
			}, 2, 2)
			r.Manifest().Zone = federation.Zone{Name: "Nowhere", Periods: []federation.Period{{Abbreviation: "NWT", Offset: 5 * 3600}}}
			wantText(t, r.poll(t, nil).View(0), "!referendum return")
			branch := must.Get(monitor.Poll(t.Context(), r, r.Office("O-0"), nil)).View(r.Office("O-0"))
			if wantText(t, branch, "!referendum return"); top.MayBeOpen == nil {
				wantText(t, branch, figure.Moment(r.Manifest().Local(later)), "!UTC")
			}
		})
	}
}

func TestAnExtensionIsAdvisedForATownThatIsDownAtTheDeadline(t *testing.T) {
	for left, want := range map[time.Duration]string{time.Hour: "!referendum extend", 0: "referendum extend"} {
		r := closingIn(left, func(replica string, s *api.Status) bool {
			s.Referenda[0].Phase = api.Open
			return !strings.HasPrefix(replica, "O-1")
		}, 2)
		wantText(t, r.poll(t, nil).View(0), "Start its replicas", want)
	}
}

func TestATotalThatWaitsForAWithdrawnTownSaysSo(t *testing.T) {
	r := newReplicas(func(replica string, s *api.Status) bool {
		if said := &s.Referenda[0]; strings.HasPrefix(replica, "TOP") {
			said.Phase, said.WaitsFor, said.WithdrawnAt = api.Closed, []string{"O-1"}, []string{"O-1"}
		}
		return !strings.HasPrefix(replica, "O-1")
	}, 2)
	wantText(t, r.poll(t, nil).View(0), "is down, and its vote was withdrawn")
}

func TestNoCertificateIsUrgedAfterAWithdrawal(t *testing.T) {
	for withdrawn, want := range map[bool]string{false: "referendum certify", true: "!referendum certify"} {
		r := newReplicas(func(replica string, s *api.Status) bool {
			if s.Referenda[0].Phase = api.Sealed; withdrawn && strings.HasPrefix(replica, "TOP") {
				s.Referenda[0].WithdrawnAt = []string{"O-1"}
			}
			return true
		}, 2)
		wantText(t, r.poll(t, nil).View(0), want)
	}
}

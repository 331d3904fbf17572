package monitor_test

import (
	"cmp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/monitor"
	"referendum/record"
)

func TestOneLookShowsTheLinksAsTheyAreNow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		r := closingIn(30*time.Minute, func(name string, s *api.Status) bool {
			if s.Referenda[0].Phase = api.Open; name == "O-0/1" && time.Since(began) > 0 {
				s.Relays.Reachable = 0
			}
			return true
		}, 2)
		wantText(t, must.Get(monitor.Once(t.Context(), r, 0)).View(0), "reaches no relay")
	})
}

func TestTwoFollowersThatCannotReachEachOtherAreAWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := closingIn(30*time.Minute, func(name string, s *api.Status) bool {
			if s.Referenda[0].Phase, s.Peers = api.Open, (api.Reach{Total: 2, Reachable: 2}); name == "O-0/1" || name == "O-0/2" {
				s.Peers.Reachable = 1
			}
			return true
		}, 2)
		wantText(t, must.Get(monitor.Once(t.Context(), r, 0)).View(0), "replica 1 cannot reach a peer", "!Nothing needs to be done")
	})
}

func TestATownsOwnMonitorSeesThatItsSealIsNotDelivered(t *testing.T) {
	r := newReplicas(func(string, *api.Status) bool { return true }, 2)
	r.recorded = make([]record.Filling, len(r.Manifest().Offices))
	town := r.Office("O-0")
	wantText(t, must.Get(monitor.Poll(t.Context(), r, town, nil)).View(town), "has not reached its parent", "!Nothing needs to be done")
}

func TestTheHeldBallotsOfEveryPoolAreCounted(t *testing.T) {
	spec := federationtest.Tree(100, 2)
	for _, id := range []string{"rail", "road"} {
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: id, Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(time.Minute)})
	}
	r := replicas{Federation: federationtest.New(spec), change: func(name string, s *api.Status) bool {
		s.Referenda = []api.ReferendumStatus{{ID: "rail", Phase: api.Open}, {ID: "road", Phase: api.Open}}
		if strings.HasPrefix(name, "O-1") {
			s.Referenda[0].Pool, s.Referenda[1].Pool = &api.PoolStatus{Held: 7}, &api.PoolStatus{Held: 6}
		}
		return true
	}}
	wantText(t, r.poll(t, nil).View(0), "13 held ballots will not be counted")
}

// Such a town has no seal to deliver. It holds back every count of its district, and looks like all the others that wait.
func TestAClosedOfficeThatItsParentHasNotHeardRaisesTheAlarm(t *testing.T) {
	for _, unheard := range []string{"O-0-0", "O-0", ""} {
		r := newReplicas(func(name string, s *api.Status) bool {
			office, _, _ := strings.Cut(name, "/")
			said := &s.Referenda[0]
			said.Phase, said.Embargoed = api.Closed, true
			switch strings.Count(name, "-") {
			case 0:
				said.WaitsFor = []string{"O-0", "O-1"}
			case 1:
				said.WaitsFor = []string{office + "-0", office + "-1"}
			}
			for _, child := range said.WaitsFor {
				if strings.HasPrefix(unheard, child) {
					said.MayBeOpen, said.Embargoed = []string{child}, false
				}
			}
			return true
		}, 2, 2)
		r.recorded = make([]record.Filling, len(r.Manifest().Offices))
		for _, root := range []int{r.Manifest().Top, r.Office(cmp.Or(unheard, "O-0-0"))} {
			v := must.Get(monitor.Poll(t.Context(), r, root, nil)).View(root)
			if v.Verdict.Alarm != (unheard != "") {
				t.Errorf("with %q unheard, the alarm of office %d is %t", unheard, root, v.Verdict.Alarm)
			}
			if unheard != "" {
				wantText(t, v, "its parent has not heard that", "!keeps its count back", "!Nothing needs to be done")
			}
		}
	}
}

package monitor_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/officials/monitor"
)

// replicas answer as healthy ones do in a vote that has closed and is sealed,
// unless the test changes the answer, or silences it by returning false.
type replicas struct {
	*federationtest.Federation
	change func(name string, s *api.Status) (answers bool)
}

func newReplicas(change func(string, *api.Status) bool, fanout ...int) replicas {
	spec := federationtest.Tree(100, fanout...)
	closes := time.Now().Add(-time.Minute)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	return replicas{federationtest.New(spec), change}
}

func (r replicas) Manifest() *federation.Manifest { return r.Federation.Manifest }

func (r replicas) Status(_ context.Context, id federation.ReplicaID) (api.Status, error) {
	s := api.Status{Ready: true, Clock: time.Now(), Referenda: []api.ReferendumStatus{{ID: "rail", Phase: api.Sealed}}}
	if r.Manifest().Offices[id.Office].Municipal() {
		s.Relays, s.Runs, s.Referenda[0].TokensIssued = api.Reach{Reachable: 3, Total: 3}, api.RunStatus{Issued: 2, Void: 1}, 60
	}
	if !r.change(r.Manifest().ReplicaName(id), &s) {
		return api.Status{}, api.ErrUnreachable
	}
	return s, nil
}

func (r replicas) poll(t *testing.T, before *monitor.Snapshot) *monitor.Snapshot {
	s, err := monitor.Poll(t.Context(), r, 0, before)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEachFaultIsNamedAndTheWorstComesFirst(t *testing.T) {
	r := newReplicas(func(name string, s *api.Status) bool {
		switch office, _, _ := strings.Cut(name, "/"); {
		case name == "O-0/1":
			s.Clock = s.Clock.Add(time.Hour)
		case name == "O-1/0":
			s.Queue = api.QueueStatus{Length: 4, OldestWaitMS: 60_000}
		case name == "O-2/2":
			s.Relays.Reachable = 0
		case name == "O-3/1":
			s.Ready, s.Waiting = false, "\x1b[2J"
		case office == "O-4":
			s.Leader = -1
		}
		return name != "O-3/0" && !strings.HasPrefix(name, "O-5/")
	}, 7)
	first := r.poll(t, nil)
	if warnings := first.View(0).Warnings; warnings != 2 {
		t.Errorf("%d warnings before the relays were tried", warnings)
	}
	v := r.poll(t, first).View(0)
	var got []string
	for _, o := range v.Attention.Items {
		got = append(got, fmt.Sprintf("%v %s: %s", o.Health, o.ID, o.Problem))
	}
	const want = `down O-3: replica 0 does not answer; replica 1 is not ready: "\x1b[2J"
down O-4: it has no leader
down O-5: no replica answers
warning O-0: replica 1 has a clock 1h0m0s ahead
warning O-1: a voter has waited 1m0s in a queue of 4
warning O-2: replica 2 reaches no relay`
	if strings.Join(got, "\n") != want {
		t.Errorf("got\n%s", strings.Join(got, "\n"))
	}
	sums := monitor.Sums{Offices: 8, Warnings: 3, Down: 3, Replicas: 24, Ready: 19, Queue: 4, OldestWait: time.Minute, Issued: 12, Void: 6}
	if turnouts := v.Referenda[0].Turnout() + ", " + v.Children[5].Progress.Turnout(); v.Sums != sums || turnouts != "51.4% or more, not known" {
		t.Errorf("%+v with the turnouts %s", v.Sums, turnouts)
	}
}

func TestATotalIsTracedToTheOfficesThatHoldItUp(t *testing.T) {
	waits := map[string][]string{"TOP": {"O-0", "O-1", "no such office"}, "O-0": {"O-0-0", "O-0-1"}, "O-0-1": nil}
	v := newReplicas(func(name string, s *api.Status) bool {
		office, _, _ := strings.Cut(name, "/")
		if children, waiting := waits[office]; waiting {
			s.Referenda[0].Phase, s.Referenda[0].WaitsFor = api.Closed, children
		}
		return office != "O-0-0"
	}, 3, 2).poll(t, nil).View(0)
	var got []string
	for _, h := range v.Referenda[0].Waits.Items {
		got = append(got, h.ID+" "+h.Why)
	}
	const want = "O-0-0 is down; O-0-1 has not sealed; O-1 has sealed, but its parent does not have the seal"
	if strings.Join(got, "; ") != want || v.Referenda[0].Sealed != 4 {
		t.Errorf("%d have sealed, and it waits for %q", v.Referenda[0].Sealed, got)
	}
}

func TestHundredsOfFailuresFitAScreen(t *testing.T) {
	v := newReplicas(func(name string, _ *api.Status) bool { return strings.Count(name, "-") < 2 }, 12, 25).poll(t, nil).View(0)
	var text strings.Builder
	if err := v.WriteText(&text); err != nil || strings.Count(text.String(), "\n") > 40 || !strings.Contains(text.String(), "and 288 more") {
		t.Errorf("%v\n%s", err, &text)
	}
}

package monitor_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/monitor"
	"referendum/record"
	"referendum/record/recordtest"
)

// replicas answer as healthy ones do, who have sealed once the vote has closed,
// unless the test changes the answer, or silences it by returning false.
type replicas struct {
	*federationtest.Federation
	change func(name string, s *api.Status) (answers bool)
	// recorded fills the parents' slots, by office. Without it, parents show none.
	recorded []record.Filling
}

func newReplicas(change func(string, *api.Status) bool, fanout ...int) replicas {
	return closingIn(-time.Minute, change, fanout...)
}

func closingIn(left time.Duration, change func(string, *api.Status) bool, fanout ...int) replicas {
	spec := federationtest.Tree(100, fanout...)
	closes := time.Now().Add(left)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	return replicas{Federation: federationtest.New(spec), change: change}
}

func (r replicas) Fillings(ctx context.Context, office, _ int) (fillings []record.Filling, err error) {
	if _, err := r.Status(ctx, federation.ReplicaID{Office: office}); err != nil || r.recorded == nil {
		return nil, err
	}
	for _, child := range r.Manifest().Offices[office].Children {
		fillings = append(fillings, r.recorded[child])
	}
	return fillings, nil
}

func (r replicas) Seal(_ context.Context, office, _ int) (*record.SignedSeal, error) {
	if r.recorded == nil || r.recorded[office].Seal == nil {
		return nil, api.ErrNotSealed
	}
	return r.recorded[office].Seal, nil
}

func (r replicas) Manifest() *federation.Manifest { return r.Federation.Manifest }

func (r replicas) Status(_ context.Context, id federation.ReplicaID) (api.Status, error) {
	s := api.Status{Ready: true, Clock: time.Now(), Referenda: []api.ReferendumStatus{{ID: "rail", Phase: api.Sealed}}}
	if r.Manifest().Offices[id.Office].Municipal() {
		s.Relays, s.Runs, s.Referenda[0].TokensIssued = api.Reach{Reachable: 3, Total: 3}, api.RunStatus{Issued: 2, Void: 1}, 60
	}
	if q := r.Manifest().Referenda[0]; s.Clock.Before(q.Opens) {
		s.Referenda[0].Phase, s.Referenda[0].TokensIssued = api.Pending, 0
	} else if s.Clock.Before(q.Closes) {
		s.Referenda[0].Phase = api.Open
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
		case name == "O-6/0":
			s.Alarm = "a twin is running; stop it"
		case office == "O-4":
			s.Leader = -1
		}
		return name != "O-3/0" && !strings.HasPrefix(name, "O-5/")
	}, 8)
	first := r.poll(t, nil)
	if warnings := first.View(0).Warnings; warnings != 3 {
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
warning O-2: replica 2 reaches no relay
warning O-6: replica 0 raises an alarm: "a twin is running; stop it"`
	if strings.Join(got, "\n") != want {
		t.Errorf("got\n%s", strings.Join(got, "\n"))
	}
	sums := monitor.Sums{Offices: 9, Warnings: 4, Down: 3, Replicas: 27, Ready: 22, Queue: 4, OldestWait: time.Minute, Issued: 14, Void: 7}
	if turnouts := v.Referenda[0].Turnout() + ", " + v.Children[5].Progress.Turnout(); v.Sums != sums || turnouts != "52.5% or more, not known" {
		t.Errorf("%+v with the turnouts %s", v.Sums, turnouts)
	}
}

func TestALongWaitIsAWarning(t *testing.T) {
	const hour = 3_600_000
	for _, c := range []struct {
		queue    api.QueueStatus
		warnings uint64
	}{
		{api.QueueStatus{Length: 30, OldestWaitMS: 45_000}, 0},
		{api.QueueStatus{Length: 60, OldestWaitMS: hour}, 1},
	} {
		r := newReplicas(func(name string, s *api.Status) bool {
			if name == "O-0/1" {
				s.Queue = c.queue
			}
			return true
		}, 2)
		if warnings := r.poll(t, nil).View(0).Warnings; warnings != c.warnings {
			t.Errorf("%d warnings of %+v", warnings, c.queue)
		}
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
	if text := wantText(t, v, "and 288 more"); strings.Count(text, "\n") > 40 {
		t.Error(text)
	}
}

// wantText checks a view's text for words, and for the absence of those that start with "!".
func wantText(t *testing.T, v *monitor.View, wanted ...string) string {
	t.Helper()
	var text strings.Builder
	if err := v.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	for _, words := range wanted {
		if words, absent := strings.CutPrefix(words, "!"); strings.Contains(text.String(), words) == absent {
			t.Errorf("%q should be absent: %v, in\n%s", words, absent, &text)
		}
	}
	return text.String()
}

func TestItSaysWhetherVotingGoesOnAndWhatToDo(t *testing.T) {
	for _, c := range []struct {
		left            time.Duration
		silent, noRelay string // the starts of replicas' names
		want            []string
	}{
		{2 * time.Hour, "O-1", "-", []string{"Voting has not opened yet", "ready for it: 2 of 3", "O-1: Start its replicas"}},
		{time.Minute, "-", "-", []string{"Voting goes on.", "The next close is on", "Nothing needs to be done"}},
		{time.Minute, "O-1/2", "-", []string{"Voting goes on.", "O-1: Start each silent replica"}},
		{time.Minute, "TOP", "-", []string{"offices that it needs are down", "TOP: Start its replicas"}},
		{time.Minute, "O-1", "-", []string{"Voting has stopped at 1 of 3", "100 eligible voters cannot vote", "!declare-failed"}},
		{time.Minute, "-", "O-", []string{"Voting has stopped.", "O-0, O-1, O-2: See that the office can reach its relays"}},
		{time.Minute, "", "-", []string{"No replica answers.", "Check its own network"}},
		{-time.Minute, "O-1", "-", []string{"not known whether voting has closed", "waits for", "O-1: Its count is added by itself"}},
	} {
		r := closingIn(c.left, func(name string, s *api.Status) bool {
			s.Referenda[0].Phase, s.Referenda[0].WaitsFor = api.Open, []string{"O-1"}
			if strings.HasPrefix(name, c.noRelay) {
				s.Relays.Reachable = 0
			}
			return !strings.HasPrefix(name, c.silent)
		}, 3)
		wantText(t, must.Get(monitor.Once(t.Context(), r, 0)).View(0), c.want...)
	}
}

func TestAFailureIsShownAndNoTotalThatIsOutIsWaitedFor(t *testing.T) {
	silent := []string{"O-0-0", "O-1"}
	r := newReplicas(func(name string, s *api.Status) bool {
		if name == "TOP/0" { // which has the longest log, and not yet the signatures
			s.Applied, s.Referenda[0].Phase = 9, api.Closed
		}
		office, _, _ := strings.Cut(name, "/")
		return !slices.Contains(silent, office)
	}, 2, 2)
	r.recorded = recordtest.RollUp(r.Federation, 0, func(office int) (f record.Filling) {
		if o := &r.Manifest().Offices[office]; o.ID == "O-0-0" {
			return recordtest.Failed(r.Federation, 0, office, "flooded")
		} else if o.Municipal() {
			return recordtest.Sealed(r.Federation, 0, office, 40, 20, 0)
		}
		return f
	})
	first := r.poll(t, nil)
	wantText(t, first.View(0), "every total is out", "Recorded as failed", "flooded", "!waits for:", "O-1: No total waits", "!O-0-0:")
	wantText(t, first.View(r.Office("O-0-0")), "no total waits for this office", "flooded", "!waits for:")
	wantText(t, first.View(r.Office("O-1")), "every total is out", "!waits for:")

	silent = append(silent, "TOP", "O-0")
	wantText(t, r.poll(t, first).View(0), "every total is out", "flooded", "!waits for:")
	wantText(t, r.poll(t, nil).View(0), "not known whether its count is out", "!waits for:")
}

func TestAnExtensionIsNoFault(t *testing.T) {
	v := newReplicas(func(name string, s *api.Status) bool {
		if r := &s.Referenda[0]; strings.HasPrefix(name, "O-1") {
			r.Phase, r.Closes = api.Open, time.Now().Add(time.Hour)
		} else if strings.HasPrefix(name, "TOP") {
			r.Phase, r.WaitsFor = api.Closed, []string{"O-1"}
		}
		return true
	}, 3).poll(t, nil).View(0)
	wantText(t, v, "only where it was extended", "at 1 municipal office.", "takes votes until", "Nothing needs to be done")
}

// busyReplicas answer with an error in place of their status.
type busyReplicas struct {
	replicas
	err error
}

func (r busyReplicas) Status(context.Context, federation.ReplicaID) (api.Status, error) {
	return api.Status{}, r.err
}

func TestABusyOfficeIsNotTakenForASilentOne(t *testing.T) {
	for err, want := range map[error]monitor.Health{api.ErrBusy: monitor.Warning, api.ErrNotReady: monitor.Warning, api.ErrUnreachable: monitor.Down} {
		r := busyReplicas{closingIn(time.Hour, func(string, *api.Status) bool { return true }, 4), err}
		for _, o := range must.Get(monitor.Poll(t.Context(), r, 0, nil)).View(0).Children {
			if o.Health != want {
				t.Errorf("after %q, %s is %v: %s", err, o.ID, o.Health, o.Problem)
			}
		}
	}
}

package results_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
)

func postNotices(n *publictest.Network, until time.Time, counts map[string]int) {
	for id, count := range counts {
		o := n.Offices[n.Office(id)]
		o.Change(func() {
			o.Standing = []api.ReferendumStatus{{ID: n.Manifest.Referenda[0].ID, KeptOut: &api.KeptOutStatus{Notices: count, Until: until}}}
		})
	}
}

// The total is 120 to 80.
func TestNoticesAreAddedUpBesideTheTotal(t *testing.T) {
	for words, c := range map[string]struct {
		counts map[string]int
		want   record.KeptOutSum
	}{
		"There is no notice":                     {map[string]int{"O-0-0": 0, "O-0-1": 0, "O-1-0": 0, "O-1-1": 0}, record.KeptOutSum{}},
		"4 offices could not be asked":           {nil, record.KeptOutSum{Unasked: 4}},
		"so many could not have changed":         {map[string]int{"O-0-0": 30, "O-0-1": 0, "O-1-0": 9, "O-1-1": 0}, record.KeptOutSum{Notices: 39}},
		"40 voters say":                          {map[string]int{"O-0-0": 30, "O-0-1": 1, "O-1-0": 9, "O-1-1": 0}, record.KeptOutSum{Notices: 40, CouldChange: true}},
		"so many could have changed the outcome": {map[string]int{"O-0-0": 30, "O-0-1": 1, "O-1-0": 9}, record.KeptOutSum{Notices: 40, Unasked: 1, CouldChange: true}},
	} {
		n := start(t, "", "")
		postNotices(n, time.Now().Add(time.Hour), c.counts)
		r := read(t, n, "TOP", results.Children)
		if k := r.KeptOut; k.KeptOutSum != c.want || k.Final || !strings.Contains(k.Words, words) || r.Outcome.CouldChange != (c.want.CouldChange || c.want.Unasked > 0) {
			t.Errorf("%v gave %+v, and the outcome %+v", c.counts, k, r.Outcome)
		}
		if second := r.Beneath[1].KeptOut; (second == nil) != (c.want.Unasked > 0) || second != nil && int(*second) != c.counts["O-1-0"] {
			t.Errorf("%v gave O-1 %v", c.counts, second)
		}
	}
}

func TestAnOutcomeIsBeyondDoubtOnlyOnceTheNoticesAreIn(t *testing.T) {
	for left, want := range map[time.Duration]bool{time.Hour: false, -time.Hour: true} {
		n := start(t, "", "")
		postNotices(n, time.Now().Add(left), map[string]int{"O-0-0": 3, "O-0-1": 0, "O-1-0": 0, "O-1-1": 0})
		if o := read(t, n, "TOP", results.Alone).Outcome; o.BeyondDoubt != want {
			t.Errorf("with %v left for notices, the outcome is %+v", left, o)
		}
	}
}

type countingSource struct {
	results.Source
	asked atomic.Int64
}

func (s *countingSource) Notices(ctx context.Context, office int) map[int]results.Notices {
	s.asked.Add(1)
	return s.Source.Notices(ctx, office)
}

func TestNoOfficeIsAskedForNoticesAfterItsDayOrItsFailure(t *testing.T) {
	n := start(t, "O-0-0", "")
	postNotices(n, time.Now().Add(-time.Hour), map[string]int{"O-0-0": 50, "O-0-1": 1, "O-1-0": 2, "O-1-1": 0})
	source := &countingSource{Source: results.Live(n.Client())}
	reader := results.NewReader(source).Patient()
	for range 2 {
		if k := must.Get(reader.Read(t.Context(), 0, n.Office("TOP"), results.Alone)).KeptOut; k.Notices != 3 || !k.Final || source.asked.Load() != 3 {
			t.Errorf("%d questions gave %+v", source.asked.Load(), k)
		}
		time.Sleep(1100 * time.Millisecond) // after which a count that is not final is stale
	}
}

func TestAResultSaysThatItLacksTheNoticesOfAFailedTown(t *testing.T) {
	for _, failed := range []string{"", "O-0-0"} {
		n := start(t, failed, "")
		postNotices(n, time.Now().Add(time.Hour), map[string]int{"O-0-0": 1, "O-0-1": 0, "O-1-0": 0, "O-1-1": 0})
		if words := read(t, n, "TOP", results.Alone).KeptOut.Words; strings.Contains(words, "There is no notice") || strings.Contains(words, "recorded as failed") != (failed != "") {
			t.Errorf("with %q failed: %s", failed, words)
		}
	}
}

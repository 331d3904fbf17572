package monitor_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/internal/officials/monitor"
)

// waitingFor is a closed vote in which all but the top and O-1 have sealed.
func waitingFor(town api.ReferendumStatus, silent *[]string) replicas {
	return newReplicas(func(name string, s *api.Status) bool {
		if r := &s.Referenda[0]; strings.HasPrefix(name, "O-1") {
			r.Phase, r.Closes = town.Phase, town.Closes
		} else if strings.HasPrefix(name, "TOP") {
			r.Phase, r.WaitsFor = api.Closed, []string{"O-1"}
		}
		return !slices.Contains(*silent, name)
	}, 3)
}

func TestAnExtendedOfficeThatIsDownHasStopped(t *testing.T) {
	silent := []string{"O-1/0", "O-1/1"}
	r := waitingFor(api.ReferendumStatus{Phase: api.Open, Closes: time.Now().Add(time.Hour)}, &silent)
	var s *monitor.Snapshot
	for range 3 { // the extension outlasts more than one round of silence
		s = r.poll(t, s)
		for _, v := range []*monitor.View{s.View(0), s.View(r.Office("O-1"))} {
			if wantText(t, v, "Voting has stopped.", "It was extended at 1", "!has closed", "!declare-failed"); !v.Verdict.Alarm {
				t.Error("no alarm")
			}
		}
		silent = append(silent, "O-1/2")
	}
	wantText(t, r.poll(t, nil).View(0), "not known whether voting has closed", "1 municipal office cannot say whether voting was extended")
}

func TestNoTotalIsSaidToBeOutWhileOneWaits(t *testing.T) {
	var silent []string
	r := waitingFor(api.ReferendumStatus{Phase: api.Closed}, &silent)
	first := r.poll(t, nil)
	wantText(t, first.View(r.Office("O-0")), "the counts here are out", "at Office TOP is not out yet", "!every total")
	alone := must.Get(monitor.Poll(t.Context(), r, r.Office("O-0"), nil))
	wantText(t, alone.View(alone.Root), "at Office TOP may not be out", "!every total")

	silent = []string{"O-1/0", "O-1/1", "O-1/2"}
	wantText(t, r.poll(t, first).View(r.Office("O-1")), "Voting has closed.", "Office O-1 does not say how it stands")
}

func TestAnOfficeWithoutKeysTakesNoVotes(t *testing.T) {
	r := closingIn(time.Minute, func(name string, s *api.Status) bool {
		if s.Keys = new(api.KeyStatus); !strings.HasPrefix(name, "O-1") {
			s.Keys.Dealer = "TOP"
		}
		return true
	}, 2)
	wantText(t, r.poll(t, nil).View(0), "Voting has stopped at 1 of 2", "no keys")
}

func TestJSONHasEveryOfficeAndNoListIsCut(t *testing.T) {
	r := closingIn(time.Minute, func(name string, _ *api.Status) bool { return strings.Count(name, "-") < 2 }, 2, 10)
	var out bytes.Buffer
	must.Do(r.poll(t, nil).View(0).WriteJSON(&out))
	var got struct {
		Alarm   bool
		Steps   []struct{ Offices []string }
		Offices []struct {
			ID, Health string
			Down       int
		}
	}
	must.Do(json.Unmarshal(out.Bytes(), &got))
	if !got.Alarm || len(got.Steps[0].Offices) != 20 || len(got.Offices) != 23 || got.Offices[0].Down != 20 || got.Offices[2].Health != "down" ||
		strings.Contains(out.String(), "null") || strings.Count(out.String(), "\n") != 1 {
		t.Error(&out)
	}
}

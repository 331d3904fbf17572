package monitor_test

import (
	"strings"
	"testing"
	"time"

	"referendum/api"
)

func TestAnExtensionIsShownBeforeTheFirstClosingTime(t *testing.T) {
	r := closingIn(time.Minute, func(name string, s *api.Status) bool {
		if s.Referenda[0].Phase = api.Open; strings.HasPrefix(name, "TOP") {
			s.Referenda[0].Extended = map[string]time.Time{"O-1": time.Now().Add(time.Hour)}
		}
		return !strings.HasPrefix(name, "O-1")
	}, 2)
	wantText(t, r.poll(t, nil).View(0), "The next close is on", "It was extended at 1 municipal office")
}

func TestATotalWaitsForASealThatFellSilentOnItsWay(t *testing.T) {
	var silent []string
	r := waitingFor(api.ReferendumStatus{Phase: api.Sealed}, &silent)
	first := r.poll(t, nil)
	silent = []string{"O-1/0", "O-1/1", "O-1/2"}
	wantText(t, r.poll(t, first).View(0), "The total waits until it is back", "!No total waits")
}

func TestOfficesAboveThatAreDownRaiseTheAlarm(t *testing.T) {
	r := closingIn(time.Minute, func(name string, _ *api.Status) bool { return strings.Count(name, "-") == 2 }, 2, 2)
	v := r.poll(t, nil).View(0)
	if wantText(t, v, "that are down: 3", "Keep their disks", "!--replace", "!Every municipal office here takes votes"); !v.Verdict.Alarm {
		t.Error("no alarm")
	}
}

func TestRunsAreBlamedOnlyIfThereAreAny(t *testing.T) {
	for inFlight, want := range []string{"No run is under way", "their runs do not finish"} {
		r := closingIn(30*time.Minute, func(_ string, s *api.Status) bool {
			s.Queue, s.Runs.InFlight = api.QueueStatus{Length: 33, OldestWaitMS: 200_000}, inFlight
			return true
		}, 2)
		wantText(t, r.poll(t, nil).View(0), want)
	}
}

func TestAWithdrawnVoteDoesNotGoOn(t *testing.T) {
	r := closingIn(time.Minute, func(name string, s *api.Status) bool {
		s.Referenda[0].Withdrawn = strings.HasPrefix(name, "O-")
		return true
	}, 2)
	wantText(t, r.poll(t, nil).View(0), "Voting has stopped.", "its vote is withdrawn")
}

// No ballot of a withdrawn vote will count, so officials are not asked to fill its pool.
func TestAWithdrawnVoteHasNoHeldBallots(t *testing.T) {
	for _, withdrawn := range []bool{false, true} {
		r := closingIn(time.Minute, func(name string, s *api.Status) bool {
			if strings.HasPrefix(name, "O-") {
				s.Referenda[0].Withdrawn, s.Referenda[0].Pool = withdrawn, &api.PoolStatus{Held: 3}
			}
			return true
		}, 2)
		if v := r.poll(t, nil).View(0); withdrawn {
			wantText(t, v, "its vote is withdrawn", "!held", "!floor")
		} else {
			wantText(t, v, "6 held", "may miss the floor")
		}
	}
}

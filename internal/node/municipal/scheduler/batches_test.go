package scheduler

import (
	"testing"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
)

func TestRunsWithMoreLanesLeaveRoomForFewer(t *testing.T) {
	fit := func(lanes int, at stage) int {
		s := &Scheduler{Config: Config{Box: new(ballotbox.Box)}}
		for s.hasRoom() {
			s.runs = append(s.runs, &run{lanes: federation.Lanes(uint64(1)<<lanes - 1), stage: at})
		}
		return len(s.runs)
	}
	for at, limit := range map[stage]int{commits: maxRunning, mixing: maxBacklog} {
		for _, lanes := range []int{1, 2, federation.MaxLanes} {
			if got := fit(lanes, at); got != limit/lanes {
				t.Errorf("%d runs of %d lanes fit at stage %d, want %d", got, lanes, at, limit/lanes)
			}
		}
	}
}

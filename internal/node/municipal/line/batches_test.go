package line

import (
	"testing"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
)

func TestRunsWithMoreLanesLeaveRoomForFewer(t *testing.T) {
	fit := func(lanes int, collected bool) int {
		l := &Line{Config: Config{Box: new(ballotbox.Box)}}
		for l.hasRoom() {
			l.batches = append(l.batches, &batch{lanes: federation.Lanes(uint64(1)<<lanes - 1), collected: collected})
		}
		return len(l.batches)
	}
	for collected, limit := range map[bool]int{false: maxRunning, true: maxBacklog} {
		for _, lanes := range []int{1, 2, federation.MaxLanes} {
			if got := fit(lanes, collected); got != limit/lanes {
				t.Errorf("%d runs of %d lanes fit (collected: %v), want %d", got, lanes, collected, limit/lanes)
			}
		}
	}
}

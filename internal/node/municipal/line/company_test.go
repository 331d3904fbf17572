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
	for collected, limit := range map[bool]int{false: maxRunning, true: maxBusy} {
		for _, lanes := range []int{1, 2, federation.MaxLanes} {
			if got := fit(lanes, collected); got != limit/lanes {
				t.Errorf("%d runs of %d lanes fit (collected: %v), want %d", got, lanes, collected, limit/lanes)
			}
		}
	}
}

// Or a long line would start as many runs as may be under way, whenever one has been issued.
func TestABusyLeaderCountsTheRunsThatAreBeingAnswered(t *testing.T) {
	const all = federation.Lanes(1<<federation.MaxLanes - 1)
	for backlog, want := range map[int]int{0: 20, 1: 20, 2: 8, 7: 8} {
		l := new(Line)
		for l.hasRoom() {
			l.batches = append(l.batches, &batch{lanes: all, collected: len(l.batches) < backlog})
		}
		if len(l.batches) != want {
			t.Errorf("with %d past their answers, %d runs are under way, want %d", backlog, len(l.batches), want)
		}
	}
}

func TestInOvertimeALongLineStartsNoBurstOfRuns(t *testing.T) {
	l := &Line{hours: hours{overdue: 1}}
	for l.hasRoom() {
		l.batches = append(l.batches, &batch{lanes: 1})
	}
	if len(l.batches) != maxBusy {
		t.Errorf("%d runs are under way, want %d", len(l.batches), maxBusy)
	}
}

package line

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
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

// stoppedHost has a clock that stands at zero.
type stoppedHost struct{ host.Host }

func (stoppedHost) Now() time.Duration { return 0 }

func TestALeaderThatIsBehindWaitsForAFullBatch(t *testing.T) {
	const all = federation.Lanes(1<<federation.MaxLanes - 1)
	m := &federation.Manifest{Mixing: federation.Mixing{Batch: 100, Floor: 30}}
	l := &Line{Config: Config{Host: stoppedHost{}}, manifest: m, policy: newPolicy(m.Mixing), queue: newQueue()}
	l.batches = []*batch{{lanes: all, ended: true}, {lanes: all, collected: true}}
	if l.isBehind() {
		t.Error("one entry puts it behind")
	}
	l.batches[1].ended = true
	for waiting := 1; waiting <= m.Mixing.Batch; waiting++ {
		l.queue.add(&voter{lanes: all, rerun: waiting == 1}, false)
		l.askLonely(all, time.Time{})
		if size, want := l.batchSize(0, all, time.Time{}), waiting/m.Mixing.Batch*waiting; size != want || l.queue.len() != waiting {
			t.Fatalf("of %d voters %d still wait and %d start a run, want all and %d", waiting, l.queue.len(), size, want)
		}
	}
}

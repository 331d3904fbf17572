package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/record/recordtest"
)

// M has closed and may count, but reaches no holder. An office above it then forgets that it has closed.
func TestATownThatCannotSealHoldsNoLaterCountBack(t *testing.T) {
	t.Parallel()
	for level := range 2 {
		s, _ := twoProvinces(t, 1)
		above, later := []int{s.Manifest.Offices[leaf].Parent, country}[level], []int{nextTown, farTown}[level]
		s.Drop = func(e world.Event) bool {
			return s.Now() >= townCloses && e.Message == host.KindToHolder && e.Machine.Office == leaf
		}
		extendTown(t, s, later, 30*sec)
		passUntil(s, townCloses+5*sec)
		restartOffices(s, above)
		if passUntil(s, townCloses+35*sec); s.Seal(later, 0) == nil {
			t.Errorf("after a restart of office %d, the extended town has not sealed", above)
		}
	}
}

func TestAnAppealEndsOnceItsTownHasClosed(t *testing.T) {
	t.Parallel()
	t.Run("the town is gone", func(t *testing.T) { expectAppealEnded(t, false, true) })
	t.Run("the town has restarted", func(t *testing.T) { expectAppealEnded(t, true, false) })
}

func TestAnAppealEndsThoughItsTownHasRestartedAndIsGone(t *testing.T) {
	t.Parallel()
	known.Bug(t, "forgotten-appeal-delays-a-failure", "M cannot be recorded as failed")
	expectAppealEnded(t, true, true)
}

// expectAppealEnded has P log an appeal of M, which misses the answer, closes without the extension, and cannot deliver its seal.
func expectAppealEnded(t *testing.T, restarts, dies bool) {
	const standingAt, upheld = 18, 3
	s := newVoteInOvertime(t)
	s.Drop = func(e world.Event) bool { return hasTopic(e, endedTopic) && e.Peer.Office == heldParent }
	passUntil(s, heldCloses+50*time.Millisecond)
	declareUnheard(s, leaf)
	s.Pass(sec)
	appealed := false
	s.Drop = func(e world.Event) bool {
		isUpheld := hasTopic(e, noticeLogged) && e.Body[standingAt] == upheld
		appealed = appealed || isUpheld
		return isUpheld || hasTopic(e, endedTopic) && !appealed || e.Message == host.KindToParent && e.Machine.Office == leaf
	}
	extension := record.Extension{Closes: s.Manifest.Referenda[0].Closes.Add(2 * time.Minute), Reason: "A flood"}
	order := recordtest.Signed(s.Federation, must.Get(record.NewExtension(s.Manifest, leaf, extension)))
	for range 6 {
		for _, m := range s.Offices[leaf] {
			m.Turn(func() { _, _ = simulation.NodeOn(m).Order(order) })
		}
		s.Pass(sec / 2)
	}
	if !appealed {
		t.Fatal("M has not appealed")
	}
	if restarts {
		restartOffices(s, leaf)
	}
	if passUntil(s, heldCloses+2*overtime); dies {
		killOffice(s, leaf)
	}
	isRecordedBy := func(end time.Duration) bool {
		for ; s.Now() < end && !recordedAsFailed(s, heldParent); s.Pass(sec / 2) {
			declare(s, leaf)
		}
		return recordedAsFailed(s, heldParent)
	}
	if !isRecordedBy(heldCloses + time.Minute) {
		t.Error("M cannot be recorded as failed")
	}
	if !isRecordedBy(heldCloses + 3*time.Minute) {
		t.Error("the appeal outlasts the time of its order")
	}
}

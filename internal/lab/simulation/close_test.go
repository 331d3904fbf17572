package simulation_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/known"
	"referendum/internal/lab/long"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/record/recordtest"
	"referendum/sig"
	"referendum/voter"
)

// The offices of the federation that all tests of the close share.
const (
	leaf = iota
	parent
	top
	sibling
)

const closesAfter = 9 * time.Second

var (
	closeFederation = newFederation(1, 3, 3*federation.MinFloor, []int{3}, 2, hours{0, closesAfter})
	closeMemo       = sig.NewMemo(1 << 14)
)

// newVote has a full pool and one run. The voter that it returns lodges at the last moment.
func newVote(t *testing.T) (*simulation.Simulation, *simulation.Voter) {
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: closeFederation, Memo: closeMemo})
	s.FillPool(leaf, 0, time.Second)
	for range s.Manifest.Mixing.Batch + 2 {
		arriving(s, time.Second+s.Between(0, time.Second/2), 20*time.Millisecond)
	}
	last := arriving(s, closesAfter-lastCall-time.Second/2, 20*time.Millisecond)
	leaveWithTicket(s, last, closesAfter-100*time.Millisecond)
	return s, last
}

// finish ends a vote, and checks that all stays as it is when the power of the
// whole federation fails afterwards.
func finish(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	if s.Finish(patience) == nil {
		for _, m := range slices.Concat(s.Offices...) {
			if len(s.Running(m.ID.Office)) > 0 { // one that has failed stays down
				m.CutPower()
				m.Start()
			}
		}
	}
	if err := s.Finish(patience); err != nil {
		t.Fatal(err)
	}
}

// atEachPoint calls reach at every message and every disk operation of a machine,
// from the last vector until nothing is left to acknowledge.
func atEachPoint(s *simulation.Simulation, last *simulation.Voter, m *world.Machine, reach func()) {
	begun, earlier := false, last.Watch
	last.Watch = func(v *simulation.Voter, p voter.Progress) {
		begun = begun || p.Stage == voter.Mixing || p.Stage == voter.Lodging
		earlier(v, p)
	}
	point := func() {
		if begun && s.Now() < closesAfter+100*time.Millisecond {
			reach()
		}
	}
	s.Tap(func(e world.Event) {
		if e.Machine == m.ID && (e.Kind == world.Sent || e.Kind == world.Received) {
			point()
		}
	})
	m.Disk.Mishap = func(string, world.Op) world.Mishap {
		point()
		return world.None
	}
}

// An odd stride meets both lengths of a fault.
var stride = flag.Int("stride", long.Pick(49, 7), "strike at one in so many points of the close; 1 is all")

func TestLeaderFailsAtEachPointOfTheClose(t *testing.T) {
	t.Parallel()
	for _, office := range []int{leaf, parent, top} {
		s, last := newVote(t)
		points, acknowledged := 0, false
		atEachPoint(s, last, s.Offices[office][0], func() { points++ })
		s.Tap(func(e world.Event) {
			acknowledged = acknowledged || e.Kind == world.Received && e.Message == host.KindToChild && e.Machine.Office == parent
		})
		s.Pass(closesAfter + 100*time.Millisecond)
		if !acknowledged || s.Leader(office) != s.Offices[office][0] || saved(s) != len(s.Voters) {
			t.Fatalf("the points do not span the close: %d ballots saved, acknowledged %v", saved(s), acknowledged)
		}
		for i, fault := range []string{"kill", "pause", "wipe", "rewind"} {
			for point := 2 * i % *stride; point < points; point += *stride {
				t.Run(fmt.Sprintf("%s %s at %d", fault, s.Manifest.Offices[office].ID, point), func(t *testing.T) {
					t.Parallel()
					failAt(t, office, fault, point)
				})
			}
		}
	}
}

func failAt(t *testing.T, office int, fault string, point int) {
	s, last := newVote(t)
	m, struck := s.Offices[office][0], false
	var backup world.Image
	s.After(time.Second, func() { backup = m.Disk.Image() })
	// Some faults are over before there is a new leader, and some long after.
	lasts := []time.Duration{time.Millisecond, 3 * time.Second}[point%2]
	atEachPoint(s, last, m, func() {
		if point--; point != -1 {
			return
		}
		struck = true
		s.After(lasts, m.Start)
		switch fault {
		case "kill":
			m.Kill()
		case "pause":
			s.After(lasts+2*time.Second, m.Pause())
		case "wipe":
			m.Disk.Restore(nil)
		case "rewind":
			m.Disk.Restore(backup)
		}
	})
	s.Pass(closesAfter + 5200*time.Millisecond)
	finish(t, s)
	if total := s.Seal(top, 0); !struck || total.Ballots() != uint64(saved(s)) || saved(s) != len(s.Voters) || total.Joint() == 0 {
		t.Errorf("struck %v; %d ballots were saved, and the total counts %d, with %d from runs", struck, saved(s), total.Ballots(), total.Joint())
	}
}

// deliver hands a message from a child to one of its parent's replicas.
func deliver(m *world.Machine, child int, body []byte) {
	m.Turn(func() { m.Program().Peer(federation.ReplicaID{Office: child}, host.KindToParent, body) })
}

// otherSeal returns a message with a seal that a majority of an office signed
// falsely.
func otherSeal(office int, yes uint64) []byte {
	const version = 1
	return recordtest.Sealed(closeFederation, 0, office, yes, 0, 0).Append([]byte{version})
}

func TestRepeatedAndConflictingSealsChangeNothing(t *testing.T) {
	t.Parallel()
	s, _ := newVote(t)
	var pushes []world.Event
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindToParent && e.Machine.Office != e.Peer.Office {
			pushes = append(pushes, e)
		}
	})
	s.After(closesAfter, func() { s.Weather.Repeat = 0.5 })
	finish(t, s)
	for _, push := range slices.Clone(pushes) {
		for _, m := range s.Offices[push.Peer.Office] {
			deliver(m, push.Machine.Office, push.Body)
		}
	}
	for i, m := range s.Offices[parent] {
		deliver(m, leaf, otherSeal(leaf, uint64(i%2)))
	}
	s.Pass(time.Second)
	finish(t, s)
	for _, node := range s.Running(parent) {
		if conflicts, err := node.Conflicts(0); len(conflicts) != 2 {
			t.Errorf("%d seals are kept as evidence, want 2; error %v", len(conflicts), err)
		}
	}
	if total := s.Seal(top, 0).Ballots(); total != uint64(len(s.Voters)) {
		t.Errorf("the total counts %d ballots", total)
	}
}

func TestRivalSealsFillOneSlot(t *testing.T) {
	t.Parallel()
	known.Bug(t, "restart-waits-for-witness-office", "waiting to hear that its disk is not old")
	offerRivalSeals(t, func(*simulation.Simulation) {})
}

func TestRivalSealsFillOneSlotOnceTheDeadOfficeIsNoKeeper(t *testing.T) {
	t.Parallel()
	offerRivalSeals(t, func(s *simulation.Simulation) { s.Pass(closesAfter + 5*time.Second) })
}

// offerRivalSeals gives each replica of a parent another seal of a dead child, and kills one of those replicas.
func offerRivalSeals(t *testing.T, beforeFinish func(*simulation.Simulation)) {
	for delay := time.Duration(0); delay < 6*time.Millisecond; delay += time.Millisecond / 2 {
		s, _ := newVote(t)
		for i, m := range s.Offices[sibling] {
			s.After(closesAfter-time.Millisecond, m.Kill)
			s.After(closesAfter+time.Second, func() { deliver(s.Offices[parent][i], sibling, otherSeal(sibling, uint64(i))) })
		}
		s.After(closesAfter+time.Second+delay, s.Offices[parent][0].Kill)
		beforeFinish(s)
		finish(t, s)
		if got, want := s.Seal(top, 0).Ballots(), uint64(len(s.Voters))+s.Slot(sibling, 0).Seal.Ballots(); got != want {
			t.Errorf("the total counts %d ballots, want %d", got, want)
		}
	}
}

func TestSealRacesDeclaration(t *testing.T) {
	t.Parallel()
	declared := map[bool]int{}
	for delay := time.Duration(0); delay < 32*time.Millisecond; delay += time.Millisecond {
		for _, killed := range []bool{false, true} {
			s, _ := newVote(t)
			s.After(closesAfter+delay, func() { declareUnheard(s, leaf) })
			if killed {
				s.After(closesAfter+delay+2*time.Millisecond, s.Offices[parent][0].Kill)
			}
			s.Pass(closesAfter + time.Second)
			finish(t, s)
			total, failed := s.Seal(top, 0), s.Slot(leaf, 0).Declaration != nil
			declared[failed]++
			conflicts, _ := s.Running(parent)[0].Conflicts(0)
			ballots, missing := uint64(len(s.Voters)), uint64(0)
			if failed {
				ballots, missing = 0, s.Manifest.Offices[leaf].Electorate
			}
			if total.Ballots() != ballots || total.Missing() != missing || failed != (len(conflicts) == 1) {
				t.Errorf("declared %v: %d ballots, %d voters missing, %d late seals", failed, total.Ballots(), total.Missing(), len(conflicts))
			}
		}
	}
	if declared[true] == 0 || declared[false] == 0 {
		t.Errorf("there was no race: the declaration won %d times and lost %d", declared[true], declared[false])
	}
}

func TestWaitingTotalSaysForWhom(t *testing.T) {
	t.Parallel()
	s, _ := newVote(t)
	for _, m := range s.Offices[sibling] {
		s.After(closesAfter-time.Millisecond, m.Kill)
	}
	s.Pass(10 * time.Minute)
	for office, want := range map[int]string{parent: "N1", top: "P1"} {
		for _, node := range s.Running(office) {
			if got := node.Status().Referenda[0]; !slices.Equal(got.MayBeOpen, []string{want}) || !slices.Contains(got.WaitsFor, want) || s.Seal(office, 0) != nil {
				t.Errorf("office %d says %+v, and should wait for %s", office, got, want)
			}
		}
	}
	declare(s, sibling)
	finish(t, s)
	if total := s.Seal(top, 0); total.Ballots() != uint64(len(s.Voters)) || total.Missing() != 3 {
		t.Errorf("the total has %d ballots and %d voters missing", total.Ballots(), total.Missing())
	}
}

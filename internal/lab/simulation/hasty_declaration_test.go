package simulation_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/wire"
)

func declareAt(s *simulation.Simulation, m *world.Machine, office int) (err error) {
	text := recordtest.Failed(s.Federation, 0, office, "no word from it").Declaration.Encode()
	m.Turn(func() { err = simulation.NodeOn(m).Declare(text) })
	return err
}

const downTopic = 13

// declareUnheard is declare at a parent that takes the office for down at once, whatever it does.
// Only the holders then stand in the way.
func declareUnheard(s *simulation.Simulation, office int) {
	drop := s.Drop
	subject := wire.AppendU32(wire.AppendU32(nil, office), 0)
	s.Drop = func(e world.Event) bool {
		return hasTopic(e, atWorkTopic) && bytes.HasSuffix(e.Body, subject) || drop != nil && drop(e)
	}
	for _, m := range s.Offices[s.Manifest.Offices[office].Parent] {
		_ = declareAt(s, m, office) // it has yet to hear
		for _, from := range s.Offices[office] {
			m.Turn(func() { m.Program().LinkDown(from.ID); m.Program().LinkDown(from.ID) })
		}
		down := append([]byte{hoursVersion, downTopic}, subject...)
		for _, keeper := range s.Manifest.KeeperReplicas(office) {
			m.Turn(func() { m.Program().Peer(keeper, host.KindExtension, down) })
		}
		_ = declareAt(s, m, office) // what counts is the record
	}
}

func TestAnOfficeInItsOvertimeIsNotRecordedAsFailed(t *testing.T) {
	t.Parallel()
	for _, office := range []int{leaf, heldParent} {
		for name, isLost := range map[string]func(s *simulation.Simulation, e world.Event) bool{
			"with no fault":             func(*simulation.Simulation, world.Event) bool { return false },
			"only one replica is heard": func(_ *simulation.Simulation, e world.Event) bool { return e.Machine.Replica != 2 },
			"only followers hear it":    func(s *simulation.Simulation, e world.Event) bool { return e.Peer == s.Leader(e.Peer.Office).ID },
			"it answers late":           func(s *simulation.Simulation, _ world.Event) bool { return s.Now() < heldCloses+3*time.Second },
		} {
			s := newVoteInOvertime(t)
			parent := s.Manifest.Offices[office].Parent
			s.Drop = func(e world.Event) bool {
				return e.Message == host.KindExtension && e.Machine.Office == office && isLost(s, e)
			}
			var err error
			for passUntil(s, heldCloses); s.Now() < heldCloses+4*time.Second; s.Pass(time.Second / 4) {
				for _, m := range s.Offices[parent] {
					err = declareAt(s, m, office)
				}
			}
			if s.Pass(time.Minute); recordedAsFailed(s, parent) || !strings.Contains(fmt.Sprint(err), "has not failed") {
				t.Errorf("office %d, %s: recorded as failed: %v, and the officials are told: %v", office, name, recordedAsFailed(s, parent), err)
			}
		}
	}
}

// expectNoFailure has officials declare M as failed for some seconds.
func expectNoFailure(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	for until := s.Now() + 7*time.Second; s.Now() < until; s.Pass(time.Second / 4) {
		for _, m := range s.Offices[heldParent] {
			_ = declareAt(s, m, leaf) // what counts is the record
		}
	}
	if recordedAsFailed(s, heldParent) {
		t.Error("a town that is at work is recorded as failed")
	}
}

func TestItsHoldersSpeakForATownThatIsCutOffFromItsParent(t *testing.T) {
	t.Parallel()
	s := newVoteInOvertime(t)
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindExtension && (e.Machine.Office == leaf && e.Peer.Office == heldParent || e.Machine.Office == heldParent && e.Peer.Office == leaf)
	}
	passUntil(s, heldCloses)
	expectNoFailure(t, s)
}

// A firewall refuses the dials of the parent, and of one replica of each other keeper, so the town seems down at once.
func TestAParentsRefusedLinksFailNoTownThatItsKeepersReach(t *testing.T) {
	t.Parallel()
	s := newVoteInOvertime(t)
	s.Drop = func(e world.Event) bool {
		isDirect := e.Machine.Office == leaf && e.Peer.Office == heldParent || e.Machine.Office == heldParent && e.Peer.Office == leaf
		return e.Message == host.KindExtension && (isDirect || e.Machine.Office == leaf && s.Now() < heldCloses+2*time.Second)
	}
	for step := range 50 {
		s.After(heldCloses+time.Duration(step)*time.Second/10-s.Now(), func() {
			for _, m := range append([]*world.Machine{s.Offices[1][0], s.Offices[2][0]}, s.Offices[heldParent]...) {
				for _, from := range s.Offices[leaf] {
					m.Turn(func() { m.Program().LinkDown(from.ID) })
				}
			}
		})
	}
	passUntil(s, heldCloses)
	expectNoFailure(t, s)
}

// The parent is cut off for longer than a hearing. Once it is back, the town answers later than the holders.
func TestAParentsOwnOutageFailsNoTown(t *testing.T) {
	t.Parallel()
	const back = heldCloses + 5500*time.Millisecond
	s := newVoteInOvertime(t)
	s.Drop = func(e world.Event) bool {
		isCut := (e.Machine.Office == heldParent) != (e.Peer.Office == heldParent) && s.Now() < back
		return e.Message == host.KindExtension && (isCut || e.Machine.Office == leaf && s.Now() < back+time.Second)
	}
	passUntil(s, heldCloses)
	expectNoFailure(t, s)
}

func TestADeclarationThatOfficialsHaveGivenUpLapses(t *testing.T) {
	t.Parallel()
	const back = heldCloses + 22*time.Second
	s := newHeldVote(t)
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindExtension && (e.Machine.Office == heldParent) != (e.Peer.Office == heldParent) && s.Now() < back
	}
	passUntil(s, heldCloses-time.Second)
	killOffice(s, leaf)
	passUntil(s, heldCloses+time.Second/10)
	declare(s, leaf)
	if passUntil(s, back+10*time.Second); recordedAsFailed(s, heldParent) {
		t.Error("the failure is recorded long after the officials' last word")
	}
}

func TestItsKeepersSpeakForAProvinceThatIsCutOffFromItsParent(t *testing.T) {
	t.Parallel()
	s := newVoteInOvertime(t)
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindExtension && (e.Machine.Office == heldTop && e.Peer.Office == heldParent || e.Machine.Office == heldParent && e.Peer.Office == heldTop)
	}
	for passUntil(s, heldCloses); s.Now() < heldCloses+7*time.Second; s.Pass(time.Second / 4) {
		declare(s, heldParent)
	}
	if recordedAsFailed(s, heldTop) {
		t.Error("a province that is at work is recorded as failed")
	}
}

func TestAParentThatHasMissedAnExtensionAsksTheTown(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	by := s.Manifest.Mixing.Overtime + time.Minute
	closes := heldCloses + by
	order := recordtest.Signed(s.Federation, must.Get(record.NewExtension(s.Manifest, leaf, record.Extension{Closes: s.Manifest.Referenda[0].Closes.Add(by), Reason: "A flood"})))
	s.Pass(5 * time.Second)
	killOffice(s, heldParent)
	must.Do(insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }))
	passUntil(s, closes-lastCall-time.Second)
	killOffice(s, leaf)
	passUntil(s, closes+time.Second)
	restartOffices(s, leaf, heldParent)
	expectNoFailure(t, s)
}

func TestAParentThatHasMissedAnExtensionHearsItsProvince(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindExtension && e.Peer.Office == heldTop && (e.Machine.Office == heldParent || e.Machine.Office == leaf)
	}
	by := 2*s.Manifest.Mixing.Overtime + time.Minute
	order := recordtest.Signed(s.Federation, must.Get(record.NewExtension(s.Manifest, leaf, record.Extension{Closes: s.Manifest.Referenda[0].Closes.Add(by), Reason: "A flood"})))
	s.Pass(5 * time.Second)
	must.Do(insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }))
	passUntil(s, heldCloses+by-lastCall-time.Second)
	killOffice(s, leaf)
	passUntil(s, heldCloses+by-time.Second)
	restartOffices(s, leaf)
	for passUntil(s, heldCloses+by); s.Now() < heldCloses+by+7*time.Second; s.Pass(time.Second / 4) {
		declare(s, heldParent)
	}
	if recordedAsFailed(s, heldTop) {
		t.Error("a province that is at work is recorded as failed")
	}
}

// The holders log M's end, and their answers are lost until the extension has been carried out.
func TestADeclarationThatRecordsNoFailureBarsNoExtension(t *testing.T) {
	t.Parallel()
	for _, office := range []int{leaf, heldParent} {
		s := newVoteInOvertime(t)
		parent := s.Manifest.Offices[office].Parent
		s.Drop = func(e world.Event) bool { return hasTopic(e, endedTopic) && e.Peer.Office == parent }
		passUntil(s, heldCloses+50*time.Millisecond)
		declareUnheard(s, office)
		s.Pass(time.Second)
		order := extensionOfM(s).Order
		if err := insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(order) }); err != nil {
			t.Fatalf("office %d: %v", office, err)
		}
		// Only the appeal stands in the way now.
		s.Drop = func(e world.Event) bool { return hasTopic(e, noticeTopic) }
		declareUnheard(s, office)
		if s.Pass(2 * time.Second); recordedAsFailed(s, parent) {
			t.Errorf("office %d is recorded as failed while M is extended", office)
		}
		s.Drop = nil
		for _, told := range append([]int{heldTop}, heldHolders...) {
			if err := notify(t, s, told); err != nil {
				t.Errorf("office %d says of the extension: %v", told, err)
			}
		}
	}
}

// M has closed, and its count is held up until after the hard stop. Officials repeat their declaration all the while.
func TestATownThatHasYetToCountIsNotRecordedAsFailed(t *testing.T) {
	t.Parallel()
	for _, office := range []int{leaf, heldParent} {
		for _, lost := range []host.Kind{host.KindToHolder, host.KindEmbargo, host.KindToParent} {
			s := newHeldVote(t)
			parent, mended := s.Manifest.Offices[office].Parent, heldCloses+s.Manifest.Mixing.Overtime+time.Second
			s.Drop = func(e world.Event) bool {
				return e.Message == lost && e.Machine.Office == leaf && heldCloses <= s.Now() && s.Now() < mended
			}
			for passUntil(s, heldCloses); s.Now() < mended+10*time.Second; s.Pass(time.Second / 4) {
				_ = declareAt(s, s.Leader(parent), office) // what counts is the record
			}
			if total := s.Seal(heldTop, 0); total == nil || total.Ballots() != uint64(len(s.Voters)) {
				t.Errorf("office %d, without messages of kind %d: the total lacks M", office, lost)
			}
		}
	}
}

func TestARunningTownThatCannotCountIsRecordedAsFailedOnceItsSealIsDue(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	passUntil(s, heldCloses-time.Second)
	s.Drop = func(e world.Event) bool { return e.Machine.Office == leaf && e.Message == host.KindToHolder }
	passUntil(s, heldCloses+2*overtime)
	declare(s, leaf)
	if s.Pass(time.Second); !recordedAsFailed(s, heldParent) {
		t.Error("the failure is not recorded")
	}
}

func TestATownThatIsCutOffFromItsParentIsHeardAfterItsHardStop(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	passUntil(s, heldCloses-time.Second)
	s.Drop = func(e world.Event) bool { return e.Machine.Office == leaf && e.Peer.Office == heldParent }
	passUntil(s, heldCloses+overtime+time.Second)
	expectNoFailure(t, s)
}

// P has recorded M as failed, and then fails itself.
func TestTheAppealOfAFailedTownHoldsUpNoDeclaration(t *testing.T) {
	t.Parallel()
	s := newVoteInOvertime(t)
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindToParent && e.Peer.Office == heldTop && e.Machine.Office == heldParent
	}
	passUntil(s, heldCloses+50*time.Millisecond)
	declareUnheard(s, leaf)
	s.Pass(time.Second)
	killOffice(s, heldParent)
	for range 4 {
		askToExtend(s)
		s.Pass(time.Second / 2)
	}
	killOffice(s, leaf)
	var err error
	for ; s.Now() < extendedCloses-time.Second; s.Pass(time.Second / 2) {
		err = declareAt(s, s.Leader(heldTop), heldParent)
	}
	if !recordedAsFailed(s, heldTop) {
		t.Errorf("P cannot be recorded as failed: %v", err)
	}
}

// The failure is in the parent's log, and waits for its keepers. The town is back before they are.
func TestNoDeclarationIsRefusedWhileItsEntryMayYetCount(t *testing.T) {
	t.Parallel()
	s := newVoteInOvertime(t)
	passUntil(s, heldCloses+50*time.Millisecond)
	isStalled := func(e world.Event) bool {
		return e.Machine.Office == heldParent && (e.Message == host.KindKeeper || e.Message == host.KindCopy)
	}
	s.Drop = isStalled
	declareUnheard(s, leaf)
	s.Pass(time.Second)
	s.Drop = isStalled
	for range 8 {
		for _, m := range s.Offices[heldParent] {
			if err := declareAt(s, m, leaf); strings.Contains(fmt.Sprint(err), "has not failed") {
				t.Fatalf("the officials are told: %v", err)
			}
		}
		s.Pass(time.Second / 4)
	}
	s.Drop = nil
	if s.Pass(5 * time.Second); !recordedAsFailed(s, heldParent) {
		t.Error("the failure was never in the log")
	}
}

package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
)

// The version of the messages about extensions, and some topics, as docs/keys.md has them.
const hoursVersion, endedTopic, noticeTopic, atWorkTopic = 3, 4, 5, 8

func hasTopic(e world.Event, topic byte) bool {
	return e.Message == host.KindExtension && e.Body[1] == topic
}

// passOn has a replica hear from all of M's that it has carried the extension out.
func passOn(s *simulation.Simulation, to *world.Machine) {
	for _, from := range s.Offices[leaf] {
		to.Turn(func() {
			to.Program().Peer(from.ID, host.KindExtension, extensionOfM(s).Append([]byte{hoursVersion, noticeTopic}))
		})
	}
}

// postCopy shows the public order to all of an office's replicas, as anybody can, and reports whether one confirms it.
func postCopy(s *simulation.Simulation, office int) (confirmed bool) {
	for _, m := range s.Offices[office] {
		m.Turn(func() {
			done, _ := simulation.NodeOn(m).Notify(extensionOfM(s))
			confirmed = confirmed || done
		})
	}
	s.Pass(300 * time.Millisecond)
	return confirmed
}

// undoneExtensions are ways in which M does not come to carry out an order. Each leaves most of it down.
var undoneExtensions = map[string]func(*simulation.Simulation){
	"it has no majority": func(s *simulation.Simulation) {
		each(s.Offices[leaf][1:], (*world.Machine).Kill)
		s.Pass(2 * time.Second)
		m := s.Offices[leaf][0]
		m.Turn(func() { _, _ = simulation.NodeOn(m).Order(extensionOfM(s).Order) })
	},
	"a stranger copies the order": func(s *simulation.Simulation) {
		killOffice(s, leaf)
		for _, office := range heldHolders {
			postCopy(s, office)
		}
	},
}

func TestAnExtensionThatATownHasNotCarriedOutLocksNoCount(t *testing.T) {
	t.Parallel()
	expectCount := func(t *testing.T, s *simulation.Simulation) {
		if passUntil(s, extendedCloses-3*time.Second); s.Seal(heldTop, 0) == nil {
			t.Error("the total waits for the extension")
		}
		for _, office := range heldHolders {
			if slices.ContainsFunc(s.Offices[office], isExtended) {
				t.Errorf("office %d says that M was extended", office)
			}
		}
	}
	t.Run("its holders' answers are lost", func(t *testing.T) {
		s := newHeldVote(t)
		s.Drop = func(e world.Event) bool { return hasTopic(e, noticeLogged) }
		s.Pass(5 * time.Second)
		askToExtend(s)
		expectCount(t, s)
	})
	t.Run("a stranger copies the order", func(t *testing.T) {
		s := newHeldVote(t)
		s.Pass(5 * time.Second)
		for _, office := range heldHolders {
			postCopy(s, office)
		}
		expectCount(t, s)
	})
}

func TestAnExtensionThatATownCannotCarryOutHoldsUpNoDeclaration(t *testing.T) {
	t.Parallel()
	for name, order := range undoneExtensions {
		s := newHeldVote(t)
		s.Pass(5 * time.Second)
		order(s)
		passUntil(s, heldCloses+time.Second)
		declare(s, leaf)
		if passUntil(s, extendedCloses-3*time.Second); !recordedAsFailed(s, heldParent) {
			t.Errorf("%s, and M cannot be recorded as failed", name)
		}
	}
}

func TestAnIntentEndsOnceItsTownHasClosed(t *testing.T) {
	t.Parallel()
	expectIntentEnded(t, func(s *simulation.Simulation) { s.Pass(time.Second) })
}

func TestARestartRevivesNoIntent(t *testing.T) {
	t.Parallel()
	expectIntentEnded(t, func(s *simulation.Simulation) {
		for _, m := range s.Offices[heldHolders[0]] {
			m.Kill()
			m.Start()
			s.Pass(time.Second)
		}
	})
}

func expectIntentEnded(t *testing.T, meanwhile func(*simulation.Simulation)) {
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	s.Drop = func(e world.Event) bool { // only one holder hears of the order, and none records a closing
		return aboutKeys(e) && e.Machine.Office == leaf || e.Message == host.KindExtension && e.Machine.Office == leaf && e.Peer.Office != heldHolders[0]
	}
	askToExtend(s)
	passUntil(s, heldCloses+8*time.Second)
	killOffice(s, leaf)
	killOffice(s, heldHolders[1])
	meanwhile(s)
	declare(s, leaf)
	if passUntil(s, extendedCloses-time.Second); !recordedAsFailed(s, heldParent) {
		t.Error("M cannot be recorded as failed")
	}
}

func TestATownIsExtendedAlthoughItsLeaderReachesNoHolder(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	leader := s.Leader(leaf).ID
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindExtension && e.Peer == leader && e.Machine.Office != leaf
	}
	orderM(t, s)
}

package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/wire"
)

// The topics of the holders' answers, as docs/keys.md has them.
const noticeLogged, endLogged = 2, 4

// inventAnswers has an office's leader act as if each of M's holders had given it an answer.
func inventAnswers(s *simulation.Simulation, office int, topic byte, rest []byte) {
	const version, referendum = 2, 0
	answer := append(wire.AppendU32(wire.AppendU32([]byte{version, topic}, leaf), referendum), rest...)
	leader := s.Leader(office)
	for _, holder := range heldHolders {
		for _, from := range s.Offices[holder] {
			leader.Turn(func() { simulation.NodeOn(leader).Peer(from.ID, host.KindExtension, answer) })
		}
	}
}

func expectOneWinner(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	s.Pass(time.Second)
	if order, _ := s.Running(leaf)[0].Extension(leaf, 0); order != nil && recordedAsFailed(s, heldParent) {
		t.Error("M is open, and is recorded as failed")
	}
}

// M's followers would tell the holders, but cannot reach them.
func TestALeaderCannotExtendWithoutTheHolders(t *testing.T) {
	t.Parallel()
	known.Bug(t, "leader-skips-the-holders", "M is open, and is recorded as failed")
	s := newHeldVote(t)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindExtension && e.Machine.Office == leaf }
	s.Pass(5 * time.Second)
	askToExtend(s)
	closes := extensionOfM(s).Order.Extend.Closes.Unix()
	inventAnswers(s, leaf, noticeLogged, wire.AppendBool(wire.AppendU64(nil, uint64(closes)), false))
	passUntil(s, heldCloses+time.Second)
	declare(s, leaf)
	expectOneWinner(t, s)
}

// The parent's followers have not heard of the extension.
func TestALeaderCannotRecordAFailureWithoutTheHolders(t *testing.T) {
	t.Parallel()
	known.Bug(t, "leader-skips-the-holders", "M is open, and is recorded as failed")
	s := newHeldVote(t)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindExtension && e.Peer.Office == heldParent }
	s.Pass(5 * time.Second)
	orderM(t, s)
	passUntil(s, heldCloses+time.Second)
	declare(s, leaf)
	if s.Pass(time.Second); recordedAsFailed(s, heldParent) {
		t.Fatal("it took no lie")
	}
	inventAnswers(s, heldParent, endLogged, nil)
	expectOneWinner(t, s)
}

package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/extension"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/wire"
)

// In these lies a leader logs an extension or a failure that the holders have not allowed. Its own code would
// not do that, so it is given answers that the holders never sent. A lie then stands for what it could show
// its followers without those.

// The topics of the holders' answers, as docs/keys.md has them.
const noticeLogged, endLogged = 2, 4

// inventAnswers has an office's leader act as if each of M's holders had given it an answer.
func inventAnswers(s *simulation.Simulation, office int, topic byte, rest []byte) {
	const version, referendum = 3, 0
	answer := append(wire.AppendU32(wire.AppendU32([]byte{version, topic}, leaf), referendum), rest...)
	leader := s.Leader(office)
	for _, holder := range heldHolders {
		for _, from := range s.Offices[holder] {
			signature := s.Federation.Signer(holder, from.ID.Replica).Sign("closing time", answer)
			leader.Turn(func() {
				simulation.NodeOn(leader).Peer(from.ID, host.KindExtension, slices.Concat(answer, signature[:]))
			})
		}
	}
}

// A clearanceLie returns the entry that the followers get.
type clearanceLie func(s *simulation.Simulation, c extension.Clearance, entry []byte) []byte

// holdersLieToo is the control. It shows that the entry reaches the followers, and that only its clearance stops it.
const holdersLieToo = "the holders lie too"

var clearanceLies = map[string]clearanceLie{
	holdersLieToo: func(_ *simulation.Simulation, c extension.Clearance, entry []byte) []byte {
		slices.Reverse(c)
		return c.Attach(entry)
	},
	"no clearance": func(_ *simulation.Simulation, _ extension.Clearance, entry []byte) []byte { return entry },
	"one holder": func(_ *simulation.Simulation, c extension.Clearance, entry []byte) []byte {
		return c[len(c)-1:].Attach(entry)
	},
	"one replica of each": inEachAnswer(func(_ *simulation.Simulation, a *federation.Statement) { a.Signatures = a.Signatures[:1] }),
	"false signatures":    inEachAnswer(func(_ *simulation.Simulation, a *federation.Statement) { a.Signatures[0].Signature[0]++ }),
	"true answers to something else": inEachAnswer(func(s *simulation.Simulation, a *federation.Statement) {
		a.Body[len(a.Body)-1]++
		for i, signed := range a.Signatures {
			a.Signatures[i].Signature = s.Federation.Signer(a.Office, signed.Replica).Sign("closing time", a.Body)
		}
	}),
}

func inEachAnswer(change func(*simulation.Simulation, *federation.Statement)) clearanceLie {
	return func(s *simulation.Simulation, c extension.Clearance, entry []byte) []byte {
		for i := range c {
			change(s, &c[i])
		}
		return c.Attach(entry)
	}
}

// tell has replica 0 of an office, which will lead, tell the lie. It returns the followers.
func (lie clearanceLie) tell(s *simulation.Simulation, office int) []*world.Machine {
	newLiar(s, federation.ReplicaID{Office: office}).onEntry(func(_ int, cleared []byte) []byte {
		if !extension.HasClearance(cleared) {
			return cleared
		}
		c, entry, err := extension.Detach(slices.Clone(cleared))
		return lie(s, must.Get(c, err), entry)
	})
	return s.Offices[office][1:]
}

// expectOneWinner runs a vote with each lie. The vote reports whether M is open, and is recorded as failed, at honest replicas.
func expectOneWinner(t *testing.T, vote func(*testing.T, clearanceLie) (both bool)) {
	t.Helper()
	for name, lie := range clearanceLies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if both := vote(t, lie); both != (name == holdersLieToo) {
				t.Errorf("M is open, and is recorded as failed: %v", both)
			}
		})
	}
}

func isExtended(m *world.Machine) bool {
	order, _ := simulation.NodeOn(m).Extension(leaf, 0)
	return order != nil
}

func hasRecordedAFailure(m *world.Machine) bool {
	fillings, _ := simulation.NodeOn(m).Fillings(0)
	return slices.ContainsFunc(fillings, func(f record.Filling) bool { return f.Declaration != nil })
}

// M's followers would tell the holders, but cannot reach them.
func TestALeaderCannotExtendWithoutTheHolders(t *testing.T) {
	t.Parallel()
	expectOneWinner(t, func(t *testing.T, lie clearanceLie) bool {
		s := newHeldVote(t)
		followers := lie.tell(s, leaf)
		s.Drop = func(e world.Event) bool { return e.Message == host.KindExtension && e.Machine.Office == leaf }
		s.Pass(5 * time.Second)
		askToExtend(s)
		closes := extensionOfM(s).Order.Extend.Closes.Unix()
		inventAnswers(s, leaf, noticeLogged, wire.AppendBool(wire.AppendU64(nil, uint64(closes)), false))
		passUntil(s, heldCloses+time.Second)
		declareUnheard(s, leaf)
		s.Pass(time.Second)
		return slices.ContainsFunc(followers, isExtended) && recordedAsFailed(s, heldParent)
	})
}

// The parent's followers have not heard of the extension.
func TestALeaderCannotRecordAFailureWithoutTheHolders(t *testing.T) {
	t.Parallel()
	expectOneWinner(t, func(t *testing.T, lie clearanceLie) bool {
		s := newHeldVote(t)
		followers := lie.tell(s, heldParent)
		s.Drop = func(e world.Event) bool { return e.Message == host.KindExtension && e.Peer.Office == heldParent }
		s.Pass(5 * time.Second)
		orderM(t, s)
		passUntil(s, heldCloses+time.Second)
		declareUnheard(s, leaf)
		if s.Pass(time.Second); recordedAsFailed(s, heldParent) {
			t.Fatal("it took no lie")
		}
		inventAnswers(s, heldParent, endLogged, nil)
		s.Pass(time.Second)
		return slices.ContainsFunc(s.Offices[leaf], isExtended) && slices.ContainsFunc(followers, hasRecordedAFailure)
	})
}

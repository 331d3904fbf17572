package pledge_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/pledge"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

var town = sync.OnceValue(func() *federationtest.Federation { return federationtest.New(federationtest.Flat(80, 40)) })

// A played run has lost one vector.
type played struct {
	*shuffletest.Batch
	issued record.Outcome
}

func play(seed uint64) played {
	b := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(32), Seed: seed}))
	_, r, err := b.Play(nil, []int{3})
	if err != nil {
		panic(err)
	}
	return played{b, record.Outcome{Run: r.Run, Kind: record.Issued, Members: r.Members, Lanes: r.Lanes, Polynomials: r.Polynomials}}
}

var run = sync.OnceValue(func() played { return play(1) })

func (p played) status() []byte {
	return pledge.News(protocol.TopicStatus, p.Roster.Run, p.Status, nil)
}

func (p played) outcome(kind record.Kind, seating []byte) []byte {
	o := p.issued
	o.Kind = kind
	return pledge.News(protocol.TopicOutcome, o.Run, town().Majority(0, record.PurposeOutcome, o.Encode()).Append(nil), seating)
}

// A node is a book and a gate, with a log that says what the test tells it to.
type node struct {
	*pledge.Book
	gate   *pledge.Gate
	log    map[shuffle.RunID]record.Outcome
	passed []time.Duration
}

func (n *node) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	switch kind {
	case host.KindPledge:
		n.Book.Peer(from, body)
	case host.KindToGate:
		n.gate.Peer(from, body)
	default:
		n.gate.ToRelay(from, body)
	}
}

func (n *node) LinkDown(peer federation.ReplicaID) { n.gate.LinkDown(peer) }
func (*node) Flush()                               {}
func (*node) Err() error                           { return nil }

// issue applies a run's entry, and reports whether the replica would sign it.
func (n *node) issue(p played, seating []byte) bool {
	n.log[p.issued.Run] = p.issued
	n.Seated(&p.issued, seating)
	n.Applied(&p.issued)
	return n.Signs(&p.issued)
}

// A scene is an office led by replica 0, and the first relay of run.
type scene struct {
	*world.World
	machines []*world.Machine
	replicas []*node
	relay    *node
}

func newScene() *scene {
	s, m := &scene{World: world.New(1, federationtest.Opens)}, town().Manifest
	add := func(id federation.ReplicaID) *node {
		n := &node{log: map[shuffle.RunID]record.Outcome{}}
		machine := s.Add(id, func(h host.Host, _ replica.Disk) (world.Program, error) {
			n.gate = pledge.NewGate(h, m, id, func(federation.ReplicaID, []byte) { n.passed = append(n.passed, h.Now()) })
			n.Book = pledge.NewBook(pledge.Config{
				Host: h, Manifest: m, ID: id, Leader: func() int { return 0 },
				Outcome: func(run shuffle.RunID) (record.Outcome, bool) { o, ended := n.log[run]; return o, ended },
			})
			return n, nil
		})
		machine.Start()
		s.machines = append(s.machines, machine)
		return n
	}
	for i := range m.Offices[0].Replicas {
		s.replicas = append(s.replicas, add(federation.ReplicaID{Replica: i}))
	}
	for _, id := range slices.Backward(m.RelayOrder(0, run().Roster.Run)) {
		s.relay = add(id)
	}
	return s
}

const never = -1

// tell has the leader send news, and returns how long the relay held it.
func (s *scene) tell(news []byte) time.Duration {
	before, arrives := len(s.relay.passed), s.relay.Host.Now()+world.Calm.Message.Max
	s.replicas[0].Host.Send(s.relay.ID, host.KindToRelay, news)
	if s.Run(time.Second); len(s.relay.passed) == before {
		return never
	}
	return s.relay.passed[before] - arrives
}

func (s *scene) expect(t *testing.T, what string, news []byte, want time.Duration) {
	t.Helper()
	if got := s.tell(news); got != want {
		t.Errorf("%s was held for %v, want %v", what, got, want)
	}
}

const hop = time.Millisecond

func TestForetoldNewsWaitsForNoRoundTrip(t *testing.T) {
	s, p := newScene(), run()
	s.replicas[0].Foretell(p.Roster.Run, p.issued.Members)
	s.expect(t, "the status", p.status(), hop)
	s.expect(t, "the outcome", p.outcome(record.Issued, nil), 0)
}

func TestSilentReplicaIsWaitedForOnceAndCountsAgainWhenBack(t *testing.T) {
	s, p := newScene(), run()
	resume := s.machines[2].Pause()
	s.expect(t, "the first news", p.outcome(record.Void, nil), 500*time.Millisecond)
	s.expect(t, "the second", p.outcome(record.Void, nil), 2*hop)
	resume()
	s.Run(time.Second)
	other := play(2)
	s.replicas[2].issue(other, other.Roster.Seating())
	s.expect(t, "news that it denies", other.outcome(record.Void, nil), never)
	s.machines[2].Kill()
	s.Run(time.Second)
	s.expect(t, "news while it is dead", p.outcome(record.Void, nil), 2*hop)
}

func TestPledgesBind(t *testing.T) {
	p := run()
	for name, news := range map[string][]byte{"void": p.outcome(record.Void, nil), "blame": p.outcome(record.Blame, p.Roster.Seating())} {
		s := newScene()
		s.expect(t, name, news, 2*hop)
		s.expect(t, "tokens after "+name, p.outcome(record.Issued, nil), never)
		if s.replicas[1].issue(p, p.Roster.Seating()) {
			t.Errorf("a replica signs for tokens after %s", name)
		}
	}
	s := newScene()
	if s.tell(p.status()) == never || s.tell(p.outcome(record.Void, nil)) == never {
		t.Error("a run with a status could not end as void")
	}
}

func TestUnsignedNewsBindsNobody(t *testing.T) {
	s, p := newScene(), run()
	forged := p.outcome(record.Void, nil)
	forged[len(forged)-1] ^= 1
	s.expect(t, "a forged outcome", forged, never)
	if !s.replicas[1].issue(p, p.Roster.Seating()) {
		t.Error("a replica does not sign for tokens")
	}
}

func TestNoJoinIsBothOpenedAndSeatedBesideTokens(t *testing.T) {
	p := run()
	again := p
	again.Batch = new(*p.Batch)
	again.Roster = must.Get(shuffle.NewRoster(town().Signer(0, 0), 0, p.Lanes, time.Second, p.Roster.Joins))
	again.issued.Run = again.Roster.Run
	blame := again.outcome(record.Blame, again.Roster.Seating())

	s := newScene()
	s.expect(t, "a blame with no seating", again.outcome(record.Blame, nil), never)
	s.expect(t, "one with another run's", again.outcome(record.Blame, p.Roster.Seating()), never)
	s.expect(t, "a blame", blame, 2*hop)
	if s.replicas[1].issue(p, p.Roster.Seating()) {
		t.Error("a replica signs for a run that seats opened joins")
	}

	s = newScene()
	if !s.replicas[1].issue(p, p.Roster.Seating()) || s.replicas[2].issue(p, nil) {
		t.Error("a replica must sign for a run with its seating, and only then")
	}
	s.expect(t, "a blame of joins seated before", blame, never)
}

// Whatever the leader sends, the relay hears of no void once a follower has issued.
func FuzzMessages(f *testing.F) {
	p := run()
	s := newScene()
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent {
			f.Add(slices.Clone(e.Body))
		}
	})
	s.replicas[0].Foretell(p.Roster.Run, p.issued.Members)
	s.tell(p.outcome(record.Blame, p.Roster.Seating()))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := newScene()
		s.replicas[1].issue(p, p.Roster.Seating())
		for _, kind := range []host.Kind{host.KindToRelay, host.KindToGate} {
			s.replicas[0].Host.Send(s.relay.ID, kind, body)
		}
		s.replicas[0].Host.Send(s.replicas[1].ID, host.KindPledge, body)
		s.relay.Host.Send(s.replicas[1].ID, host.KindPledge, body)
		s.Run(time.Second)
		s.expect(t, "a void", p.outcome(record.Void, nil), never)
	})
}

package simulation_test

import (
	"bytes"
	"math/bits"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
)

// A liar is one replica, of an office or among its relays. It runs the real code, and
// the test adds to and alters what that sends and hears. It uses only its own keys.
type liar struct {
	simulation.Node
	s      *simulation.Simulation
	id     federation.ReplicaID
	host   host.Host // which sends things as they are
	signer *federation.Signer
	cosign *cosign.Collector // for what the real code would not sign

	sends, hears   []func(peer federation.ReplicaID, kind host.Kind, body []byte) []byte
	replies, takes []func(conn host.Conn, frame []byte) []byte
	kept           map[host.Conn]bool // the real code cannot hang up on these
}

// newLiar must be called before the first step. Each of its filters returns what is
// to go on in place of a message or frame, or nil for nothing.
func newLiar(s *simulation.Simulation, id federation.ReplicaID) *liar {
	l := &liar{s: s, id: id, signer: s.Federation.Signer(id.Office, id.Replica)}
	s.WrapHost = func(of federation.ReplicaID, h host.Host) host.Host {
		if of != id {
			return h
		}
		l.host, l.cosign = h, cosign.New(cosign.Config{Host: h, Signer: l.signer})
		return liarsHost{h, l}
	}
	s.WrapNode = func(of federation.ReplicaID, _ host.Host, node simulation.Node) simulation.Node {
		if of != id {
			return node
		}
		l.Node = node
		return l
	}
	return l
}

// lyingLeader takes over replica 0, which leads and is every voter's first door.
func lyingLeader(s *simulation.Simulation) *liar {
	return newLiar(s, federation.ReplicaID{Office: leaf})
}

// lyingRelay takes over the relay that the office uses first.
func lyingRelay(s *simulation.Simulation) *liar {
	return newLiar(s, s.Manifest.Offices[leaf].Relays[0])
}

type liarsHost struct {
	host.Host
	liar *liar
}

func filtered[F any](body []byte, filters []F, apply func(F, []byte) []byte, use func([]byte)) {
	for _, filter := range filters {
		if body = apply(filter, bytes.Clone(body)); body == nil {
			return
		}
	}
	use(body)
}

type (
	messageFilter = func(federation.ReplicaID, host.Kind, []byte) []byte
	frameFilter   = func(host.Conn, []byte) []byte
)

func (h liarsHost) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	filtered(body, h.liar.sends, func(f messageFilter, b []byte) []byte { return f(to, kind, b) }, func(b []byte) { h.Host.Send(to, kind, b) })
}

func (h liarsHost) Reply(conn host.Conn, frame []byte) {
	filtered(frame, h.liar.replies, func(f frameFilter, b []byte) []byte { return f(conn, b) }, func(b []byte) { h.Host.Reply(conn, b) })
}

func (h liarsHost) Hangup(conn host.Conn) {
	if !h.liar.kept[conn] {
		h.Host.Hangup(conn)
	}
}

func (l *liar) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if kind == host.KindCosign {
		l.cosign.Peer(from, body)
	}
	filtered(body, l.hears, func(f messageFilter, b []byte) []byte { return f(from, kind, b) }, func(b []byte) { l.Node.Peer(from, kind, b) })
}

func (l *liar) Frame(conn host.Conn, frame []byte) {
	filtered(frame, l.takes, func(f frameFilter, b []byte) []byte { return f(conn, b) }, func(b []byte) { l.Node.Frame(conn, b) })
}

// on lets alter change each dispatch of a topic that the liar sends or hears, and
// say whether it goes on.
func (l *liar) on(topic protocol.Topic, alter func(peer federation.ReplicaID, d *protocol.Dispatch) bool) {
	filter := func(peer federation.ReplicaID, kind host.Kind, body []byte) []byte {
		switch d := dispatchIn(kind, body); {
		case d.Topic != topic:
			return body
		case alter(peer, &d):
			return d.Encode()
		}
		return nil
	}
	l.sends, l.hears = append(l.sends, filter), append(l.hears, filter)
}

// headerSize is that of a message to a peer.
func headerSize(message []byte) int {
	signed := 93 + 16*int(message[92])
	return signed + 1 + 64*bits.OnesCount8(message[signed])
}

// onRaft lets alter change each Raft message to a follower.
func (l *liar) onRaft(alter func(follower int, m *pb.Message)) {
	const kindRaft = 1 // as in package replica
	l.sends = append(l.sends, func(to federation.ReplicaID, kind host.Kind, body []byte) []byte {
		if kind != host.KindReplica && kind != host.KindLog || body[1] != kindRaft {
			return body
		}
		m, headerSize := new(pb.Message), headerSize(body)+1
		if err := proto.Unmarshal(body[headerSize:], m); err != nil {
			panic(err)
		}
		alter(to.Replica, m)
		return must.Get(proto.MarshalOptions{}.MarshalAppend(body[:headerSize], m))
	})
}

// onEntry gives each follower the entry that alter returns, in place of the real one.
func (l *liar) onEntry(alter func(follower int, entry []byte) []byte) {
	l.onRaft(func(follower int, m *pb.Message) {
		for _, e := range m.GetEntries() {
			e.Data = alter(follower, e.GetData())
		}
	})
}

func (l *liar) toRelays(topic protocol.Topic, run shuffle.RunID, body []byte) {
	for _, relay := range l.s.Manifest.Offices[leaf].Relays {
		l.host.Send(relay, host.KindToRelay, protocol.Dispatch{Topic: topic, Run: run, Body: body}.Encode())
	}
}

// hangUp sends a voter a last frame, if there is one, behind the real code's back.
func (l *liar) hangUp(conn host.Conn, frame []byte) {
	if frame != nil {
		l.host.Reply(conn, frame)
	}
	l.host.Hangup(conn)
	l.host.After(0, func() { l.Disconnected(conn, host.Broken) })
}

// lieWorks is what a test says when its lie has done the harm that it aims at.
// TestPlantedBugsAreCaught looks for it, with each defence taken out in turn.
const lieWorks = "the lie works"

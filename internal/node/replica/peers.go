package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/sig"
	"referendum/wire"
)

const messageVersion = 1

// The kinds of message between an office's replicas.
const (
	kindRaft    = 1
	kindSubmit  = 2
	kindTicket  = 3 // only a header: the receiver showed a stale ticket
	kindProbe   = 4
	kindAnswer  = 5
	kindFetch   = 6
	kindEntries = 7
)

// lately is how long a peer's last message counts as a sign of life, and as a
// reading of its clock.
const lately = 4 * heartbeat

// A peer is what this replica knows of another in its office.
//
// Raft's messages count only if they show the ticket that their receiver last
// issued to their sender. A replica issues new tickets when it starts, and when
// it sees a peer's new process. So nothing sent to or by a dead process has any
// effect after its successor's probe was answered, however late it comes.
type peer struct {
	life   uint64 // from its last probe
	issued uint64 // the ticket that it must show
	held   uint64 // the ticket to show it

	heard   bool
	heardAt time.Duration
	origin  time.Time // of its clock, by the message heard then
	lag     int       // of its disk, by the same
	aside   bool
}

// header starts a message to a peer.
func (r *Replica) header(to, kind int) []byte {
	b := append(make([]byte, 0, 64), messageVersion, byte(kind))
	b = wire.AppendU64(b, r.peers[to].held)
	b = wire.AppendU64(b, r.peers[to].issued)
	return wire.AppendBool(wire.AppendU32(r.appendClocks(b), r.watch.lag()), r.watch.aside)
}

func (r *Replica) send(to int, body []byte) {
	r.host.Send(federation.ReplicaID{Office: r.id.Office, Replica: to}, host.KindReplica, body)
}

func (r *Replica) isPeer(replica int) bool {
	return replica >= 0 && replica < len(r.peers) && replica != r.id.Replica
}

// Peer takes a message of [host.KindReplica] from another replica of the office.
func (r *Replica) Peer(from int, body []byte) {
	if !r.isPeer(from) {
		return
	}
	r.guard(func() {
		if err := r.receive(from, wire.NewReader(body)); err != nil {
			r.host.Log().Warn("dropped a peer's message", "replica", from, "error", err)
		}
	})
}

func (r *Replica) receive(from int, in *wire.Reader) error {
	in.Version(messageVersion)
	kind, shown, issued := in.U8(), in.U64(), in.U64()
	own, agreed := r.readClock(in), r.readClock(in)
	lag, aside := in.U32(), in.Bool()
	if in.Err() != nil {
		return in.Err()
	}
	p := &r.peers[from]
	p.held = issued
	current := shown == p.issued
	if current {
		p.heard, p.heardAt, p.origin = true, r.host.Now(), own
		p.lag, p.aside = lag, aside
		if from == r.status.Leader && !agreed.IsZero() {
			r.origin = agreed // for when this replica leads, and that one is gone
		}
	}
	switch kind {
	case kindRaft, kindSubmit:
		if !current {
			r.send(from, r.header(from, kindTicket))
			return nil
		}
		return r.receiveInRaft(from, kind, in.Rest())
	case kindTicket:
		return in.Done()
	case kindProbe:
		return r.receiveProbe(from, in)
	case kindAnswer:
		return r.receiveAnswer(from, in)
	case kindFetch:
		return r.receiveFetch(from, in)
	case kindEntries:
		return r.receiveEntries(from, in)
	}
	return fmt.Errorf("%w: unknown kind %d", wire.ErrMalformed, kind)
}

func (r *Replica) heardLately() []peer {
	now := r.host.Now()
	return slices.DeleteFunc(slices.Clone(r.peers), func(p peer) bool { return !p.heard || now-p.heardAt > lately })
}

func (r *Replica) random() uint64 {
	b := sig.Random(r.host.Rand())
	return binary.BigEndian.Uint64(b[:])
}

package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/sig"
	"referendum/wire"
)

const messageVersion = 3

// The kinds of message between an office's replicas. Kind 2 is not used.
const (
	kindRaft    = 1
	kindTicket  = 3 // only a header: one of the two did not know the other's process
	kindProbe   = 4
	kindAnswer  = 5
	kindFetch   = 6
	kindEntries = 7
	kindTwin    = 8 // only a header: another process has taken the sender's place
	kindBeat    = 9 // only a header: a brisk leader's sign of life
)

// lately is how long a peer's last message counts as a sign of life, and as a
// reading of its clock.
const lately = 4 * timing.Heartbeat

// A peer is what this replica knows of another in its office.
//
// A message counts only between the two processes that it names. A new process
// takes the place of the one before by showing the ticket that was last issued for
// that place, and the ticket then changes. So nothing sent to or by a dead process
// has any effect once its successor is known, however late it comes, and of two
// machines that run as one replica only one is heard.
type peer struct {
	life     uint64 // of the process that has the place
	issued   uint64 // the ticket that another must show to take it
	held     uint64 // the ticket to show it
	admitted uint64 // the ticket that it issued once this process had its place there, or 0

	// A leader goes on counting what the process before had acknowledged. That is
	// right only for a successor that has copied that leader's log.
	takenIn   uint64 // the term that this process led when the place last changed hands, or 0
	consulted bool   // this process has recovered with that one's answer

	twinUntil time.Duration // two machines were found to run as this peer; the end of the alarm

	heard   bool
	heardAt time.Duration
	origin  time.Time // of its clock, by the message heard then
	lag     int       // of its disk, by the same
	aside   bool
	brisk   bool
}

// header starts a message to a peer.
func (r *Replica) header(to, kind int) []byte {
	b := append(make([]byte, 0, 64), messageVersion, byte(kind))
	p := &r.peers[to]
	for _, n := range []uint64{r.life, p.life, p.held, p.issued} {
		b = wire.AppendU64(b, n)
	}
	b = wire.AppendU16(r.appendClocks(b), min(r.watch.lag(), math.MaxUint16))
	return wire.AppendBool(wire.AppendBool(b, r.isBrisk()), r.aside())
}

func (r *Replica) send(to int, body []byte) {
	r.host.Send(federation.ReplicaID{Office: r.id.Office, Replica: to}, host.KindReplica, body)
}

// sendBulk sends what may be large, so that no heartbeat or vote waits behind it.
func (r *Replica) sendBulk(to int, body []byte) {
	r.host.Send(federation.ReplicaID{Office: r.id.Office, Replica: to}, host.KindLog, body)
}

// sendAll sends every peer a message that is only a header.
func (r *Replica) sendAll(kind int) {
	for to := range r.peers {
		if r.isPeer(to) {
			r.send(to, r.header(to, kind))
		}
	}
}

func (r *Replica) isPeer(replica int) bool {
	return replica >= 0 && replica < len(r.peers) && replica != r.id.Replica
}

// Peer takes a message of [host.KindReplica] or [host.KindLog] from another replica of the office.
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
	kind, sender, receiver, shown, issued := in.U8(), in.U64(), in.U64(), in.U64(), in.U64()
	own, agreed := r.readClock(in), r.readClock(in)
	lag, brisk, aside := in.U16(), in.Bool(), in.Bool()
	if in.Err() != nil {
		return in.Err()
	}
	p := &r.peers[from]
	if kind == kindTwin {
		r.host.Log().Error("two machines run as one replica", "replica", from)
		p.twinUntil = r.host.Now() + twinAlarm
		return in.Done()
	}
	p.held = issued
	if sender != p.life && shown == p.issued {
		if r.node != nil && r.role().state == raft.StateLeader && p.life != 0 {
			p.takenIn = r.role().term
		}
		p.life, p.admitted, p.consulted = sender, 0, false
		p.issued++
		r.lostTouch(from)
	}
	switch {
	case sender == p.life && receiver != r.life && p.admitted != 0 && int64(issued-p.admitted) > 0:
		r.giveWay()
		return nil
	case sender != p.life || receiver != r.life:
		r.send(from, r.header(from, kindTicket))
		return nil
	case p.admitted == 0: // both ends have only now met, so all that was sent before is lost
		p.admitted = issued
		if rec := r.recovery; rec != nil && rec.answers[from] == nil {
			r.probe(from)
		} else {
			r.send(from, r.header(from, kindTicket))
		}
	}
	r.notePace(p, brisk)
	p.heard, p.heardAt, p.origin = true, r.host.Now(), own
	p.lag, p.aside = lag, aside
	if from == r.status.Leader && !agreed.IsZero() && r.believes(agreed, r.host.Wall().Round(0).Add(-r.host.Now())) {
		r.agree(agreed) // for when this replica leads, and that one is gone
	}
	switch kind {
	case kindRaft:
		return r.receiveInRaft(from, in.Rest())
	case kindTicket:
		return in.Done()
	case kindBeat:
		r.receiveBeat(from)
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

// giveWay silences this process for good, because a peer has admitted another in
// its place. It does not end: whatever restarted it would only take the place back.
func (r *Replica) giveWay() {
	r.sendAll(kindTwin)
	r.superseded = true
	r.host.Log().Error(r.waitsFor())
	if r.status.Ready {
		r.status = Status{Ready: true, Aside: true, Leader: NoLeader, Term: r.status.Term}
		r.machine.Changed(r.Status())
	}
}

// Superseded reports whether another machine has taken this replica's place. The
// rest of the process must then send nothing either, or it takes the other's links.
func (r *Replica) Superseded() bool { return r.superseded }

// Silenced returns a host that sends no message while silent reports true.
func Silenced(h host.Host, silent func() bool) host.Host { return silenced{h, silent} }

type silenced struct {
	host.Host
	silent func() bool
}

func (s silenced) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if !s.silent() {
		s.Host.Send(to, kind, body)
	}
}

func (r *Replica) heardLately() []peer {
	now := r.host.Now()
	return slices.DeleteFunc(slices.Clone(r.peers), func(p peer) bool { return !p.heard || now-p.heardAt > lately })
}

func (r *Replica) random() uint64 {
	b := sig.Random(r.host.Rand())
	return binary.BigEndian.Uint64(b[:])
}

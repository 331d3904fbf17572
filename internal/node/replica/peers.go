package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/sig"
	"referendum/wire"
)

const messageVersion = 8

// The kinds of message between an office's replicas. Kind 2 is not used.
const (
	kindRaft     = 1
	kindTicket   = 3 // only a header: one of the two did not know the other's process
	kindProbe    = 4
	kindAnswer   = 5
	kindFetch    = 6
	kindEntries  = 7
	kindTwin     = 8 // only a header: another process has taken the sender's place
	kindBeat     = 9 // only a header: the sign of life of a brisk leader, or of a candidate that waits for keepers
	kindHandover = 10
	kindPoll     = 11 // has the last fetch been answered?
	kindPolled   = 12 // it has, or it never came
	kindSyncing  = 13 // only a header: the sender has no leader, and its vote may be waiting for its disk
	kindWaiver   = 14
	kindSounding = 15 // does the follower reach these keepers?
	kindSounded  = 16 // it does
)

// lately is how long a peer's last message counts as a sign of life, and as a
// reading of its clock.
const lately = 4 * timing.Heartbeat

// A peer is what this replica knows of another in its office.
//
// A message counts only between the two processes that it names. A new process
// takes the place of the one before by showing the ticket that was last issued for
// that place, and the ticket then changes. So nothing sent to or by a dead process
// has any effect once its successor is known, however late it comes. Of two
// machines that run as one replica, only the later is heard; see tenure.go.
type peer struct {
	incarnation uint64 // of the process that has the place
	issued      uint64 // the ticket that another must show to take it
	held        uint64 // the ticket to show it
	met         bool   // each of the two has had its place at the other
	echoed      bool   // it has admitted this process, and known its tenure for the latest

	// A leader goes on counting what the process before had acknowledged. That is
	// right only for a successor that has copied that leader's log.
	takenIn   uint64 // the term that this process led when the place last changed hands, or 0
	consulted bool   // this process has recovered with that one's answer
	copied    bool   // and has its memories
	lied      bool   // or that one has given it a false log, and counts as missing

	probe  probe
	refill refill
	repute repute
	key    sig.PublicKey // under which its tenure was last checked
	knows  tenures       // by its last message, or nil if another process sent that

	twinUntil time.Duration // two machines were found to run as this peer; the end of the alarm

	heard      bool
	heardAt    time.Duration
	clock      reading
	trip       trip
	condition                // by the message heard then
	hears      smallset.Set  // the replicas that it had heard lately
	claims     bool          // that message was a waiting candidate's sign of life
	syncsUntil time.Duration // it has said that it is syncing, which holds until then
	betterFor  int           // heartbeats in a row at which it has reached what this replica lacks
	idlerSince time.Duration // it has had more idle cores than this leader could have, or 0
}

// A condition is what each message says of its sender.
type condition struct {
	lag            int // of its disk
	cores          int // see [Replica.coresToTell]
	applied        uint64
	brisk, aside   bool
	sure, informed bool
	lacks, reaches smallset.Set
}

func (r *Replica) appendCondition(b []byte) []byte {
	b = wire.AppendU16(b, min(r.watch.lag(), math.MaxUint16))
	for _, flag := range []bool{r.isBrisk(), r.aside(), r.isSure(r.id.Replica), r.isInformed(r.id.Replica)} {
		b = wire.AppendBool(b, flag)
	}
	lacks, reaches := r.needs()
	return wire.AppendU64(append(b, byte(lacks), byte(reaches), byte(r.coresToTell())), r.applied)
}

func readCondition(in *wire.Reader) condition {
	return condition{
		lag: in.U16(), brisk: in.Bool(), aside: in.Bool(), sure: in.Bool(), informed: in.Bool(),
		lacks: smallset.Set(in.U8()), reaches: smallset.Set(in.U8()), cores: in.U8(), applied: in.U64(),
	}
}

// header starts a message to a peer.
func (r *Replica) header(to, kind int) []byte {
	b := append(make([]byte, 0, 256), messageVersion, byte(kind))
	p := &r.peers[to]
	for _, n := range []uint64{r.incarnation, p.incarnation, p.held, p.issued} {
		b = wire.AppendU64(b, n)
	}
	b = wire.AppendU64(r.appendCondition(r.appendStamps(b, p.clock)), r.tenure.number)
	return r.tenures.append(append(b, byte(r.running())), p.knows)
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
		r.noteFormat(federation.ReplicaID{Office: r.id.Office, Replica: from}, body, messageVersion)
		if err := r.receive(from, wire.NewReader(body)); err != nil {
			r.host.Log().Warn("dropped a peer's message", "replica", from, "error", err)
		}
	})
}

func (r *Replica) receive(from int, in *wire.Reader) error {
	in.Version(messageVersion)
	kind, sender, receiver, shown, issued := in.U8(), in.U64(), in.U64(), in.U64(), in.U64()
	stamps := r.readStamps(in)
	says, its, running := readCondition(in), tenure{number: in.U64(), incarnation: sender}, smallset.Set(in.U8())
	known := readTenures(in, len(r.peers))
	if slices.ContainsFunc(known, func(t signedTenure) bool { return t.number > lastTenure+r.lastTerm() }) {
		in.Fail("a tenure is beyond belief")
	}
	if in.Err() != nil {
		return in.Err()
	}
	p := &r.peers[from]
	if kind == kindTwin {
		r.host.Log().Error("two machines run as one replica", "replica", from)
		p.twinUntil = r.host.Now() + twinAlarm
		return in.Done()
	}
	r.dropUnsignedTenures()
	p.held, p.knows = issued, nil
	if sender != p.incarnation && shown == p.issued && its.compare(r.tenures[from].tenure) >= 0 {
		r.admit(from, sender)
	}
	if sender == p.incarnation {
		p.knows = known
		if r.learnTenures(from, known, running, receiver == r.incarnation); r.superseded {
			return nil
		}
	}
	switch outdated := its.compare(r.tenures[from].tenure) < 0; {
	case outdated && kind == kindTicket:
		return nil // an outdated process is never admitted, so the two would exchange tickets without end
	case sender != p.incarnation || receiver != r.incarnation || outdated:
		r.send(from, r.header(from, kindTicket))
		return nil
	case !p.met: // both ends have only now met, so all that was sent before is lost
		p.met = true
		if rec := r.recovery; rec != nil && rec.answers[from] == nil {
			r.probe(from)
		} else {
			r.send(from, r.header(from, kindTicket))
		}
	}
	r.notePace(p)
	p.heard, p.heardAt, p.condition, p.hears = true, r.host.Now(), says, running
	p.claims = kind == kindBeat && r.node != nil && r.role().leader == NoLeader
	p.clock.take(stamps)
	p.trip.take(r.host.Now(), stamps.echo)
	r.noteQueues(p)
	r.tryFor(says.lacks.With(needLinks, says.lacks.Has(needLinks) && !r.isStranded(from)))
	r.noteStranded(from)
	if from == r.status.Leader && (r.applied >= r.chase.index || says.applied < r.chase.index) {
		r.chase = chase{index: says.applied, since: r.host.Now()}
	}
	if from == r.status.Leader || !r.firmTime {
		r.followPeer(p.clock, stamps.agreed)
	}
	if (kind == kindBeat || kind == kindSyncing) && r.sitsOut(from) {
		return in.Done()
	}
	switch kind {
	case kindRaft:
		return r.receiveInRaft(from, in.Rest())
	case kindTicket:
		return in.Done()
	case kindSyncing:
		p.syncsUntil = r.host.Now() + timing.StillSyncing
		return in.Done()
	case kindBeat:
		r.receiveBeat(from)
		return in.Done()
	case kindSounding, kindSounded:
		return r.receiveSounding(from, kind, in)
	case kindWaiver:
		return r.receiveWaiver(in)
	case kindHandover:
		return r.receiveHandover(from, in)
	case kindPoll, kindPolled:
		return r.receivePoll(from, kind, in)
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

// admit gives a replica's place to another of its processes.
func (r *Replica) admit(from int, incarnation uint64) {
	p := &r.peers[from]
	if r.node != nil && r.role().state == raft.StateLeader && p.incarnation != 0 {
		p.takenIn = r.role().term
	}
	p.incarnation, p.met, p.echoed, p.consulted, p.copied = incarnation, false, false, false, false
	p.clock.timed, p.lied = false, false
	p.issued++
	r.lostTouch(from)
}

// Superseded reports whether another machine has taken this replica's place.
func (r *Replica) Superseded() bool { return r.superseded }

// MaySend reports whether the rest of the process may send anything. One that is superseded would take the other machine's links.
func (r *Replica) MaySend(host.Kind) bool { return !r.superseded }

// Silenced returns a host that sends only what is allowed.
func Silenced(h host.Host, allowed func(host.Kind) bool) host.Host { return silenced{h, allowed} }

type silenced struct {
	host.Host
	allowed func(host.Kind) bool
}

func (s silenced) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if s.allowed(kind) {
		s.Host.Send(to, kind, body)
	}
}

// isMissing reports whether a peer's link is broken, or it has been silent for long.
func (r *Replica) isMissing(peer int) bool { return !r.heardWithin(peer, lately) }

func (r *Replica) heardWithin(peer int, d time.Duration) bool {
	p := &r.peers[peer]
	return p.heard && r.host.Now()-p.heardAt <= d
}

// missesPeer reports whether a leader's follower is missing, or may soon be.
func (r *Replica) missesPeer() bool {
	for i := range r.peers {
		if r.isPeer(i) && (!r.heardWithin(i, timing.PeerDoubt) || r.isDeaf(i)) {
			return true
		}
	}
	return false
}

func (r *Replica) random() uint64 {
	b := sig.Random(r.host.Rand())
	return binary.BigEndian.Uint64(b[:])
}

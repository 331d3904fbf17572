// Package annex is a door that an office has added as a process of its own, and the desk at
// which a replica answers it. Such a door passes voters' frames to and from the leader as a
// replica's does. It has no disk: all that it knows of its office it has just been told, so
// killing it only sends its voters to another. It runs in host turns.
package annex

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math/bits"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/guestbook"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// bulletinLife is how long a replica's word holds. A door calls each replica in every timing.Tick.
const bulletinLife = timing.LeaderWait

// An Annex is one added door. Each turn ends with Flush.
type Annex struct {
	host   host.Host
	signer *federation.Signer
	office *federation.Office
	door   *door.Door
	joins  *guestbook.Courier
	outbox door.Outbox

	// rank tells this process from another of the same door. The one that started later has the higher.
	rank      uint64
	outranked int // a bit for each replica that has heard such a one

	words  []word // by replica
	leader int
	term   uint64
	last   word // that of the last leader, or of any replica before there was one
	keys   []byte

	enquiries
}

// A word is a bulletin, and when it came.
type word struct {
	*Bulletin
	at time.Duration
}

// Open starts a door. It counts as a turn.
func Open(h host.Host, signer *federation.Signer, roll *federation.Roll) *Annex {
	office := &signer.Manifest().Offices[signer.ID().Office]
	a := &Annex{host: h, signer: signer, office: office, words: make([]word, len(office.Replicas)), leader: replica.NoLeader}
	a.rank = uint64(h.Wall().UnixMilli())<<16 | uint64(binary.BigEndian.Uint16(new(sig.Random(h.Rand()))[:]))
	a.joins = &guestbook.Courier{Host: h, Outbox: &a.outbox, Replicas: len(office.Replicas), Clock: a.Time}
	a.door = door.New(door.Config{Host: h, Signer: signer, Roll: roll, Outbox: &a.outbox, Clock: a.Time, Closes: a.closes, Book: a.joins})
	a.call()
	return a
}

func (a *Annex) call() {
	if a.replaced() {
		return
	}
	body := wire.AppendU64(appendFlag([]byte{kindCall}, a.keys == nil), a.rank)
	for to := range a.office.Replicas {
		send(a.host, a.signer.ID(), to, body)
	}
	a.follow()
	a.host.After(timing.Tick, a.call)
}

// replaced reports whether another process has taken this door's place. This one then says no more.
func (a *Annex) replaced() bool { return bits.OnesCount(uint(a.outranked)) >= a.office.Majority() }

func (a *Annex) giveWay(replica int) {
	if a.outranked |= 1 << replica; a.replaced() {
		a.host.Log().Error("another process has taken this door's place, so this one takes no more voters")
		clear(a.words)
		a.follow()
		a.door.Shut()
	}
}

// Time returns the office's time as last heard, which is long past if it never was.
func (a *Annex) Time() time.Time {
	if a.last.Bulletin == nil {
		return time.Time{}
	}
	return a.last.Clock.Add(a.host.Now() - a.last.at)
}

func (a *Annex) closes(lane int) time.Time {
	if a.last.Bulletin == nil {
		return a.signer.Manifest().Referenda[a.office.Referenda[lane]].Closes
	}
	return a.last.Status.Referenda[lane].Closes
}

// Peer takes a message from one of the office's replicas, which are all that can link to a door.
func (a *Annex) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if a.replaced() {
		return
	}
	if kind == host.KindDoor {
		if term, notes, err := door.ParseNotes(body); err == nil {
			a.take(term, from.Replica, notes)
		}
		return
	}
	switch r := wire.NewReader(body); {
	case kind != host.KindAnnex:
	case len(body) > 0 && body[0] == kindBulletin:
		a.hear(from.Replica, body[1:])
	case bytes.Equal(body, wire.AppendU64([]byte{kindReplaced}, a.rank)):
		a.giveWay(from.Replica)
	case r.U8() == kindAnswer:
		if answer := readAnswer(r); r.Done() == nil {
			a.answered(from.Replica, answer)
		}
	}
}

func (a *Annex) take(term uint64, from int, notes []door.Note) {
	for _, note := range notes {
		if note.Kind == door.Kept {
			a.joins.Note(from, note.Body)
		} else if note.Kind.ForDoor() && from == a.leader && term == a.term {
			a.door.Note(note)
		}
	}
}

func (a *Annex) hear(from int, text []byte) {
	b := new(Bulletin)
	if json.Unmarshal(text, b) != nil || len(b.Status.Referenda) != len(a.office.Referenda) {
		return
	}
	if a.keys == nil && b.Keys != nil {
		if _, err := record.OpenKeySet(a.signer.Manifest(), a.signer.ID().Office, b.Keys, nil); err == nil {
			a.keys = b.Keys
		}
	}
	a.words[from] = word{b, a.host.Now()}
	if a.follow(); from == a.leader || a.last.Bulletin == nil && b.Status.Ready {
		a.last = a.words[from]
	}
}

func (a *Annex) fresh(w word) bool { return w.Bulletin != nil && a.host.Now()-w.at < bulletinLife }

// follow goes by the leader whom a majority names, so that no one replica can lead the door astray.
func (a *Annex) follow() {
	leader, term := replica.NoLeader, a.term
	for candidate, own := range a.words {
		if !a.fresh(own) || own.Leader != candidate {
			continue
		}
		agreeing := 0
		for _, w := range a.words {
			if a.fresh(w) && w.Leader == candidate && w.Term == own.Term {
				agreeing++
			}
		}
		if agreeing >= a.office.Majority() {
			leader, term, a.last = candidate, own.Term, own
		}
	}
	if leader != a.leader || term != a.term {
		a.leader, a.term, a.outbox = leader, term, door.Outbox{}
		a.door.Follow(leader, term)
		a.joins.Repeat() // the old outbox may have held some
	}
}

// LinkDown says that the link to a replica broke, or could not be made.
func (a *Annex) LinkDown(peer federation.ReplicaID) {
	a.door.LinkDown(peer.Replica)
	a.words[peer.Replica] = word{}
	a.follow()
}

// serves reports whether the door takes new voters. Like a replica's, it keeps them through a change of leader.
func (a *Annex) serves() bool {
	heard := 0
	for _, w := range a.words {
		if a.fresh(w) && w.Status.Ready {
			heard++
		}
	}
	return heard >= a.office.Majority()
}

// Connected takes a voter's connection.
func (a *Annex) Connected(conn host.Conn, opening host.Opening) {
	if a.serves() {
		a.door.Connected(conn, opening)
	} else {
		a.host.Hangup(conn)
	}
}

// Frame takes a voter's frame.
func (a *Annex) Frame(conn host.Conn, frame []byte) { a.door.Frame(conn, frame) }

// Disconnected takes the end of a voter's connection.
func (a *Annex) Disconnected(conn host.Conn, how host.Ending) { a.door.Disconnected(conn, how) }

// Flush ends a turn.
func (a *Annex) Flush() {
	a.door.Look()
	for to := range a.office.Replicas {
		for message := range door.Bundles(a.term, a.outbox.Take(to)) {
			a.host.Send(federation.ReplicaID{Office: a.signer.ID().Office, Replica: to}, host.KindDoor, message)
		}
	}
}

// Status is the leader's, as last heard, with this door's own readiness.
func (a *Annex) Status() (status api.Status) {
	if a.last.Bulletin != nil {
		last := &a.last.Status
		status = api.Status{Term: last.Term, Queue: last.Queue, Referenda: last.Referenda}
	}
	status.Ready, status.Leader, status.Clock = a.serves(), a.leader, a.host.Wall()
	if a.replaced() {
		status.Waiting = "another process has taken this door's place"
	} else if !status.Ready {
		status.Waiting = "this door does not hear a majority of its office's replicas"
	}
	status.Peers.Total = len(a.words)
	for _, w := range a.words {
		if a.fresh(w) {
			status.Peers.Reachable++
		}
	}
	return status
}

// Keys returns the office's set of keys, or api.ErrNotReady.
func (a *Annex) Keys() ([]byte, error) {
	if a.keys == nil {
		return nil, api.ErrNotReady
	}
	return a.keys, nil
}

// Err returns nil, since nothing that a door meets must stop it.
func (*Annex) Err() error { return nil }

// Close has nothing to close.
func (*Annex) Close() error { return nil }

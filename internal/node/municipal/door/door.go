// Package door is where voters meet their own office, by name. Every replica
// has a door, so that all of them can share the cost of connections: it checks
// a voter's join, passes the voter's frames to the leader, and cuts the
// invitations of its own voters out of each roster. It runs in host turns.
package door

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

const (
	// joinTime is how long a connection may stay without having joined.
	joinTime = 10 * time.Second
	// retryAfter is when a voter who found no leader may try again.
	retryAfter = time.Second

	// doubtful is a round trip that would keep its voter out of a final batch. It is
	// timed again, since one lost packet may have caused it.
	doubtful = 1600 * time.Millisecond

	// maxWaits is more than a voter says in several runs whose relays all fail.
	maxWaits = 256

	drainTime = 2 * time.Second
	drainPoll = 15 * time.Millisecond
)

// Config is what a Door needs of its replica.
type Config struct {
	Host   host.Host
	Signer *federation.Signer
	Roll   *federation.Roll
	Outbox *Outbox
	// Clock returns the office's time, or an earlier one.
	Clock func() time.Time
}

// A Door holds one replica's named connections.
type Door struct {
	Config

	leader  int
	term    uint64
	guests  map[host.Conn]*guest
	byNonce map[Nonce]*guest

	held      []letter
	busyUntil time.Duration // lies in the past by what is left of a burst
	stopPost  func()
}

// A guest is a connected voter.
type guest struct {
	conn     host.Conn
	accepted time.Duration
	nonce    Nonce
	greeted  time.Duration
	doubted  time.Duration // the first round trip, if it was doubtful
	expect   protocol.Kind // the one frame that the voter may send now, or 0
	stale    int           // frames that may still come in answer to an earlier hello
	waits    int           // times that the voter has said that it waits for the relay
	stop     func()        // of the timer that runs until the voter has joined
}

// New returns a door that knows no leader yet.
func New(config Config) *Door {
	return &Door{
		Config: config, leader: replica.NoLeader, guests: map[host.Conn]*guest{}, byNonce: map[Nonce]*guest{},
		busyUntil: -burst * busyGap, stopPost: func() {},
	}
}

// Follow points the door at a leader. A join holds in one term only, so all
// who are connected start over.
func (d *Door) Follow(leader int, term uint64) {
	if leader == d.leader && term == d.term {
		return
	}
	d.leader, d.term = leader, term
	d.takeHeld()
	for _, conn := range slices.Sorted(maps.Keys(d.guests)) {
		d.greet(d.guests[conn])
	}
}

// Term returns the term in which voters may join, or zero if no leader is known.
func (d *Door) Term() uint64 {
	if d.leader == replica.NoLeader {
		return 0
	}
	return d.term
}

// Connected takes a new connection.
func (d *Door) Connected(conn host.Conn, opening host.Opening) {
	g := &guest{conn: conn, accepted: opening.Accepted, stop: func() {}}
	d.guests[conn] = g
	switch hello := opening.Hello; {
	case hello.Term == 0:
		d.greet(g)
	case hello.Term == d.Term() && d.byNonce[hello.Nonce] == nil:
		d.awaitJoin(g, hello.Nonce, opening.Accepted)
	default:
		g.stale++ // its join is on the way
		d.greet(g)
	}
}

// greet invites a join, or with no leader known lets the guest wait for one.
func (d *Door) greet(g *guest) {
	if g.expect != 0 {
		g.stale++
	}
	delete(d.byNonce, g.nonce)
	g.stop()
	g.expect = 0
	if d.leader == replica.NoLeader {
		g.stop = d.Host.After(joinTime, func() { d.refuse(g, protocol.Unavailable, sig.PublicKey{}) })
		return
	}
	random := sig.Random(d.Host.Rand())
	d.awaitJoin(g, Nonce(random[:]), d.Host.Now())
	d.Host.Reply(g.conn, protocol.Hello{Term: d.term, Nonce: g.nonce}.Frame())
}

func (d *Door) awaitJoin(g *guest, nonce Nonce, greeted time.Duration) {
	g.nonce, g.greeted, g.expect = nonce, greeted, protocol.KindJoin
	g.stop = d.Host.After(joinTime, func() { d.refuse(g, protocol.TimedOut, sig.PublicKey{}) })
	d.byNonce[nonce] = g
}

// Frame takes a voter's frame, and reports whether conn is one of the door's.
func (d *Door) Frame(conn host.Conn, frame []byte) bool {
	g := d.guests[conn]
	if g == nil {
		return false
	}
	kind, body := protocol.Split(frame)
	switch {
	case kind == protocol.KindWaiting && len(body) == 0 && g.waits < maxWaits:
		// At any other time, it has crossed with a new hello.
		if g.waits++; g.expect == protocol.KindVector {
			d.tell(letter{Note: Note{Answered, g.nonce, frame}})
		}
	case kind == 0 || kind != g.expect:
		d.unexpected(g)
	case kind == protocol.KindJoin:
		d.join(g, body)
	default:
		g.expect = 0
		d.tell(letter{Note: Note{Answered, g.nonce, frame}})
		if kind == protocol.KindVector {
			// The office must not see when, or whether, a member goes away.
			d.hangUp(g)
		}
	}
	return true
}

func (d *Door) unexpected(g *guest) {
	if g.stale > 0 {
		g.stale--
		return
	}
	d.tellLeft(g)
	d.refuse(g, protocol.Malformed, sig.PublicKey{})
}

func (d *Door) join(g *guest, body []byte) {
	now := d.Host.Now()
	request, err := protocol.ParseJoin(body)
	if err != nil || request.Nonce != g.nonce {
		d.unexpected(g)
		return
	}
	// The nonce makes a join good on this connection, once.
	join, err := shuffle.ParseJoin(request.Body)
	if err != nil || join.Nonce != g.nonce || join.Term != d.term {
		d.refuse(g, protocol.Malformed, sig.PublicKey{})
		return
	}
	voter, onRoll := d.Roll.Index(join.Credential)
	if !onRoll {
		d.refuse(g, protocol.NotOnRoll, join.Credential)
		return
	}
	if d.isCredential(join.Pad) || d.isCredential(join.Mail) {
		d.refuse(g, protocol.Malformed, join.Credential)
		return
	}
	g.stop()
	g.expect, g.stale = 0, 0
	roundTrip := now - g.greeted
	if g.doubted != 0 {
		roundTrip = min(roundTrip, g.doubted)
	} else if roundTrip > doubtful {
		g.doubted = roundTrip
		d.greet(g)
		return
	}
	arrival := &Arrival{Voter: voter, RoundTrip: roundTrip, Work: request.Work, Waited: request.Waited, Read: d.wall(), Pass: request.Pass, Join: join}
	d.tell(letter{Note{Kind: Joined, Nonce: g.nonce}, g, arrival})
}

// wall returns this machine's time of day, unless that is slow. The office's time
// lags under load, but never leads.
func (d *Door) wall() time.Time {
	wall := d.Host.Wall()
	if office := d.Clock(); office.After(wall) {
		return office
	}
	return wall
}

// isCredential reports whether a key would spoil a roster that seats its owner.
func (d *Door) isCredential(key sig.ExchangeKey) bool {
	_, onRoll := d.Roll.Index(key)
	return onRoll
}

// Disconnected takes the end of a connection, and reports whether it was one of
// the door's.
func (d *Door) Disconnected(conn host.Conn) bool {
	g := d.guests[conn]
	if g != nil {
		d.tellLeft(g)
		d.forget(g)
	}
	return g != nil
}

func (d *Door) tellLeft(g *guest) {
	if d.byNonce[g.nonce] == g && g.expect != protocol.KindJoin {
		d.tell(letter{Note: Note{Kind: Left, Nonce: g.nonce}})
	}
}

// Note takes a note from the leader of the current term.
func (d *Door) Note(note Note) {
	switch g := d.byNonce[note.Nonce]; {
	case note.Kind == Invite:
		d.invite(note.Body)
	case note.Kind == Drain:
		d.drain(d.term, d.Host.Now(), note.Body)
	case g == nil:
		// The leader missed that this voter left, or has not heard yet.
		if note.Kind == Tell {
			d.tell(letter{Note: Note{Kind: Left, Nonce: note.Nonce}})
		}
	case note.Kind == Restart:
		d.greet(g)
	case note.Kind == Dismiss:
		d.Host.Reply(g.conn, note.Body)
		d.hangUp(g)
	case note.Kind == Tell:
		if kind, _ := protocol.Split(note.Body); kind == protocol.KindList {
			g.expect = protocol.KindVector
		}
		d.Host.Reply(g.conn, note.Body)
	}
}

// drain tells the leader once everyone who had connected by some time has joined.
// The leader does not wait long, so neither does the door.
func (d *Door) drain(term uint64, by time.Duration, body []byte) {
	if term != d.term || d.leader == replica.NoLeader || d.Host.Now() > by+drainTime {
		return
	}
	joining := d.Host.Arriving(by)
	for _, g := range d.guests {
		joining = joining || g.expect == protocol.KindJoin && g.accepted <= by
	}
	if joining {
		d.Host.After(drainPoll, func() { d.drain(term, by, body) })
	} else {
		d.tell(letter{Note: Note{Kind: Drained, Body: body}})
	}
}

// invite sends this door's members of a roster their invitations.
func (d *Door) invite(encoded []byte) {
	roster, err := shuffle.ParseRoster(d.Signer.Manifest(), encoded)
	var invitations *shuffle.Invitations
	if err == nil {
		invitations, err = roster.Invitations(d.Roll)
	}
	if err != nil {
		d.Host.Log().Error("the leader sent a bad roster", "error", err)
		return
	}
	for place := range roster.Joins {
		if g := d.byNonce[roster.Joins[place].Nonce]; g != nil && g.expect == 0 {
			g.expect = protocol.KindCommit
			d.Host.Reply(g.conn, invitations.Append(protocol.Frame(protocol.KindInvitation, nil), place))
		}
	}
}

func (d *Door) refuse(g *guest, code protocol.Code, subject sig.PublicKey) {
	refusal := protocol.Refusal{Code: code, Subject: subject}
	if code.Temporary() {
		refusal.RetryAfter = retryAfter
	}
	d.Host.Reply(g.conn, refusal.Frame(d.Signer))
	d.hangUp(g)
}

func (d *Door) hangUp(g *guest) {
	d.Host.Hangup(g.conn)
	d.forget(g)
}

func (d *Door) forget(g *guest) {
	g.stop()
	delete(d.guests, g.conn)
	delete(d.byNonce, g.nonce)
}

package office

import (
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/wire"
)

// The bodies of host.KindPresence.
const (
	ping = 1 // with a stamp of its sender's, or zero
	pong = 2 // with that stamp, and how long its own sender has been running without a break
)

// askEvery limits how often monitoring makes a replica call its peers and relays.
const askEvery = 900 * time.Millisecond

// presence finds out which of a replica's peers, relays, holders, parent's and keepers' replicas answer. It asks only
// when somebody wants to know, so it costs an idle replica nothing.
type presence struct {
	host     host.Host
	contacts []contact // the office's other replicas, then its relays
	peers    int
	next     time.Duration // no round of pings starts before it

	holders, parent, keepers []contact // these are asked only for a status
	nextOutside              time.Duration

	awaited      bool // something was sent to a relay, and none has been heard since
	awaitedSince time.Duration
	reachedUntil time.Duration // a relay has been heard lately, until then

	running, looked time.Duration // since when this process has had its turns, and its last
}

type contact struct {
	id        federation.ReplicaID
	owes      bool // the last ping has had no answer yet
	reachable bool
}

func newPresence(h host.Host, m *federation.Manifest, self federation.ReplicaID) presence {
	p, office := presence{host: h, running: h.Now(), looked: h.Now()}, &m.Offices[self.Office]
	for i := range office.Replicas {
		if i != self.Replica {
			p.contacts = append(p.contacts, contact{id: federation.ReplicaID{Office: self.Office, Replica: i}})
		}
	}
	p.peers = len(p.contacts)
	for _, relay := range office.Relays {
		p.contacts = append(p.contacts, contact{id: relay})
	}
	if office.Municipal() {
		p.holders = contactsAt(m, m.Holders(self.Office)...)
	}
	if office.Parent >= 0 {
		p.parent = contactsAt(m, office.Parent)
	}
	p.keepers = contactsAt(m, m.OtherKeepers(self.Office)...)
	return p
}

func contactsAt(m *federation.Manifest, offices ...int) (contacts []contact) {
	for _, office := range offices {
		for i := range m.Offices[office].Replicas {
			contacts = append(contacts, contact{id: federation.ReplicaID{Office: office, Replica: i}})
		}
	}
	return contacts
}

// ask pings the peers and relays.
func (p *presence) ask() { p.ping(&p.next, p.contacts) }

// ping starts a round, unless it is too soon. Whoever left the last ping unanswered counts as gone.
func (p *presence) ping(next *time.Duration, groups ...[]contact) {
	if p.host.Now() < *next {
		return
	}
	*next = p.host.Now() + askEvery
	for _, contacts := range groups {
		for i := range contacts {
			c := &contacts[i]
			c.reachable, c.owes = c.reachable && !c.owes, true
			p.host.Send(c.id, host.KindPresence, pingBody(0))
		}
	}
}

func (p *presence) peer(from federation.ReplicaID, body []byte) {
	r := wire.NewReader(body)
	if kind, stamp := r.U8(), r.U64(); kind == ping && r.Done() == nil {
		p.look()
		p.host.Send(from, host.KindPresence, wire.AppendDuration(wire.AppendU64([]byte{pong}, stamp), p.looked-p.running))
	}
	p.heard(from, true)
}

func pingBody(stamp time.Duration) []byte { return wire.AppendU64([]byte{ping}, uint64(stamp)) }

func parsePong(body []byte) (stamp, running time.Duration, ok bool) {
	r := wire.NewReader(body)
	if r.U8() != pong {
		return 0, 0, false
	}
	stamp, running = time.Duration(r.U64()), r.Duration()
	return stamp, running, r.Done() == nil
}

// look notes a break in the process's turns, of which heartbeats make enough.
func (p *presence) look() {
	now := p.host.Now()
	if now-p.looked >= timing.Stall {
		p.running = now
	}
	p.looked = now
}

func (p *presence) linkDown(id federation.ReplicaID) { p.heard(id, false) }

func (p *presence) heard(id federation.ReplicaID, reachable bool) {
	mark := func(contacts []contact) int {
		i := slices.IndexFunc(contacts, func(c contact) bool { return c.id == id })
		if i >= 0 {
			contacts[i].reachable, contacts[i].owes = reachable, false
		}
		return i
	}
	mark(p.holders)
	mark(p.parent)
	mark(p.keepers)
	if mark(p.contacts) >= p.peers && reachable {
		p.awaited, p.reachedUntil = false, p.host.Now()+2*askEvery
	}
}

// askAll pings everybody of whom a status speaks.
func (p *presence) askAll() {
	p.ask()
	p.ping(&p.nextOutside, p.holders, p.parent, p.keepers)
}

// report puts what the pings so far have shown into a status.
func (p *presence) report(s *api.Status) {
	s.Peers, s.Relays = count(p.contacts[:p.peers]), count(p.contacts[p.peers:])
	s.Holders, s.Parent, s.Keepers = count(p.holders), count(p.parent), count(p.keepers)
}

// watching is a host that lets presence see what is sent to relays.
type watching struct {
	host.Host
	presence *presence
}

// Send implements host.Host.
func (w watching) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if p := w.presence; kind == host.KindToRelay && !p.awaited {
		p.awaited, p.awaitedSince = true, w.Now()
	}
	w.Host.Send(to, kind, body)
}

// Silent implements replica.Relays. One relay may be dead or busy, so all are called first.
func (p *presence) Silent() bool {
	waited := p.host.Now() - p.awaitedSince
	if p.awaited && waited >= askEvery {
		p.ask()
	}
	return p.awaited && waited >= timing.RelaySilence
}

// Reached implements replica.Relays. An office above the towns has none.
func (p *presence) Reached() bool {
	p.ask()
	return len(p.contacts) == p.peers || p.host.Now() < p.reachedUntil
}

func count(contacts []contact) api.Reach {
	reach := api.Reach{Total: len(contacts)}
	for _, c := range contacts {
		if c.reachable {
			reach.Reachable++
		}
	}
	return reach
}

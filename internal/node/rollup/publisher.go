package rollup

import (
	"crypto/sha256"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/internal/node/outbox"
	"referendum/internal/node/uplink"
	"referendum/record"
)

// warmAhead is how long before a close a replica opens its links to the parent's replicas, so that no
// handshake stands between the close and the total. The seal needs one of them, and package embargo needs all.
const warmAhead = 3 * time.Second

// A Publisher turns the seals that its replica has computed into signed ones,
// serves them, and pushes them to the parent until a majority of that says
// that it has committed them. One alone might lie.
//
// It stores nothing. After a restart the log gives the same seals again, the
// peers sign them again, and the parent acknowledges them again.
type Publisher struct {
	line   *uplink.Line
	host   host.Host
	m      *federation.Manifest
	self   federation.ReplicaID
	cosign *cosign.Collector

	ready     bool
	notify    func()
	published map[int]*publication // by referendum
	held      []*publication       // until the replica is ready
}

type publication struct {
	seal       *record.Seal
	signed     *record.SignedSeal
	checkpoint []byte

	outbox outbox.Outbox
	target int                           // the parent's replica to push to next, modulo their number
	acked  map[federation.ReplicaID]bool // the parent's replicas that have committed the seal
}

// NewPublisher returns the publisher of the replica that the collector signs for.
func NewPublisher(collector *cosign.Collector, line *uplink.Line) *Publisher {
	self := collector.Signer.ID()
	return &Publisher{
		host: collector.Host, m: collector.Signer.Manifest(), self: self, cosign: collector, line: line,
		notify: func() {}, published: make(map[int]*publication),
	}
}

// Ready says that the replica has caught up with its peers. Until then the
// publisher signs and serves nothing. Later calls do nothing.
func (p *Publisher) Ready() {
	if p.ready {
		return
	}
	p.ready = true
	for _, pub := range p.held {
		p.sign(pub)
	}
	p.held = nil
	p.planWarming()
	p.notify()
}

// Publish takes a seal that this replica computed from its applied state. Only
// the first for each referendum counts.
func (p *Publisher) Publish(seal *record.Seal) {
	if p.published[seal.Referendum] != nil {
		return
	}
	p.host.Log().Info("counted", "referendum", p.m.Referenda[seal.Referendum].ID)
	// Each replica pushes first to the parent's replica of its own number. That
	// makes three disjoint paths, so a dead replica at either end delays nothing.
	pub := &publication{seal: seal, target: p.self.Replica, acked: map[federation.ReplicaID]bool{}}
	pub.outbox = outbox.Outbox{Host: p.host, Line: p.line, Longest: resendEvery, Round: func() bool { return p.pushSeal(pub) }}
	p.published[seal.Referendum] = pub
	if p.ready {
		p.sign(pub)
	} else {
		p.held = append(p.held, pub)
	}
}

// SealHash returns that of the seal which this replica has computed, whether or not it is signed.
func (p *Publisher) SealHash(referendum int) (_ [32]byte, computed bool) {
	if pub := p.published[referendum]; pub != nil {
		return sha256.Sum256(pub.seal.Text(p.m)), true
	}
	return [32]byte{}, false
}

// OnSeal implements public.Source.
func (p *Publisher) OnSeal(notify func()) { p.notify = notify }

// Seal implements public.Source.
func (p *Publisher) Seal(referendum int) (federation.Statement, error) {
	pub, err := p.complete(referendum)
	if err != nil {
		return federation.Statement{}, err
	}
	return pub.signed.Statement, nil
}

// Checkpoint implements public.Source.
func (p *Publisher) Checkpoint(referendum int) ([]byte, error) {
	if !p.office().Municipal() {
		return nil, api.ErrNotFound
	}
	pub, err := p.complete(referendum)
	if err != nil {
		return nil, err
	}
	return pub.checkpoint, nil
}

// complete returns a publication once it has all its signatures, so that
// whoever has seen a seal also finds its checkpoint.
func (p *Publisher) complete(referendum int) (*publication, error) {
	pub := p.published[referendum]
	switch {
	case !p.ready:
		return nil, api.ErrNotReady
	case pub == nil || pub.signed == nil || p.office().Municipal() && pub.checkpoint == nil:
		return nil, api.ErrNotSealed
	}
	return pub, nil
}

func (p *Publisher) office() *federation.Office { return &p.m.Offices[p.self.Office] }

func (p *Publisher) sign(pub *publication) {
	p.cosign.Insist(record.PurposeSeal, pub.seal.Text(p.m), func(s federation.Statement) {
		again := pub.signed != nil // after a key was replaced
		pub.signed = &record.SignedSeal{Seal: pub.seal, Hash: sha256.Sum256(s.Body), Statement: s}
		if again {
			return
		}
		p.host.Log().Info("sealed", "referendum", p.m.Referenda[pub.seal.Referendum].ID)
		if p.goesUp(pub.seal.Referendum) {
			pub.outbox.Send()
		}
		p.notify()
	})
	if !p.office().Municipal() {
		return
	}
	p.cosign.Insist(record.PurposeCheckpoint, pub.seal.CheckpointText(p.m), func(s federation.Statement) {
		var err error
		if pub.checkpoint, err = pub.seal.Checkpoint(p.m, s.Signatures); err != nil {
			p.host.Log().Error("cannot write the checkpoint", "error", err)
		}
		p.notify()
	})
}

func (p *Publisher) goesUp(referendum int) bool {
	return p.m.Referenda[referendum].District != p.self.Office
}

// onItsWayUp returns nil unless a referendum has a signed seal that the parent needs.
func (p *Publisher) onItsWayUp(referendum int) *publication {
	if pub := p.published[referendum]; pub != nil && pub.signed != nil && p.goesUp(referendum) {
		return pub
	}
	return nil
}

func (p *Publisher) isDelivered(pub *publication) bool {
	return outbox.HasMajority(p.m, pub.acked, p.office().Parent)
}

// pushSeal is a round of a publication's outbox. It turns to another of the parent's replicas each time.
func (p *Publisher) pushSeal(pub *publication) (again bool) {
	if p.isDelivered(pub) {
		return false
	}
	p.push(pub.target, record.Filling{Seal: pub.signed})
	pub.target++
	return true
}

func (p *Publisher) push(target int, f record.Filling) {
	parent := p.office().Parent
	p.host.Send(federation.ReplicaID{Office: parent, Replica: target % len(p.m.Offices[parent].Replicas)}, host.KindToParent, encodeFilling(f))
}

// planWarming trusts the local clock, since a wrong one costs only a handshake.
func (p *Publisher) planWarming() {
	planned := make(map[int64]bool)
	for _, referendum := range p.office().Referenda {
		closes := p.m.Referenda[referendum].LastPoll()
		left := closes.Sub(p.host.Wall())
		if left > 0 && p.goesUp(referendum) && !planned[closes.Unix()] {
			planned[closes.Unix()] = true
			p.host.After(max(left-warmAhead, 0), p.warm)
		}
	}
}

func (p *Publisher) warm() {
	for target := range p.m.Offices[p.office().Parent].Replicas {
		p.push(target, record.Filling{})
	}
}

// Peer takes a message of host.KindToChild.
func (p *Publisher) Peer(from federation.ReplicaID, body []byte) {
	a, err := parseAck(body)
	if err != nil || from.Office != p.office().Parent {
		p.host.Log().Warn("dropped a stray acknowledgement", "from", p.m.ReplicaName(from), "error", err)
		return
	}
	switch pub := p.onItsWayUp(a.referendum); {
	case pub == nil:
	case a.isReminder() && p.isDelivered(pub): // the parent has lost it since
		clear(pub.acked)
		pub.outbox.Send()
	case a.seal == pub.signed.Hash && !p.isDelivered(pub):
		if pub.acked[from] = true; p.isDelivered(pub) && !a.counted {
			p.host.Log().Error("the parent had already filled this office's slot, so no total above counts its ballots",
				"referendum", p.m.Referenda[a.referendum].ID)
		}
	}
}

package rollup

import (
	"crypto/sha256"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/internal/node/uplink"
	"referendum/record"
)

// warmAhead is how long before a close a replica opens its link to the parent,
// so that no handshake stands between the close and the total.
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
	unacked   []*publication
	resending bool
	pushedAt  time.Duration
	target    int // the parent's replica to push to
}

type publication struct {
	seal       *record.Seal
	signed     *record.SignedSeal
	checkpoint []byte
	acked      []int // the parent's replicas that have said so
}

// NewPublisher returns the publisher of the replica that the collector signs for.
func NewPublisher(collector *cosign.Collector, line *uplink.Line) *Publisher {
	self := collector.Signer.ID()
	return &Publisher{
		host: collector.Host, m: collector.Signer.Manifest(), self: self, cosign: collector, line: line,
		notify: func() {}, published: make(map[int]*publication),
		// Each replica pushes to the parent's replica of its own number. That
		// makes three disjoint paths, so a dead replica at either end delays nothing.
		target: self.Replica,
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
	pub := &publication{seal: seal}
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
			p.unacked = append(p.unacked, pub)
			p.push(record.Filling{Seal: pub.signed})
			p.resendLater()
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

func (p *Publisher) push(f record.Filling) {
	parent := p.office().Parent
	p.pushedAt = p.host.Now()
	p.target %= len(p.m.Offices[parent].Replicas)
	p.host.Send(federation.ReplicaID{Office: parent, Replica: p.target}, host.KindToParent, encodeFilling(f))
}

func (p *Publisher) resendLater() {
	if p.resending {
		return
	}
	p.resending = true
	p.host.After(resendEvery, func() {
		if p.resending = false; len(p.unacked) == 0 {
			return
		}
		if p.line.Excuses(p.pushedAt, 0) {
			p.resendLater()
			return
		}
		p.target++
		for _, pub := range p.unacked {
			p.push(record.Filling{Seal: pub.signed})
		}
		p.resendLater()
	})
}

// planWarming trusts the local clock, since a wrong one costs only a handshake.
func (p *Publisher) planWarming() {
	planned := make(map[int64]bool)
	for _, referendum := range p.office().Referenda {
		closes := p.m.Referenda[referendum].LastPoll()
		left := closes.Sub(p.host.Wall())
		if left > 0 && p.goesUp(referendum) && !planned[closes.Unix()] {
			planned[closes.Unix()] = true
			p.host.After(max(left-warmAhead, 0), func() { p.push(record.Filling{}) })
		}
	}
}

// Peer takes a message of host.KindToChild.
func (p *Publisher) Peer(from federation.ReplicaID, body []byte) {
	a, err := parseAck(body)
	if err != nil || from.Office != p.office().Parent {
		p.host.Log().Warn("dropped a stray acknowledgement", "from", p.m.ReplicaName(from), "error", err)
		return
	}
	if a.isReminder() {
		p.pushAgain(a.referendum)
		return
	}
	i := slices.IndexFunc(p.unacked, func(pub *publication) bool {
		return pub.seal.Referendum == a.referendum && pub.signed.Hash == a.seal
	})
	if i < 0 || slices.Contains(p.unacked[i].acked, from.Replica) {
		return
	}
	pub := p.unacked[i]
	if pub.acked = append(pub.acked, from.Replica); len(pub.acked) < p.m.Offices[from.Office].Majority() {
		return
	}
	p.unacked = slices.Delete(p.unacked, i, i+1)
	if !a.counted {
		p.host.Log().Error("the parent had already filled this office's slot, so no total above counts its ballots",
			"referendum", p.m.Referenda[a.referendum].ID)
	}
}

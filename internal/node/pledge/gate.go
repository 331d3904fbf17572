package pledge

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/wire"
)

const (
	// grace is how long the first relay expects pledges unasked.
	grace = 20 * time.Millisecond
	// patience is how long a replica has to answer. One that does not is waited for
	// no more until it has, so its failure costs the runs under way this, once.
	patience = 500 * time.Millisecond
	// remember is how long pledges wait for a run's outcome.
	remember = 30 * time.Second
	// maxWords bounds the words of one office that have pledges or wait for them.
	// News beyond that is dropped, and the relay asks for it again.
	maxWords = 2048
)

// A Gate stands between a relay and the offices that it works for.
type Gate struct {
	host     host.Host
	manifest *federation.Manifest
	self     federation.ReplicaID
	pass     func(from federation.ReplicaID, body []byte)
	offices  map[int]*office
}

type replicaSet [federation.MaxReplicas]bool

type office struct {
	index, replicas int
	silent          replicaSet
	words           []*pending
}

// A pending word has some pledges, or news that waits for them.
type pending struct {
	word
	pledged replicaSet
	held    []heldNews // a status and an outcome at most
	asked   bool
	stop    func()
}

type heldNews struct {
	news
	from federation.ReplicaID
}

// NewGate returns the gate of the relay self, which takes its messages from pass.
func NewGate(h host.Host, m *federation.Manifest, self federation.ReplicaID, pass func(federation.ReplicaID, []byte)) *Gate {
	return &Gate{host: h, manifest: m, self: self, pass: pass, offices: map[int]*office{}}
}

// office returns nil unless this replica is one of the office's relays.
func (g *Gate) office(index int) *office {
	if entry := &g.manifest.Offices[index]; g.offices[index] == nil && slices.Contains(entry.Relays, g.self) {
		g.offices[index] = &office{index: index, replicas: len(entry.Replicas)}
	}
	return g.offices[index]
}

// ToRelay takes a message of host.KindToRelay. All but news passes at once.
func (g *Gate) ToRelay(from federation.ReplicaID, body []byte) {
	o := g.office(from.Office)
	if o == nil || !isNews(body) {
		g.pass(from, body)
		return
	}
	n, err := parseNews(body)
	if err != nil {
		g.host.Log().Warn("the relay dropped news of a run", "peer", g.manifest.ReplicaName(from), "cause", err)
		return
	}
	p := g.find(o, n.word, true)
	if p == nil {
		return
	}
	// An honest sender speaks from its log, but must be shown a blame's seating too.
	p.pledged[from.Replica] = p.pledged[from.Replica] || !n.blame
	first := len(p.held) == 0
	p.held = append(slices.DeleteFunc(p.held, func(h heldNews) bool { return h.topic == n.topic }), heldNews{n, from})
	switch {
	case g.release(o, p) || !first:
	case !n.void() && g.manifest.RelayOrder(o.index, n.run)[0] == g.self:
		g.after(p, grace, func() { g.await(o, p) })
	default:
		g.await(o, p)
	}
}

// Peer takes a message of host.KindToGate.
func (g *Gate) Peer(from federation.ReplicaID, body []byte) {
	o, r := g.office(from.Office), wire.NewReader(body)
	kind, w := r.U8(), readWord(r)
	if o == nil || r.Done() != nil {
		return
	}
	o.silent[from.Replica] = false
	// Only members are foretold. Any other pledge without news is a late one.
	switch p := g.find(o, w, kind == yes && !w.void()); {
	case p == nil:
	case kind == yes:
		p.pledged[from.Replica] = true
		g.release(o, p)
	default:
		g.host.Log().Info("the relay dropped news that a replica would not pledge: it is stale, or false",
			"peer", g.manifest.ReplicaName(from), "run", w.run)
		o.forget(p)
	}
}

// LinkDown stops waiting for a replica.
func (g *Gate) LinkDown(peer federation.ReplicaID) {
	if o := g.offices[peer.Office]; o != nil && !o.silent[peer.Replica] {
		o.silent[peer.Replica] = true
		g.releaseAll(o)
	}
}

func (g *Gate) find(o *office, w word, create bool) *pending {
	if i := slices.IndexFunc(o.words, func(p *pending) bool { return p.word == w }); i >= 0 {
		return o.words[i]
	}
	if !create || len(o.words) >= maxWords {
		return nil
	}
	p := &pending{word: w}
	p.stop = g.host.After(remember, func() { o.forget(p) })
	o.words = append(o.words, p)
	return p
}

func (o *office) forget(p *pending) {
	p.stop()
	o.words = slices.DeleteFunc(o.words, func(other *pending) bool { return other == p })
}

func (g *Gate) after(p *pending, d time.Duration, fn func()) {
	p.stop()
	p.stop = g.host.After(d, fn)
}

// await asks for the pledges that are lacking, and gives up on those who say nothing.
func (g *Gate) await(o *office, p *pending) {
	g.ask(o, p)
	g.after(p, patience, func() {
		for replica := range o.replicas {
			if !p.pledged[replica] && !o.silent[replica] {
				o.silent[replica] = true
				g.host.Log().Warn("the relay goes on without a replica's pledges",
					"peer", g.manifest.ReplicaName(federation.ReplicaID{Office: o.index, Replica: replica}))
			}
		}
		g.releaseAll(o)
	})
}

// ask includes the silent, so that they are bound and counted once they are back.
func (g *Gate) ask(o *office, p *pending) {
	for replica := range o.replicas {
		if n := &p.held[0]; !p.pledged[replica] && !p.asked {
			question := append([]byte{ask}, News(n.topic, n.run, n.signed, n.seating)...)
			g.host.Send(federation.ReplicaID{Office: o.index, Replica: replica}, host.KindPledge, question)
		}
	}
	p.asked = true
}

func (g *Gate) releaseAll(o *office) {
	for _, p := range slices.Clone(o.words) {
		g.release(o, p)
	}
}

// release passes on a word's news if nobody is left to wait for, and reports whether it did.
func (g *Gate) release(o *office, p *pending) bool {
	for replica := range o.replicas {
		if len(p.held) == 0 || !p.pledged[replica] && !o.silent[replica] {
			return false
		}
	}
	g.ask(o, p)
	held := p.held
	p.held, p.asked = nil, false
	if slices.ContainsFunc(held, func(h heldNews) bool { return h.topic == protocol.TopicOutcome }) {
		o.forget(p)
	} else {
		g.after(p, remember, func() { o.forget(p) })
	}
	for _, h := range held {
		g.pass(h.from, News(h.topic, h.run, h.signed, nil))
	}
	return true
}

// Package cosign gathers the signatures of a majority of one office's replicas.
//
// A replica signs a body only if it derived that body from its own applied
// state, never because a peer showed it. So a majority's statement means that
// a majority holds the log entries behind it, and that each computed the same
// bytes from them.
//
// All methods run in host turns. A done function may be called before the
// method that took it returns.
package cosign

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/record"
	"referendum/sig"
)

const (
	// maxPapers bounds the bodies remembered, beside those insisted on. The
	// busiest office signs a few hundred a second.
	maxPapers = 4096
	// maxWaiters bounds the callers that wait for one body.
	maxWaiters = 256

	// Signatures normally come unasked. These pace the asking when they do not.
	firstRetry = timing.Tick
	lastRetry  = timing.RetryAfter
	// maxAsks is how often peers are asked before a collection is given up.
	maxAsks = 30
)

// Config is what a Collector needs.
type Config struct {
	Host   host.Host
	Signer *federation.Signer
	// Vouch, which may be nil, is asked about a body that a peer wants signed and
	// that this replica has not offered lately: does my applied state say this?
	Vouch func(purpose sig.Purpose, body []byte) bool
	// Keep, which may be nil, calls done once a proof is on disk for [Collector.Recall].
	Keep func(proof []byte, done func())
}

// A Collector is one replica's end of the exchange.
type Collector struct {
	Config
	self   federation.ReplicaID
	office *federation.Office

	papers map[sig.Digest]*paper
	order  []sig.Digest // oldest first

	insisted []*paper
	demands  [federation.MaxReplicas][]demand // by peer
	proofs   []Proof                          // but for dockets
	furthest [federation.MaxLanes]*Proof      // the docket that promises each lane the most
	filed    map[sig.Digest]bool              // the proofs, and whether each is on disk
}

// A paper holds the signatures of one body.
type paper struct {
	digest     sig.Digest
	purpose    sig.Purpose // once this replica has signed
	body       []byte      // the same
	signatures [federation.MaxReplicas]sig.Signature
	has        replicaSet
	verified   replicaSet
	wanted     replicaSet // are owed this replica's signature
	kept       bool
	insisters  []func(federation.Statement)
	collection *collection
}

type collection struct {
	waiters []func(federation.Statement)
	stop    func()
}

type replicaSet [federation.MaxReplicas]bool

// New returns a Collector that remembers nothing yet.
func New(config Config) *Collector {
	self := config.Signer.ID()
	return &Collector{
		Config: config, self: self, office: &config.Signer.Manifest().Offices[self.Office],
		papers: make(map[sig.Digest]*paper), filed: make(map[sig.Digest]bool),
	}
}

// Offer signs a body and sends the signature to the replica that collects it.
func (c *Collector) Offer(purpose sig.Purpose, body []byte, to int) {
	if p := c.sign(purpose, body); slices.Contains(c.peers(), to) {
		p.wanted[to] = true
		c.finish(p)
	}
}

// Collect signs a body that the peers are expected to Offer, and calls done
// once with the signatures of the smallest majority. If they are slow it asks
// them, and after about 30 s it gives up without a call.
func (c *Collector) Collect(purpose sig.Purpose, body []byte, done func(federation.Statement)) {
	p := c.sign(purpose, body)
	if p.isReceipt() && p.collection == nil {
		for _, peer := range c.peers() {
			c.send(peer, p, false)
		}
	}
	c.collect(p, done)
}

// Ask is Collect for a body that the peers have no reason to offer, such as an
// old one. It asks them at once.
func (c *Collector) Ask(purpose sig.Purpose, body []byte, done func(federation.Statement)) {
	p := c.sign(purpose, body)
	asking := p.collection != nil
	c.collect(p, done)
	if p.collection != nil && !asking {
		c.ask(p)
	}
}

// Insist is Ask that never gives up, and that remembers this replica's
// signature for good. It is for the few bodies that end a referendum.
// It calls done again after [Collector.KeyReplaced].
func (c *Collector) Insist(purpose sig.Purpose, body []byte, done func(federation.Statement)) {
	p := c.sign(purpose, body)
	if !p.kept {
		p.kept, c.insisted = true, append(c.insisted, p)
		c.recallSignatures(p)
	}
	p.insisters = append(p.insisters, done)
	c.collect(p, done)
	c.ask(p) // even with a majority, so that a peer which signs something else finds out
}

// Peer takes a message of host.KindCosign.
func (c *Collector) Peer(from federation.ReplicaID, raw []byte) {
	msg, err := parseMessage(raw)
	if err != nil || from.Office != c.self.Office || from == c.self {
		c.Host.Log().Warn("dropped a stray signature", "from", c.Signer.Manifest().ReplicaName(from), "error", err)
		return
	}
	p := c.paper(msg.digest)
	if !p.verified[from.Replica] {
		p.signatures[from.Replica], p.has[from.Replica] = msg.signature, true
	}
	if msg.asks {
		// If this replica is only behind, it answers the moment it catches up.
		p.wanted[from.Replica] = true
		if !p.has[c.self.Replica] && c.Vouch != nil && c.Vouch(msg.purpose, msg.body) {
			c.sign(msg.purpose, msg.body)
		}
		if !p.has[c.self.Replica] {
			c.noteDemand(from.Replica, subjectOf(msg.purpose, msg.body), p)
		}
	}
	c.finish(p)
}

// sign returns the body's paper, with this replica's signature on it.
func (c *Collector) sign(purpose sig.Purpose, body []byte) *paper {
	p := c.paper(c.Signer.Manifest().StatementDigest(purpose, c.self.Office, body))
	self := c.self.Replica
	if p.has[self] {
		return p
	}
	if key := c.Signer.Key(); purpose == record.PurposeCheckpoint {
		p.signatures[self] = record.SignCheckpoint(&key, body)
	} else {
		p.signatures[self] = key.Sign(p.digest)
	}
	p.purpose, p.body, p.has[self], p.verified[self] = purpose, body, true, true
	c.release(p)
	return p
}

// believes reports whether a paper that this replica has signed has a peer's true signature.
func (c *Collector) believes(p *paper, peer int) bool {
	if p.has[peer] && !p.verified[peer] {
		if p.verified[peer] = c.verify(p, peer); !p.verified[peer] {
			c.Host.Log().Warn("a peer's signature is false, or of a key that this replica has yet to log", "replica", peer, "purpose", p.purpose)
			p.has[peer] = false
		}
	}
	return p.has[peer]
}

func (c *Collector) verify(p *paper, replica int) bool {
	key := c.Signer.Manifest().Replica(federation.ReplicaID{Office: c.self.Office, Replica: replica}).Key
	if p.purpose == record.PurposeCheckpoint {
		return record.VerifyCheckpoint(key, p.body, p.signatures[replica])
	}
	return key.Verify(p.digest, p.signatures[replica])
}

func (c *Collector) paper(digest sig.Digest) *paper {
	if p := c.papers[digest]; p != nil {
		return p
	}
	if len(c.order) == maxPapers {
		if oldest := c.papers[c.order[0]]; !oldest.kept {
			oldest.end()
			delete(c.papers, oldest.digest)
		}
		c.order = c.order[1:]
	}
	p := &paper{digest: digest}
	c.papers[digest], c.order = p, append(c.order, digest)
	return p
}

func (p *paper) end() {
	if p.collection != nil && p.collection.stop != nil {
		p.collection.stop()
	}
	p.collection = nil
}

func (c *Collector) collect(p *paper, done func(federation.Statement)) {
	if p.collection == nil {
		p.collection = new(collection)
	}
	if len(p.collection.waiters) == maxWaiters {
		p.collection.waiters = p.collection.waiters[1:]
	}
	p.collection.waiters = append(p.collection.waiters, done)
	c.finish(p)
	if p.collection != nil && p.collection.stop == nil {
		c.retry(p, firstRetry, maxAsks)
	}
}

func (c *Collector) retry(p *paper, wait time.Duration, asksLeft int) {
	p.collection.stop = c.Host.After(wait, func() {
		if asksLeft <= 0 && !p.kept {
			p.end()
			return
		}
		c.ask(p)
		c.retry(p, min(2*wait, lastRetry), asksLeft-1)
	})
}

func (c *Collector) ask(p *paper) {
	for _, peer := range c.peers() {
		if !p.has[peer] {
			c.send(peer, p, true)
		}
	}
}

// finish does what the paper's signatures allow, and ends its collection if they are a majority.
func (c *Collector) finish(p *paper) {
	c.release(p)
	if p.collection == nil {
		return
	}
	signatures := c.majority(p)
	if signatures == nil {
		return
	}
	ended := p.collection
	p.end()
	for _, done := range ended.waiters {
		done(federation.Statement{Office: c.self.Office, Body: p.body, Signatures: signatures})
	}
}

// majority verifies no more signatures than a majority needs. It returns them
// by ascending replica, or nil if there are too few.
func (c *Collector) majority(p *paper) []federation.ReplicaSignature {
	signers := []int{c.self.Replica}
	for _, peer := range c.peers() {
		if len(signers) < c.office.Majority() && c.believes(p, peer) {
			signers = append(signers, peer)
		}
	}
	if len(signers) < c.office.Majority() {
		return nil
	}
	slices.Sort(signers)
	signatures := make([]federation.ReplicaSignature, len(signers))
	for i, replica := range signers {
		signatures[i] = federation.ReplicaSignature{Replica: replica, Signature: p.signatures[replica]}
	}
	return signatures
}

func (c *Collector) peers() []int {
	peers := make([]int, 0, federation.MaxReplicas)
	for replica := range c.office.Replicas {
		if replica != c.self.Replica {
			peers = append(peers, replica)
		}
	}
	return peers
}

// send sends this replica's signature, and may ask for the peer's.
func (c *Collector) send(peer int, p *paper, asks bool) {
	msg := message{digest: p.digest, signature: p.signatures[c.self.Replica]}
	if asks {
		msg.asks, msg.purpose, msg.body = true, p.purpose, p.body
	}
	c.Host.Send(federation.ReplicaID{Office: c.self.Office, Replica: peer}, host.KindCosign, msg.encode())
}

package cosign

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// A leader that shows its followers different logs can have one of them sign a receipt,
// and another a seal that lacks it. Three replicas cannot prevent that. This file
// makes sure that it is noticed, and that it can be proved.

const (
	// dissentAfter is how long replicas may differ because one of them is behind.
	dissentAfter = 10 * time.Second
	// maxDemands bounds the subjects on which a peer's demand is remembered.
	maxDemands = 4 * federation.MaxLanes
)

// A receipt is signed first by the replica that collects it. The others give their
// signatures only for that one, so each who helps to make a receipt also holds it.
func (p *paper) isReceipt() bool {
	return p.purpose == record.PurposeReceipt || p.purpose == record.PurposeDocket
}

// release sends this replica's signature to the peers that wait for it, and may have it. One
// that completes a receipt waits until the receipt is on disk.
func (c *Collector) release(p *paper) {
	if !p.has[c.self.Replica] {
		return
	}
	c.file(p)
	if onDisk, filed := c.filed[p.digest]; p.isReceipt() && filed && !onDisk {
		return
	}
	for _, peer := range c.peers() {
		if !p.wanted[peer] || p.isReceipt() && !c.believes(p, peer) {
			continue
		}
		p.wanted[peer] = false
		c.send(peer, p, false)
		if p.isReceipt() && c.office.Majority() > 2 { // two signatures are no receipt there
			for _, other := range slices.DeleteFunc(c.peers(), func(other int) bool { return other == peer }) {
				c.send(other, p, false)
			}
		}
	}
}

// A Proof is a receipt, docket, closing, seal or checkpoint that this replica has signed with a majority.
type Proof struct {
	Purpose   sig.Purpose
	Statement federation.Statement
	Filed     time.Duration // when this process got it
}

// endings are the purposes of the bodies that end a referendum.
var endings = []sig.Purpose{record.PurposeClosing, record.PurposeSeal, record.PurposeCheckpoint}

// file keeps a proof once it has a majority.
func (c *Collector) file(p *paper) {
	if _, filed := c.filed[p.digest]; filed || !p.isReceipt() && !slices.Contains(endings, p.purpose) {
		return
	}
	signatures := c.majority(p)
	if signatures == nil {
		return
	}
	s := federation.Statement{Office: c.self.Office, Body: p.body, Signatures: signatures}
	c.remember(Proof{p.purpose, s, c.Host.Now()})
	c.filed[p.digest] = c.Keep == nil
	if c.Keep != nil {
		c.Keep(s.Append(wire.AppendBytes(nil, []byte(p.purpose))), func() {
			c.filed[p.digest] = true
			c.release(p)
		})
	}
}

// remember keeps a proof in memory. A quiet city has a docket for each voter, and only those that promise the most are ever shown.
func (c *Collector) remember(p Proof) {
	if p.Purpose != record.PurposeDocket {
		c.proofs = append(c.proofs, p)
		return
	}
	for lane, referendum := range c.office.Referenda {
		if best := c.furthest[lane]; best == nil || record.PromisedBy(p.Statement.Body, referendum) > record.PromisedBy(best.Statement.Body, referendum) {
			c.furthest[lane] = &p
		}
	}
}

// FurthestDocket returns the first docket that promises a referendum's pool the most lodgements, if any promises one.
func (c *Collector) FurthestDocket(referendum int) []federation.Statement {
	lane := slices.Index(c.office.Referenda, referendum)
	if lane < 0 || c.furthest[lane] == nil || record.PromisedBy(c.furthest[lane].Statement.Body, referendum) == 0 {
		return nil
	}
	return []federation.Statement{c.furthest[lane].Statement}
}

// Recall takes what earlier processes gave to [Config.Keep].
func (c *Collector) Recall(proofs [][]byte) {
	for _, proof := range proofs {
		r := wire.NewReader(proof)
		if purpose, s := sig.Purpose(r.Bytes(maxPurposeBytes)), federation.ReadStatement(r); r.Done() == nil {
			c.remember(Proof{purpose, s, c.Host.Now()})
			c.filed[c.Signer.Manifest().StatementDigest(purpose, s.Office, s.Body)] = true
		}
	}
}

// recallSignatures lets a replica that has outlived its peers' disks serve what they once signed.
func (c *Collector) recallSignatures(p *paper) {
	i := slices.IndexFunc(c.proofs, func(kept Proof) bool { return kept.Purpose == p.purpose && bytes.Equal(kept.Statement.Body, p.body) })
	if i < 0 {
		return
	}
	for _, s := range c.proofs[i].Statement.Signatures {
		if s.Replica < len(c.office.Replicas) && !p.has[s.Replica] {
			p.signatures[s.Replica], p.has[s.Replica] = s.Signature, true
		}
	}
}

// Proofs returns all but the dockets, in the order in which they came, which must not be published. Nobody may change them.
func (c *Collector) Proofs() []Proof { return slices.Clip(c.proofs) }

// A demand is a body that a peer asked for, and that this replica had not signed.
type demand struct {
	subject
	paper *paper
	since time.Duration
}

// A subject is what a body speaks of. Sound replicas sign the same body on each.
type subject struct {
	purpose sig.Purpose
	hash    [sha256.Size]byte
}

func subjectOf(purpose sig.Purpose, body []byte) subject {
	return subject{purpose, sha256.Sum256(record.Subject(purpose, body))}
}

// noteDemand remembers the oldest open demand on each subject.
func (c *Collector) noteDemand(peer int, s subject, p *paper) {
	demands := slices.DeleteFunc(c.demands[peer], func(d demand) bool { return d.paper.has[c.self.Replica] })
	if len(demands) < maxDemands && !slices.ContainsFunc(demands, func(d demand) bool { return d.subject == s }) {
		demands = append(demands, demand{s, p, c.Host.Now()})
	}
	c.demands[peer] = demands
}

// Alarm says so if this replica and a peer insist on different bodies on one subject. To lack a
// signature shows nothing, since a replica may be behind, and a message may be lost.
func (c *Collector) Alarm() string {
	for peer, demands := range c.demands {
		for _, d := range demands {
			refused := func(p *paper) bool { return !p.has[peer] && subjectOf(p.purpose, p.body) == d.subject }
			if !d.paper.has[c.self.Replica] && c.Host.Now()-d.since >= dissentAfter && slices.ContainsFunc(c.insisted, refused) {
				return fmt.Sprintf("this replica and replica %d have each signed a different %s, so one of the office's replicas has lied, "+
					"and ballots with receipts may be missing. Keep every disk, and run \"referendum audit\"", peer, d.purpose)
			}
		}
	}
	return ""
}

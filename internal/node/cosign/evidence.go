package cosign

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// A leader that shows its followers different logs can have one of them sign a receipt,
// and another a seal that lacks it. Three replicas cannot prevent that. This file
// makes sure that it is noticed, and that it can be proved.

const (
	// dissentAfter is how long replicas may differ because one of them is behind.
	dissentAfter = 10 * time.Second
	// maxDemands bounds the purposes for which a peer's demand is remembered.
	maxDemands = 16
)

// A receipt is signed first by the replica that collects it. The others give their
// signatures only for that one, so each who helps to make a receipt also holds it.
func (p *paper) isReceipt() bool { return p.purpose == record.PurposeReceipt }

// release sends this replica's signature to the peers that wait for it, and may have it.
func (c *Collector) release(p *paper) {
	if !p.has[c.self.Replica] {
		return
	}
	for _, peer := range c.peers() {
		if !p.wanted[peer] || p.isReceipt() && !c.believes(p, peer) {
			continue
		}
		p.wanted[peer] = false
		c.send(peer, p, false)
		if p.isReceipt() && !p.filed && c.office.Majority() > 2 { // two signatures are no receipt there
			for _, other := range slices.DeleteFunc(c.peers(), func(other int) bool { return other == peer }) {
				c.send(other, p, false)
			}
		}
	}
}

// file keeps a receipt's statement once it has a majority.
func (c *Collector) file(p *paper) {
	if !p.isReceipt() || p.filed {
		return
	}
	if signatures := c.majority(p); signatures != nil {
		p.filed = true
		c.receipts = append(c.receipts, federation.Statement{Office: c.self.Office, Body: p.body, Signatures: signatures})
	}
}

// Receipts returns the statements behind the receipts that this process has helped to
// make. Nobody may change them.
func (c *Collector) Receipts() []federation.Statement { return slices.Clip(c.receipts) }

// A demand is a body that a peer asked for, and that this replica had not signed.
type demand struct {
	purpose sig.Purpose
	paper   *paper
	since   time.Duration
}

// noteDemand remembers the oldest open demand of each purpose.
func (c *Collector) noteDemand(peer int, purpose sig.Purpose, p *paper) {
	demands := slices.DeleteFunc(c.demands[peer], func(d demand) bool { return d.paper.has[c.self.Replica] })
	if len(demands) < maxDemands && !slices.ContainsFunc(demands, func(d demand) bool { return d.purpose == purpose }) {
		demands = append(demands, demand{purpose, p, c.Host.Now()})
	}
	c.demands[peer] = demands
}

// Alarm says so if this replica and a peer each insist on a body that the other does not sign.
// One that is merely behind has signed nothing that the other has not.
func (c *Collector) Alarm() string {
	for peer, demands := range c.demands {
		for _, d := range demands {
			refused := func(p *paper) bool { return p.purpose == d.purpose && !p.has[peer] }
			if !d.paper.has[c.self.Replica] && c.Host.Now()-d.since >= dissentAfter && slices.ContainsFunc(c.insisted, refused) {
				return fmt.Sprintf("this replica and replica %d have each signed a different %s, so one of the office's replicas has lied, "+
					"and ballots with receipts may be missing. Leave all running, keep every disk, and run \"referendum audit\"", peer, d.purpose)
			}
		}
	}
	return ""
}

package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/sig"
)

// A pool has the lodgements of one lane, from their entry until their batch is mixed.
//
// Until a floor of them stand together they are all held: they spend nothing, and can be
// withdrawn. From then on each is saved as it comes, and has a position for good. The pool keeps
// a floor back until the close, so every saved lodgement ends in a batch of at least that many.
// Only a loss of entries can take it below the floor again; see loss.go.
type pool struct {
	uncut []lodger // in the order of their arrival
	cuts  []*Cut   // that are not mixed yet, the oldest first
	saved int
	mixed int
	// standings has, by place on the roll, the number of the log's latest word on a lodgement, from 1.
	standings []uint32

	isShort  bool         // a lost batch has left it fewer than a floor behind its cuts
	givenUp  []sig.Digest // batches that a majority has signed, and that will never be mixed
	doubtful *Cut         // the last, if the close has cut it just after a loss of entries
}

// A lodger is what the box has in memory of a lodgement that is not mixed yet.
type lodger struct {
	voter    int // the place on the roll
	lane     uint8
	nth      uint16  // among the lodgements of its entry
	signed   *signed // in the entry's effect
	lodgedBy *Docket // that entry's
}

// signed is the stub of a deposit, and then its voter's signature.
type signed [len(lodging.Stub{}) + len(sig.Signature{})]byte

func (g lodger) member(roll *federation.Roll) lodging.Member {
	return lodging.Member{Credential: roll.Key(g.voter), Stub: lodging.Stub(g.signed[:]), Signature: sig.Signature(g.signed[len(lodging.Stub{}):])}
}

// A Pool counts the lodgements of a lane. Those that are mixed are among the saved.
type Pool struct{ Held, Saved, Mixed int }

func (p *pool) isBelowFloor() bool { return p.saved == 0 || p.isShort }

// held returns the lodgements that have no position yet.
func (p *pool) held() []lodger {
	if !p.isBelowFloor() {
		return nil
	}
	return p.uncut
}

// Pool returns how a lane's pool stands.
func (b *Box) Pool(lane int) Pool {
	p := &b.pools[lane]
	return Pool{Held: len(p.held()), Saved: p.saved, Mixed: p.mixed}
}

// Held returns the lanes in which a voter's lodgement waits for the floor, or was waiting at the close.
// None does once the vote is withdrawn, although the seal still lists its voter.
func (b *Box) Held(voter int) federation.Lanes { return b.held[voter] &^ b.WithdrawnIn() }

// BelowFloor returns the lanes in which no run may be issued, since their pools have yet to reach
// the floor. A run would take the voters whom the held ones need.
func (b *Box) BelowFloor() (lanes federation.Lanes) {
	for lane := range b.pools {
		if b.manifest.HasPools() && b.pools[lane].isBelowFloor() {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// cut makes the batches that are due in a lane, and returns that lane if there were any.
func (b *Box) cut(lane int) (lanes federation.Lanes) {
	p := &b.pools[lane]
	for {
		size := lodging.NextCut(b.manifest.Mixing, len(p.uncut), b.closed.Has(lane))
		if size == 0 {
			return lanes
		}
		b.cutOff(lane, size)
		lanes = federation.Lane(lane)
	}
}

// nextCut returns the batch of the oldest lodgements that are in none.
func (b *Box) nextCut(lane, size int) *Cut {
	p := &b.pools[lane]
	return &Cut{Lane: lane, First: p.saved - len(p.uncut), box: b, lodgers: slices.Clone(p.uncut[:size])}
}

func (b *Box) cutOff(lane, size int) {
	p := &b.pools[lane]
	p.cuts = append(p.cuts, b.nextCut(lane, size))
	p.uncut = slices.Delete(p.uncut, 0, size)
}

// closePool lists the held voters of a closed lane as not served, or else cuts the last batch and returns the lane.
// Their ballots count as dropped only in a lane that has saved none.
func (b *Box) closePool(lane int) (cut federation.Lanes) {
	p, list := &b.pools[lane], b.lanes[lane].Held
	if b.Tokens(lane) > 0 {
		list = b.lanes[lane].NotServed
	}
	for _, g := range slices.Clone(p.held()) {
		if b.hasVoted(g.voter).Has(lane) { // a desk refused her card before a loss
			b.forfeit(g.voter, lane)
		}
	}
	for _, g := range p.held() {
		list(b.lodgingLane(lane).Request(g.member(b.roll)))
		b.listed[g.voter] |= federation.Lane(lane)
	}
	if cut = b.cut(lane); cut != 0 && b.freshFromLoss && b.LogsLostBatches() {
		p.doubtful = p.cuts[len(p.cuts)-1]
	}
	return cut
}

// IsCut reports whether a batch is still to be mixed.
func (b *Box) IsCut(c *Cut) bool { return slices.Contains(b.pools[c.Lane].cuts, c) }

// Cuts returns the first few of a lane's batches that are still to be mixed, in order.
func (b *Box) Cuts(lane, most int) []*Cut {
	cuts := b.pools[lane].cuts
	return slices.Clone(cuts[:min(most, len(cuts))])
}

// markMixed lets go of a lane's first cut, once its ballots are in the lane's box.
func (b *Box) markMixed(lane int) Event {
	p := &b.pools[lane]
	p.mixed += len(p.cuts[0].lodgers)
	p.cuts[0], p.cuts = nil, p.cuts[1:]
	return Event{Complete: b.complete(lane)}
}

// complete returns a lane's box if it is closed and has every saved ballot, or else nil.
// No later entry changes such a box.
func (b *Box) complete(lane int) *record.Box {
	if !b.closed.Has(lane) || len(b.pools[lane].cuts) > 0 || b.waitingForPaper().Has(lane) {
		return nil
	}
	if end := b.ends[lane]; record.Encrypted(b.manifest) {
		b.lanes[lane].Close(end.At, !end.Uncounted)
	}
	if b.ends[lane].CutShort {
		b.lanes[lane].CutShort()
	}
	if b.ends[lane].Weighed {
		b.lanes[lane].Weigh(b.orders.lanes[lane].ElectorateOnline())
	}
	return b.lanes[lane]
}

// withdraw takes a voter's lodgement out of a lane's pool, if it is held there.
func (b *Box) withdraw(voter, lane int) {
	if !b.held[voter].Has(lane) {
		return
	}
	p := &b.pools[lane]
	p.uncut = slices.DeleteFunc(p.uncut, func(g lodger) bool { return g.voter == voter })
	p.standings[voter] = 0
	b.release(voter, lane)
}

func (b *Box) release(voter, lane int) {
	b.held[voter] &^= federation.Lane(lane)
	if b.held[voter] == 0 {
		delete(b.held, voter)
	}
}

// lodgingLane returns what a lane's lodgements are checked by. The office must have its keys.
func (b *Box) lodgingLane(lane int) *lodging.Lane { return b.keys.Lane(b.own().Referenda[lane]) }

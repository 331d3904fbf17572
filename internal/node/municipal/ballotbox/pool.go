package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
)

// A pool has the lodgements of one lane, from their entry until their batch is mixed.
//
// Until a floor of them stand together they are all held: they spend nothing, and can be
// withdrawn. From then on each is saved as it comes, and has a position for good. The pool keeps
// a floor back until the close, so every saved lodgement ends in a batch of at least that many.
type pool struct {
	uncut  []lodger // in the order of their arrival
	cuts   []*Cut   // that are not mixed yet, the oldest first
	saved  int
	mixed  int
	places map[int]place // by place on the roll
}

// A lodger is a lodgement with its voter's place on the roll.
type lodger struct {
	voter int
	lodging.Lodgement
}

// A Cut is a batch of the pool, at the positions from First on. The log alone decides the cuts,
// so every leader asks the holders for the same ones. Nobody may change it.
type Cut struct {
	Lane, First int
	Lodgements  []lodging.Lodgement
}

// A Pool counts the lodgements of a lane. Those that are mixed are among the saved.
type Pool struct{ Held, Saved, Mixed int }

// held returns the lodgements that have no position yet.
func (p *pool) held() []lodger {
	if p.saved > 0 {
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
func (b *Box) Held(voter int) federation.Lanes { return b.held[voter] }

// BelowFloor returns the lanes in which no run may be issued, since their pools have yet to reach
// the floor. A run would take the voters whom the held ones need.
func (b *Box) BelowFloor() (lanes federation.Lanes) {
	for lane := range b.pools {
		if b.manifest.HasPools() && b.pools[lane].saved == 0 {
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
		c := &Cut{Lane: lane, First: p.saved - len(p.uncut)}
		for _, g := range p.uncut[:size] {
			c.Lodgements = append(c.Lodgements, g.Lodgement)
		}
		p.cuts, p.uncut, lanes = append(p.cuts, c), slices.Delete(p.uncut, 0, size), federation.Lane(lane)
	}
}

// Cuts returns the first few of a lane's batches that are still to be mixed, in order.
func (b *Box) Cuts(lane, most int) []*Cut {
	cuts := b.pools[lane].cuts
	return slices.Clone(cuts[:min(most, len(cuts))])
}

// markMixed lets go of a lane's first cut, once its ballots are in the lane's box.
func (b *Box) markMixed(lane int) Event {
	p := &b.pools[lane]
	p.mixed += len(p.cuts[0].Lodgements)
	p.cuts = slices.Delete(p.cuts, 0, 1)
	return Event{Complete: b.complete(lane)}
}

// complete returns a lane's box if it is closed and has every saved ballot, or else nil.
// No later entry changes such a box.
func (b *Box) complete(lane int) *record.Box {
	if !b.closed.Has(lane) || len(b.pools[lane].cuts) > 0 {
		return nil
	}
	if end := b.ends[lane]; record.Encrypted(b.manifest) {
		b.lanes[lane].Close(end.At, !end.Uncounted)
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
	delete(p.places, voter)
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

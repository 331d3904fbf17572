package ballotbox

import (
	"slices"

	"referendum/sig"
)

// applyLoss marks the seal of each lane that is still open. The log has every ballot of one that it has closed.
func (b *Box) applyLoss() Event {
	for lane := range (b.own().Lanes() &^ b.closed).All() {
		b.lanes[lane].AcceptLoss()
	}
	b.freshFromLoss = true
	return Event{}
}

// IsFreshFromLoss reports whether the office has accepted a loss of entries, and has taken no ballot since.
func (b *Box) IsFreshFromLoss() bool { return b.freshFromLoss }

// SettledBatches returns the ids of the batches of an open lane whose members are all known: those that are mixed or cut, and
// the next if it lacks only the floor that must stay behind it.
func (b *Box) SettledBatches(lane int) []sig.Digest {
	p, ids := &b.pools[lane], b.MixedBatches(lane)
	cuts := slices.Clip(p.cuts)
	if size := b.manifest.Mixing.Batch; len(p.uncut) >= size {
		cuts = append(cuts, &Cut{Lane: lane, First: p.saved - len(p.uncut), box: b, lodgers: p.uncut[:size]})
	}
	for _, cut := range cuts {
		ids = append(ids, b.lodgingLane(lane).BatchID(cut.Batch()))
	}
	return ids
}

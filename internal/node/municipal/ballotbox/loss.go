package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// The entries that an office has lost may have cut a batch, which its recorders then have. They record no other batch with any
// of those members, since two mixes would link them. So before it takes another ballot, the office logs each such batch:
//
//   - If the pool still has all its members, it is cut again at once.
//   - Otherwise it is given up. Its members leave the pool, and cannot vote online in that lane again.
//
// Whoever is left behind it is held until a floor stands together again, just as at the opening. For example, a batch has 100
// members and the floor is 24. A pool of 110 cuts those 100, and holds 10. A pool of 99 gives all of them up.
//
// A majority of the office has signed each batch, so no leader can make one up.

// applyLoss marks the seal of each lane that is still open. The log has every ballot of one that it has closed.
func (b *Box) applyLoss() Event {
	for lane := range (b.own().Lanes() &^ b.closed).All() {
		b.lanes[lane].AcceptLoss()
	}
	b.freshFromLoss = true
	return Event{}
}

// MayLackBatches reports whether a lane has yet to cut or to mix a batch that could overlap one of the lost entries.
// That ends with the office's next ballot.
func (b *Box) MayLackBatches(lane int) bool {
	p := &b.pools[lane]
	return b.freshFromLoss && b.manifest.HasPools() && (!b.closed.Has(lane) || slices.Contains(p.cuts, p.doubtful))
}

// LogsLostBatches is false under a manifest whose seals cannot show a loss, since its audit demands every recorded batch.
func (b *Box) LogsLostBatches() bool { return record.NamesTowns(b.manifest) }

// SettledBatches returns the ids of a lane's batches that are mixed, cut or given up.
// Where lost batches are not logged, it adds the next one if that lacks only the floor behind it.
func (b *Box) SettledBatches(lane int) []sig.Digest {
	p, ids := &b.pools[lane], b.MixedBatches(lane)
	cuts := slices.Clip(p.cuts)
	if size := b.manifest.Mixing.Batch; len(p.uncut) >= size && !b.LogsLostBatches() {
		cuts = append(cuts, b.nextCut(lane, size))
	}
	for _, cut := range cuts {
		ids = append(ids, b.lodgingLane(lane).BatchID(cut.Batch()))
	}
	return append(ids, p.givenUp...)
}

// LostBatchEntry returns the entry that logs a batch of the lost entries, as [record.ShowCut] encodes it.
func LostBatchEntry(shown []byte) []byte {
	return append(head(kindLostBatch, shuffle.RunID{}, len(shown)), shown...)
}

// A lostBatch is an entry of LostBatchEntry whose signatures hold. It may be under keys that the office has lost too.
type lostBatch struct {
	lane int
	id   sig.Digest
	*record.Cut
}

// checkLostBatch is costly, and may run outside any turn. It returns nil for a false entry.
func (b *Box) checkLostBatch(r *wire.Reader) *lostBatch {
	keys, cut, err := record.OpenShownCut(b.manifest, r.Rest(), nil)
	if err != nil || cut.Office != b.office {
		return nil
	}
	lane, _ := b.lane(cut.Referendum)
	return &lostBatch{lane, keys.BatchID(cut.Batch), cut}
}

// judgeLostBatch gives an effect with the credentials that are given up, which are none if the batch is cut again.
func (b *Box) judgeLostBatch(x *lostBatch) []byte {
	if x == nil || !b.LogsLostBatches() || !b.MayLackBatches(x.lane) || slices.Contains(b.SettledBatches(x.lane), x.id) {
		return nil
	}
	var givenUp []sig.PublicKey
	switch {
	case !b.wouldCut(x.lane, x.Batch):
		givenUp = x.Spends()
	case len(x.Batch.Members) != b.manifest.Mixing.Batch:
		return nil // only a close makes such a batch, and will do so again
	}
	effect := wire.AppendU8(head(kindLostBatch, shuffle.RunID{}, 0), x.lane)
	return wire.AppendList(append(effect, x.id[:]...), givenUp, func(b []byte, k sig.PublicKey) []byte { return append(b, k[:]...) })
}

// wouldCut reports whether a batch consists of the oldest lodgements that are in no sure cut.
func (b *Box) wouldCut(lane int, batch lodging.Batch) bool {
	p, size := &b.pools[lane], len(batch.Members)
	next := Cut{Lane: lane, First: p.saved - len(p.uncut), box: b, lodgers: p.uncut}
	if b.closed.Has(lane) {
		next = *p.doubtful
	}
	if len(next.lodgers) < size {
		return false
	}
	next.lodgers = next.lodgers[:size]
	return next.Batch().Equal(batch)
}

func (b *Box) applyLostBatch(r *wire.Reader) Event {
	var id sig.Digest
	lane := r.U8()
	r.Fill(id[:])
	givenUp := wire.ReadList(r, 2*lodging.MaxBatch, func(r *wire.Reader) (k sig.PublicKey) {
		r.Fill(k[:])
		return k
	})
	if b.closed.Has(lane) {
		b.takeBackLastCut(lane)
	}
	if len(givenUp) == 0 {
		b.cutOff(lane, b.manifest.Mixing.Batch)
	} else {
		b.giveUp(lane, id, givenUp)
	}
	b.holdTheRest(lane)
	if b.closed.Has(lane) {
		b.closePool(lane)
	}
	return Event{Cut: federation.Lane(lane), Complete: b.complete(lane)}
}

// takeBackLastCut undoes what the close has cut. A majority may have signed that batch, so it must never pass for a lost one.
func (b *Box) takeBackLastCut(lane int) {
	p := &b.pools[lane]
	p.givenUp = append(p.givenUp, b.lodgingLane(lane).BatchID(p.doubtful.Batch()))
	p.cuts, p.uncut, p.doubtful = p.cuts[:len(p.cuts)-1], slices.Clone(p.doubtful.lodgers), nil
}

// giveUp keeps out of a lane every letter that the recorders would take for a member of a batch.
// They go by the credentials that it spends, which can be of another town's roll.
func (b *Box) giveUp(lane int, id sig.Digest, spends []sig.PublicKey) {
	b.pools[lane].givenUp = append(b.pools[lane].givenUp, id)
	for _, credential := range spends {
		b.lostCredentials[credential] |= federation.Lane(lane)
		if place, onRoll := b.roll.Index(credential); onRoll {
			b.forfeit(place, lane)
		}
	}
	for place := range b.orders.issued {
		b.forfeitSpare(place)
	}
}

// forfeitSpare is for a letter of the reserve that takes the place of a credential which was given up.
// Officials can issue one while the office waits for its recorders, or later for a move whose first admission was lost.
func (b *Box) forfeitSpare(place int) {
	for lane := range b.lostCredentials[b.orders.issued[place].Replacement().Lost].All() {
		b.forfeit(place, lane)
	}
}

// forfeit takes the lodgement of a place on the roll out of the pool, and lets that place have no other.
func (b *Box) forfeit(place, lane int) {
	p := &b.pools[lane]
	if i := slices.IndexFunc(p.uncut, func(g lodger) bool { return g.voter == place }); i >= 0 {
		if !b.held[place].Has(lane) {
			p.saved--
		}
		p.uncut, p.standings[place] = slices.Delete(p.uncut, i, i+1), 0
		b.release(place, lane)
	} else if b.spent[place].Has(lane) { // it has voted again since an earlier loss
		return
	}
	b.spent[place] |= federation.Lane(lane)
	b.lost[place] |= federation.Lane(lane)
	b.takeRefusedCard(place, lane)
}

// holdTheRest takes back the positions of fewer than a floor of lodgements, by a docket of its own.
func (b *Box) holdTheRest(lane int) {
	p := &b.pools[lane]
	p.isShort = len(p.uncut) < b.manifest.Mixing.Floor
	rest := p.held()
	if len(rest) == 0 || b.held[rest[0].voter].Has(lane) {
		return
	}
	var standings []record.Standing
	for _, g := range rest {
		standings = append(standings, record.NewStanding(b.lodgingLane(lane), g.member(b.roll), record.Held))
		b.spent[g.voter] &^= federation.Lane(lane)
	}
	b.addPinnedDocket(record.NewDocket(standings))
	p.saved, p.uncut = p.saved-len(rest), nil
	b.addToPool(lane, rest)
}

// hasToken is false for a voter whose ballot was given up. No log shows that ballot, so a desk may register its voter for paper.
func (b *Box) hasToken(voter, lane int) bool { return (b.hasVoted(voter) &^ b.lost[voter]).Has(lane) }

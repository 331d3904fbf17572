package ballotbox

import (
	"bytes"
	"slices"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A mixedBatch is what the box keeps of a batch whose transcript is in the log.
type mixedBatch struct {
	first int
	id    sig.Digest
	index uint64 // of the entry
}

// MixedEntry returns the entry that saves the ballots of a pool's batch.
func MixedEntry(referendum int, t *lodging.Transcript) []byte {
	return t.Append(head(kindMixed, record.PoolRun(referendum, t.Batch.First), 0))
}

// A mix is an entry of MixedEntry whose proofs hold.
type mix struct {
	lane       int
	transcript *lodging.Transcript
	ballots    record.Checked
}

// laneOfPool returns the lane and the first position of a mixed batch, given its id in the sealed log.
func (b *Box) laneOfPool(run shuffle.RunID) (lane, first int, found bool) {
	referendum, first, ofPool := record.PoolOf(run)
	lane, holds := b.lane(referendum)
	return lane, first, ofPool && holds && b.manifest.HasPools()
}

// checkMixed is costly, and may run outside any turn. It returns nil for a false entry.
func (b *Box) checkMixed(run shuffle.RunID, encoded []byte) *mix {
	lane, first, found := b.laneOfPool(run)
	t, err := lodging.ParseTranscript(encoded)
	if !found || err != nil || t.Batch.First != first {
		return nil
	}
	ballots, err := record.CheckMixed(b.lodgingLane(lane), t)
	if err != nil {
		return nil
	}
	return &mix{lane, t, ballots}
}

// judgeMixed takes a transcript of the lane's next batch, and no other, so the first true one wins.
// It tests no member again: one may have been cancelled for another lane since it lodged.
func (b *Box) judgeMixed(run shuffle.RunID, x *mix) []byte {
	if x == nil {
		return nil
	}
	next := b.Cuts(x.lane, 1)
	if len(next) == 0 || !next[0].Batch().Equal(x.transcript.Batch) {
		return nil
	}
	intake, err := b.lanes[x.lane].AdmitMixed(x.transcript, x.ballots)
	if err != nil {
		return nil
	}
	id, inventory := b.lodgingLane(x.lane).BatchID(x.transcript.Batch), b.lanes[x.lane].MixedInventory(x.transcript, intake)
	return inventory.Append(append(head(kindMixed, run, 0), id[:]...))
}

func (b *Box) applyMixed(e replica.Entry, run shuffle.RunID, r *wire.Reader) Event {
	lane, first, _ := b.laneOfPool(run)
	batch := mixedBatch{first: first, index: e.Index}
	r.Fill(batch.id[:])
	b.mixed[lane] = append(b.mixed[lane], batch)
	b.lanes[lane].SaveInventory(record.ReadInventory(r), fetchMixed(storedOf(e)))
	event := b.markMixed(lane)
	event.Mixed = federation.Lane(lane)
	return event
}

// saysCut reports whether a body is the [record.CutBody] of a batch that is still to be mixed.
func (b *Box) saysCut(body []byte) bool {
	lane, first, found := b.laneOfPool(record.RunOfCut(body))
	if !found {
		return false
	}
	cuts := b.pools[lane].cuts
	i, found := slices.BinarySearchFunc(cuts, first, func(c *Cut, first int) int { return c.First - first })
	return found && bytes.Equal(body, record.CutBody(b.lodgingLane(lane), cuts[i].Batch()))
}

// Repeated returns the envelopes of a holder's mix that a lane's mixed batches have opened.
func (b *Box) Repeated(lane int, deposits *lodging.Mix) []lodging.Repeat {
	return b.lanes[lane].Repeated(deposits)
}

// MixedBatches returns the ids of a lane's mixed batches, in order.
func (b *Box) MixedBatches(lane int) (ids []sig.Digest) {
	for _, batch := range b.mixed[lane] {
		ids = append(ids, batch.id)
	}
	return ids
}

// mixedEntry returns the index of the entry with a batch's transcript, once its lane is closed. An office
// that had lost its log would open a copied envelope again, and two transcripts would show whose it is.
func (b *Box) mixedEntry(lane, first int) (uint64, bool) {
	i, found := slices.BinarySearchFunc(b.mixed[lane], first, func(m mixedBatch, first int) int { return m.first - first })
	if !found || !b.closed.Has(lane) {
		return 0, false
	}
	return b.mixed[lane][i].index, true
}

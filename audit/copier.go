package audit

import (
	"context"
	"errors"
	"slices"
	"sync"

	"referendum/api"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A copier is the visitor of a download. It reads all that an auditor would, and the
// mirror keeps that. It recounts nothing.
type copier struct{ *walker }

func anySeal(*record.SignedSeal) error { return nil }

// visitTop asks for the parent's seal itself, since an archive keeps no slots that may still change.
func (c copier) visitTop(_ context.Context, at place) { c.checkAbove(at, nil) }

func (c copier) finish(ctx context.Context, _ map[place]*record.Book) {
	if !c.ofTest {
		c.source.(*mirror).renewSetAside(ctx, c.walker)
	}
}

func (c copier) visitParent(ctx context.Context, office int) {
	for _, seal := range c.soundSeals(office, anySeal) {
		_, slots := read(ctx, c.walker, office, stampedFillings(seal))
		_, conflicts := c.conflicts(ctx, seal)
		_ = c.checkSigned(ctx, seal, nil) // what it proves is for the audit to say
		c.settle(seal, errors.Join(slots, conflicts))
	}
}

func (c copier) visitMunicipal(ctx context.Context, office, width int) {
	seals := c.soundSeals(office, anySeal)
	if len(seals) == 0 {
		return
	}
	roll, err := read(ctx, c.walker, office, api.Reader.Roll)
	if err == nil {
		if !c.ofTest {
			copies := c.source.(*mirror)
			defer copies.noteReach(ctx, office, copies.statuses(ctx, office)) // which are thus no newer than the lists
		}
		var transcripts sync.Map // the hashes of those that have been copied
		for _, seal := range seals {
			c.settle(seal, c.copyLog(ctx, seal, width, &transcripts))
			c.readLateOrders(ctx, place{office, seal.Referendum})
			c.copySplit(ctx, place{office, seal.Referendum})
			c.checkKeptOut(ctx, seal.Seal, roll, func(int) bool { return true })
		}
		err = c.checkBlame(ctx, office, width)
	}
	if err != nil {
		c.fail(place{office, noReferendum}, err)
	}
}

func (c copier) copyLog(ctx context.Context, seal *record.SignedSeal, width int, transcripts *sync.Map) error {
	opening, log, err := c.readLog(ctx, seal.Seal, width)
	if err != nil {
		return err
	}
	lane, err := c.readLane(ctx, seal.Seal, opening)
	if err != nil {
		return err
	}
	c.readHeld(ctx, opening)
	copyTranscripts := func(s stretch) (copiedStretch, error) { return c.copyStretch(ctx, seal.Office, lane, s, transcripts) }
	logged := map[shuffle.RunID]bool{}
	var cuts []sig.Digest
	for s, err := range inOrder(width, log, copyTranscripts) {
		if err != nil {
			return err
		}
		for _, g := range slices.Concat(s.groups, s.mixed) {
			logged[g.batch.Run] = true
			c.count(Batch{Office: seal.Office, Referendum: seal.Referendum, Run: g.batch.Run, Entry: g.entry, Mixed: g.batch.Mixed(), Ballots: g.ballots})
		}
		cuts = append(cuts, s.cuts...)
		c.advance(len(s.tail.entries))
	}
	c.readStrayCuts(ctx, seal.Seal, cuts)
	_ = c.checkSigned(ctx, seal, func(run shuffle.RunID) bool { return logged[run] }) // as for a parent
	return nil
}

// A copiedStretch is one whose transcripts have been read.
type copiedStretch struct {
	stretch
	cuts []sig.Digest // the ids of its mixed batches
}

func (c copier) copyStretch(ctx context.Context, office int, lane *lodging.Lane, s stretch, transcripts *sync.Map) (copiedStretch, error) {
	copied := copiedStretch{stretch: s}
	for _, g := range slices.Concat(s.groups, s.mixed) {
		if _, known := transcripts.Load(g.batch.Transcript); known {
			continue
		}
		encoded, err := read(ctx, c.walker, office, func(r api.Reader) ([]byte, error) { return r.Transcript(g.batch) })
		if err != nil {
			return copied, g.at(0, err)
		}
		transcripts.Store(g.batch.Transcript, nil)
		if lane == nil || !g.batch.Mixed() {
			continue
		}
		if t, err := lodging.ParseTranscript(encoded); err == nil { // a false one is for the audit to name
			copied.cuts = append(copied.cuts, lane.BatchID(t.Batch))
		}
	}
	return copied, nil
}

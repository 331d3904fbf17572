package audit

import (
	"context"
	"errors"
	"slices"
	"sync"

	"referendum/api"
	"referendum/record"
	"referendum/shuffle"
)

// A copier is the visitor of a download. It reads all that an auditor would, and the
// mirror keeps that. It recounts nothing.
type copier struct{ *walker }

func anySeal(*record.SignedSeal) error { return nil }

// visitTop asks for the parent's seal itself, since an archive keeps no slots that may still change.
func (c copier) visitTop(_ context.Context, at place) { c.checkAbove(at, nil) }

func (c copier) visitParent(ctx context.Context, office int) {
	for _, seal := range c.soundSeals(office, anySeal) {
		_, slots := read(ctx, c.walker, office, func(r api.Reader) ([]record.Filling, error) { return r.SealedFillings(seal.Seal) })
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
	_, err := read(ctx, c.walker, office, api.Reader.Roll)
	if err == nil {
		var transcripts sync.Map // the hashes of those that have been copied
		for _, seal := range seals {
			c.settle(seal, c.copyLog(ctx, seal, width, &transcripts))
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
	if _, err := c.readLane(ctx, seal.Seal, opening); err != nil {
		return err
	}
	c.readHeld(ctx, opening)
	copyTranscripts := func(s stretch) (stretch, error) {
		for _, g := range slices.Concat(s.groups, s.mixed) {
			if _, copied := transcripts.Load(g.batch.Transcript); copied {
				continue
			}
			if _, err := read(ctx, c.walker, seal.Office, func(r api.Reader) ([]byte, error) { return r.Transcript(g.batch) }); err != nil {
				return s, g.at(0, err)
			}
			transcripts.Store(g.batch.Transcript, nil)
		}
		return s, nil
	}
	logged := map[shuffle.RunID]bool{}
	for s, err := range inOrder(width, log, copyTranscripts) {
		if err != nil {
			return err
		}
		for _, g := range slices.Concat(s.groups, s.mixed) {
			logged[g.batch.Run] = true
			c.count(Batch{Office: seal.Office, Referendum: seal.Referendum, Run: g.batch.Run, Entry: g.entry, Mixed: g.batch.Mixed(), Ballots: g.ballots})
		}
		c.advance(len(s.tail.entries))
	}
	_ = c.checkSigned(ctx, seal, func(run shuffle.RunID) bool { return logged[run] }) // as for a parent
	return nil
}

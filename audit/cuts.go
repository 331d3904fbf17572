package audit

import (
	"context"
	"slices"

	"referendum/api"
	"referendum/record"
	"referendum/sig"
)

// An office that gets two overlapping batches mixed can link the voters who are in both. Its log
// shows only one of them. But it had to sign the other too, and its holders keep what they record.

// checkCuts looks at an office's holders for a batch that its sealed log lacks.
func (a auditor) checkCuts(ctx context.Context, seal *record.Seal, logged []sig.Digest) {
	for holder, id := range a.readStrayCuts(ctx, seal, logged) {
		a.fail(place{seal.Office, seal.Referendum},
			invalid("signed the batch of lodgements %x, which %s has recorded and its sealed log lacks", id[:], a.manifest.Offices[holder].ID))
	}
}

// readStrayCuts returns, by holder, the id of a batch that an office's majority has signed and that is not
// among those logged. A holder owes no list, and cannot accuse without that signature.
func (w *walker) readStrayCuts(ctx context.Context, seal *record.Seal, logged []sig.Digest) map[int]sig.Digest {
	if !w.manifest.HasPools() || len(seal.LossAt) > 0 { // a town that has accepted a loss may have given a batch up
		return nil
	}
	inLog := map[sig.Digest]bool{}
	for _, id := range logged {
		inLog[id] = true
	}
	strayIn := func(r api.Reader) (sig.Digest, error) {
		ids, err := r.HeldBatches(seal.Office, seal.Referendum)
		if err != nil {
			return sig.Digest{}, err
		}
		stray := slices.IndexFunc(ids, func(id sig.Digest) bool { return !inLog[id] })
		if stray < 0 {
			return sig.Digest{}, api.ErrNotFound // only a list with a proof counts as read, so an archive keeps no other
		}
		_, err = r.HeldBatch(seal.Office, seal.Referendum, ids[stray])
		return ids[stray], err
	}
	strays := map[int]sig.Digest{}
	for _, holder := range w.manifest.Recorders(seal.Office) {
		switch id, err := readIfAny(ctx, w, holder, strayIn, func(sig.Digest) int { return 0 }); {
		case err == nil:
			strays[holder] = id
		case ctx.Err() == nil && !api.Absent(err):
			w.note(place{holder, seal.Referendum}, "its list of the batches of %s proves nothing: %v", w.manifest.Offices[seal.Office].ID, err)
		}
	}
	return strays
}

package audit

import (
	"context"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// readHeld returns, by holder, what an office's holders have recorded in place of an opening's closing.
func (w *walker) readHeld(ctx context.Context, opening *record.Opening) map[int]*record.Closing {
	others := map[int]*record.Closing{}
	if opening == nil {
		return others
	}
	m, own := w.manifest, opening.Closing
	for _, holder := range m.Recorders(own.Office) {
		// The opening has all that the count needs, so a holder that does not answer is no finding.
		differs := func(held *record.Closing) int {
			if held.Hash(m) != own.Hash(m) {
				return 1
			}
			return 0
		}
		held, err := readIfAny(ctx, w, holder, func(r api.Reader) (*record.Closing, error) { return r.Held(own.Office, own.Referendum) }, differs)
		switch {
		case err != nil && ctx.Err() == nil && !api.Absent(err):
			w.fail(place{holder, own.Referendum}, err)
		case err == nil && differs(held) > 0:
			others[holder] = held
		}
	}
	return others
}

// checkHolders looks for a second closing at an office's holders, and tells of a share
// that was made from a backup. Either may mean that two sums were decrypted.
func (a auditor) checkHolders(ctx context.Context, opening *record.Opening) {
	if opening == nil {
		return
	}
	m, at := a.manifest, place{opening.Closing.Office, opening.Closing.Referendum}
	if opening.Recovered {
		a.note(at, "the officials of %s helped decrypt its sum from a backup, in place of its holders", m.Offices[opening.Records[0].Office].ID)
	}
	for holder, held := range a.readHeld(ctx, opening) {
		own, other := opening.Closing.Hash(m), held.Hash(m)
		a.fail(at, invalid("signed two different closings: %x, and %x which %s has recorded", own[:], other[:], m.Offices[holder].ID))
	}
}

// noteBatchList names the batches of a log whose holders' officials may have mixed some of them.
// If they announced another list, the office may have had other batches mixed than it has published.
func (a auditor) noteBatchList(opening *record.Opening, ids []sig.Digest) {
	if opening == nil || !opening.Recovered || ids == nil {
		return
	}
	c := opening.Closing
	list := record.BatchList{Office: c.Office, Referendum: c.Referendum, Keys: c.Keys, IDs: ids}
	a.note(place{c.Office, c.Referendum}, "if those officials announced a list of batches, it must be %s", federation.Fingerprint(list.Hash(a.manifest)))
}

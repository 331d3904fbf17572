package audit

import (
	"context"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/record"
)

// holderLimit is how long a holder gets to show its record. The opening has all that
// the count needs, so one that does not answer is no finding.
const holderLimit = 5 * time.Second

// readHeld returns, by holder, what an office's holders have recorded in place of an opening's closing.
func (w *walker) readHeld(ctx context.Context, opening *record.Opening) map[int]*record.Closing {
	others := map[int]*record.Closing{}
	if opening == nil {
		return others
	}
	m, own := w.manifest, opening.Closing
	for _, holder := range m.Holders(own.Office) {
		asking, cancel := context.WithTimeout(remote.WithoutPatience(ctx), holderLimit)
		held, err := read(asking, w, holder, func(r api.Reader) (*record.Closing, error) { return r.Held(own.Office, own.Referendum) })
		switch {
		case err != nil && asking.Err() == nil && !api.Absent(err):
			w.fail(place{holder, own.Referendum}, err)
		case err == nil && held.Hash(m) != own.Hash(m):
			others[holder] = held
		}
		cancel()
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

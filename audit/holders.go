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

// checkHolders looks for a second closing at an office's holders, and tells of a share
// that was made from a backup. Either may mean that two sums were decrypted.
func (o *municipal) checkHolders(ctx context.Context, opening *record.Opening) {
	if opening == nil {
		return
	}
	m, referendum := o.manifest, opening.Closing.Referendum
	at, hash := place{o.office, referendum}, opening.Closing.Hash(m)
	if opening.Recovered {
		o.note(at, "the officials of %s helped decrypt its sum from a backup, in place of its holders", m.Offices[opening.Records[0].Office].ID)
	}
	for _, holder := range m.Holders(o.office) {
		asking, cancel := context.WithTimeout(remote.WithoutPatience(ctx), holderLimit)
		held, err := read(asking, o.auditor, holder, func(r api.Reader) (*record.Closing, error) { return r.Held(o.office, referendum) })
		switch {
		case err != nil && asking.Err() == nil && !api.Absent(err):
			o.fail(place{holder, referendum}, err)
		case err == nil && held.Hash(m) != hash && !o.shallow:
			other := held.Hash(m)
			o.fail(at, invalid("signed two different closings: %x, and %x which %s has recorded", hash[:], other[:], m.Offices[holder].ID))
		}
		cancel()
	}
}

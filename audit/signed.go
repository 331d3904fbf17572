package audit

import (
	"bytes"
	"context"
	"crypto/sha256"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// checkSigned asks each of an office's replicas for what else a majority has signed. A leader
// that showed its followers different logs has left a second seal or closing with one of them, or the
// receipts of ballots that the sealed log lacks. Either is proof, so no replica can
// accuse falsely, and one that shows nothing changes nothing.
func (w *walker) checkSigned(ctx context.Context, seal *record.SignedSeal, logged func(shuffle.RunID) bool) error {
	proofIn := func(r api.Reader) (proven, _ error) {
		statements, err := r.Signed(seal.Referendum)
		if err != nil {
			return nil, err
		}
		for _, s := range statements {
			if purpose, fault := w.contradiction(seal, s, logged); fault != nil {
				if err := w.manifest.CheckMajority(purpose, s, nil); err != nil {
					return nil, err
				}
				return fault, nil
			}
		}
		return nil, api.ErrNotFound // only a list with a proof counts as read, so an archive keeps no other
	}
	proven, err := readIfAny(ctx, w, seal.Office, proofIn, func(error) int { return 0 })
	if err != nil && !api.Absent(err) { // no office owes the list, so its damage is no finding
		w.note(place{seal.Office, seal.Referendum}, "its list of what else it signed proves nothing: %v", err)
	}
	return proven
}

// contradiction says what a statement would prove against a seal, if it is signed for the purpose.
func (w *walker) contradiction(seal *record.SignedSeal, s federation.Statement, logged func(shuffle.RunID) bool) (sig.Purpose, error) {
	if s.Office != seal.Office || bytes.Equal(s.Body, seal.Statement.Body) {
		return "", nil
	}
	if run, lanes, err := record.LanesOfBundle(s.Body); err == nil {
		if logged == nil || lanes&w.manifest.Offices[seal.Office].LanesOf(seal.Referendum) == 0 || logged(run) {
			return "", nil
		}
		return record.PurposeReceipt, invalid("gave receipts for run %v, which its sealed log lacks", run)
	}
	if promised := record.PromisedBy(s.Body, seal.Referendum); uint64(promised) > seal.Lodgements() {
		return record.PurposeDocket, invalid("gave receipts for %d lodgements, and its sealed log has %d", promised, seal.Lodgements())
	}
	if other, err := record.ParseSeal(w.manifest, s.Body); err == nil && other.Referendum == seal.Referendum {
		return record.PurposeSeal, invalid("signed two different seals: %x and %x", seal.Hash[:], sha256.Sum256(s.Body))
	}
	other, err := record.OpenClosing(w.manifest, s.Append(nil), nil)
	if err == nil && other.Referendum == seal.Referendum && other.Hash(w.manifest) != seal.Closing {
		return record.PurposeClosing, invalid("signed two different closings: %x and %x", seal.Closing[:], other.Hash(w.manifest))
	}
	return "", nil
}

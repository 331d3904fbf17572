package api

import (
	"fmt"
	"strings"

	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// The names of what is published of keys and their use.
const (
	// KeysName is a municipal office's key set.
	KeysName = "keys"
	// OpeningName lies in a referendum's directory, beside the seal.
	OpeningName = "opening"
	// ClosingName lies there too. It is served from the close on, before there is a seal.
	ClosingName = "closing"
	// ClosedDir has, under each run, the closing and that run's range of its log.
	ClosedDir = "closed/"
	// ClosedTileDir has the tiles of the closing's log, under the names that they have in the directory "tile/" once there is a seal.
	ClosedTileDir = ClosedDir + tileDir
	tileDir       = "tile/"
	// HeldDir has, under an office's id and a referendum's, the closing that a holder has recorded.
	HeldDir = "held/"
)

// Keys returns the key set of a municipal office.
func (r Reader) Keys() (*record.KeySet, error) {
	return read(r, KeysName, record.MaxKeySetSize, func(body []byte) (*record.KeySet, error) {
		return record.OpenKeySet(r.Manifest, r.Office, body, r.Memo)
	})
}

// SealedKeys returns the key set behind a municipal seal. That is the one in its opening, if it has ballots.
func (r Reader) SealedKeys(seal *record.Seal) (*record.KeySet, error) {
	if seal.Saved() == 0 {
		return r.Keys()
	}
	opening, err := r.Opening(seal)
	if err != nil {
		return nil, err
	}
	return opening.Keys, nil
}

// Opening returns the proof that a seal's counts are those of its closing's sum.
// Only a seal that names a closing has one.
func (r Reader) Opening(seal *record.Seal) (*record.Opening, error) {
	return read(r, ReferendumName(r.Manifest, seal.Referendum, OpeningName), record.MaxOpeningSize, func(body []byte) (*record.Opening, error) {
		opening, err := record.OpenOpening(r.Manifest, body, r.Memo)
		if err != nil {
			return nil, err
		}
		return opening, opening.CheckSeal(seal)
	})
}

// Closing returns a municipal office's own closing.
func (r Reader) Closing(referendum int) (*record.Closing, error) {
	return r.closing(ReferendumName(r.Manifest, referendum, ClosingName), r.Office, referendum)
}

// Held returns the closing of another office that this one has recorded as its holder.
func (r Reader) Held(office, referendum int) (*record.Closing, error) {
	return r.closing(r.heldName(HeldDir, office, referendum), office, referendum)
}

func (r Reader) heldName(dir string, office, referendum int) string {
	return dir + r.Manifest.Offices[office].ID + "/" + r.Manifest.Referenda[referendum].ID
}

func (r Reader) closing(name string, office, referendum int) (*record.Closing, error) {
	return read(r, name, record.MaxClosingSize, func(body []byte) (*record.Closing, error) { return r.openClosing(body, office, referendum) })
}

func (r Reader) openClosing(body []byte, office, referendum int) (*record.Closing, error) {
	closing, err := record.OpenClosing(r.Manifest, body, r.Memo)
	if err == nil && (closing.Office != office || closing.Referendum != referendum) {
		err = fmt.Errorf("%w: the closing is that of another office or referendum", record.ErrInconsistent)
	}
	return closing, err
}

// BeforeSeal returns a Reader that reads the tiles of a log which has a closing, and perhaps no seal yet.
func (r Reader) BeforeSeal(referendum int) Reader {
	get, sealed := r.Get, ReferendumName(r.Manifest, referendum, tileDir)
	r.Get = func(name string, limit int) ([]byte, error) {
		if tile, isTile := strings.CutPrefix(name, sealed); isTile {
			name = ReferendumName(r.Manifest, referendum, ClosedTileDir+tile)
		}
		return get(name, limit)
	}
	return r
}

// A ClosedBatch is a run's range of a log that has a closing, and perhaps no seal yet.
type ClosedBatch struct {
	Closing *record.Closing
	Range   *record.Range // checked against the closing's root
}

// ClosedBatch is what an office that waits for its holders has in place of [Reader.Batch].
func (r Reader) ClosedBatch(referendum int, run shuffle.RunID) (ClosedBatch, error) {
	return read(r, ReferendumName(r.Manifest, referendum, runName(ClosedDir, run)), MaxChainSize, func(body []byte) (b ClosedBatch, err error) {
		from := wire.NewReader(body)
		if b.Closing, err = r.openClosing(from.Bytes(record.MaxClosingSize), r.Office, referendum); err == nil {
			b.Range, err = record.OpenRange(&record.Seal{Size: b.Closing.Size, Root: b.Closing.Root}, run, from.Rest())
		}
		return b, err
	})
}

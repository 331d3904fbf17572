package api

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
)

// The most that a Reader takes of each thing, in bytes.
const (
	maxSealSize       = record.MaxSealSize + 1024
	maxCheckpointSize = 4096
	maxRunSize        = 32 << 20 // a transcript or blame evidence
)

// maxSlotsSize has room for a declaration, or a town's seal, in each slot. The further lines
// of all the children's seals are about offices beneath this one, and so would fit in one seal.
func maxSlotsSize(parent *federation.Office) int {
	return len(parent.Children)*(record.MaxDocumentSize+16) + maxSealSize
}

// A Reader reads one copy of what one office published: a replica's, or an
// archive's. Each method makes sure that its result is what the office signed,
// which says nothing yet about whether it keeps the rules.
type Reader struct {
	Manifest *federation.Manifest
	Office   int
	Replica  int       // whose copy it is; [Search] tells copies apart by this
	Memo     *sig.Memo // may be nil
	// Get returns the bytes under a name, which is a path of the API without
	// Prefix. It fails if there are more than limit. If it cannot get them, its
	// error must satisfy Absent.
	Get func(name string, limit int) ([]byte, error)
}

// Watched returns a Reader that shows see all the bytes that it gets.
func (r Reader) Watched(see func(name string, body []byte)) Reader {
	get := r.Get
	r.Get = func(name string, limit int) ([]byte, error) {
		body, err := get(name, limit)
		see(name, body)
		return body, err
	}
	return r
}

// read gets and opens one thing, and names it in any error.
func read[T any](r Reader, name string, limit int, open func([]byte) (T, error)) (value T, err error) {
	body, err := r.Get(name, limit)
	if err == nil {
		value, err = open(body)
	}
	if err != nil {
		return *new(T), fmt.Errorf("%s: %w", name, err)
	}
	return value, nil
}

// Roll returns the roll of a municipal office.
func (r Reader) Roll() (*federation.Roll, error) {
	limit := 64 + int(r.Manifest.Offices[r.Office].RollSize())*len(sig.PublicKey{})
	return read(r, RollName, limit, func(body []byte) (*federation.Roll, error) {
		roll, err := federation.ParseRoll(body)
		if err != nil {
			return nil, err
		}
		return roll, r.Manifest.CheckRoll(r.Office, roll)
	})
}

// Seal returns the office's seal.
func (r Reader) Seal(referendum int) (*record.SignedSeal, error) {
	return read(r, ReferendumName(r.Manifest, referendum, SealName), maxSealSize, func(body []byte) (*record.SignedSeal, error) {
		signed, err := parseStatement(body)
		if err != nil {
			return nil, err
		}
		return r.openSeal(signed, r.Office, referendum)
	})
}

func (r Reader) openSeal(signed federation.Statement, office, referendum int) (*record.SignedSeal, error) {
	if err := r.Manifest.CheckSeal(record.PurposeSeal, signed, r.Memo); err != nil {
		return nil, err
	}
	seal, err := record.TrustSeal(r.Manifest, signed)
	switch {
	case signed.Office != office || err == nil && seal.Referendum != referendum:
		return nil, errors.New("the seal is that of another office or referendum")
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return seal, nil
}

// Transcript returns the encoded transcript of a batch.
func (r Reader) Transcript(batch *record.Batch) ([]byte, error) {
	return r.hashed(runName(TranscriptDir, batch.Run), batch.Transcript)
}

// Verdicts returns the outcomes that ended a blame at a municipal office.
func (r Reader) Verdicts() ([]record.Outcome, error) { return readList(r, VerdictsName, readVerdict) }

// Evidence returns the encoded evidence behind a verdict.
func (r Reader) Evidence(verdict *record.Outcome) ([]byte, error) {
	return r.hashed(runName(BlameDir, verdict.Run), verdict.Evidence)
}

func (r Reader) hashed(name string, hash merkle.Hash) ([]byte, error) {
	return read(r, name, maxRunSize, func(body []byte) ([]byte, error) {
		if sha256.Sum256(body) != hash {
			return nil, errors.New("it does not have the hash that the office signed")
		}
		return body, nil
	})
}

// Fillings returns what a parent has recorded so far for each child.
func (r Reader) Fillings(referendum int) ([]record.Filling, error) {
	return read(r, ReferendumName(r.Manifest, referendum, SlotsName), maxSlotsSize(&r.Manifest.Offices[r.Office]), func(body []byte) ([]record.Filling, error) {
		return r.openFillings(referendum, body)
	})
}

// SealedFillings is Fillings for a parent that has sealed: it returns the very
// seals and declarations whose hashes are in the seal's slots.
func (r Reader) SealedFillings(seal *record.Seal) ([]record.Filling, error) {
	fillings, err := r.Fillings(seal.Referendum)
	if err != nil {
		return nil, err
	}
	for i, f := range fillings {
		slot := seal.Slots[i]
		child := r.Manifest.Offices[slot.Office].ID
		switch {
		case f.Empty():
			return nil, fmt.Errorf("%w: its slot of %s is still empty", ErrNotReady, child)
		case f.Hash() != slot.Hash:
			return nil, fmt.Errorf("the slot of %s does not hold what the seal says", child)
		}
	}
	return fillings, nil
}

// Conflicts returns the children's seals that came to a parent's full slots.
func (r Reader) Conflicts(referendum int) ([]*record.SignedSeal, error) {
	name := ReferendumName(r.Manifest, referendum, ConflictsName)
	statements, err := readList(r, name, federation.ReadStatement)
	if err != nil {
		return nil, err
	}
	seals := make([]*record.SignedSeal, len(statements))
	for i, signed := range statements {
		if _, child := r.Manifest.Offices[r.Office].Slot(signed.Office); !child {
			return nil, fmt.Errorf("%s: seal %d is not a child's", name, i)
		}
		if seals[i], err = r.openSeal(signed, signed.Office, referendum); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return seals, nil
}

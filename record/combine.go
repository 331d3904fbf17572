package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// A Filling is the content of a parent's slot: one of the two, or neither
// while the slot is empty.
type Filling struct {
	Seal        *SignedSeal
	Declaration *Declaration
}

// Empty reports whether the parent still waits for this child.
func (f Filling) Empty() bool { return f.Seal == nil && f.Declaration == nil }

// Hash identifies what fills the slot. It is zero for an empty one.
func (f Filling) Hash() merkle.Hash {
	switch {
	case f.Seal != nil:
		return f.Seal.Hash
	case f.Declaration != nil:
		return f.Declaration.Hash()
	}
	return merkle.Hash{}
}

// The first byte of an encoded Filling.
const (
	slotEmpty = iota
	slotSealed
	slotFailed
)

// Append appends the filling with its signatures.
func (f Filling) Append(b []byte) []byte {
	switch {
	case f.Seal != nil:
		return f.Seal.Statement.Append(append(b, slotSealed))
	case f.Declaration != nil:
		return wire.AppendBytes(append(b, slotFailed), f.Declaration.Encode())
	}
	return append(b, slotEmpty)
}

// FillsWithFailure reports, without any check, whether an encoded filling is a declaration.
func FillsWithFailure(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == slotFailed }

// OpenFilling reads what Append wrote, and checks it as OpenSeal or
// OpenDeclaration does. The memo may be nil.
func OpenFilling(m *federation.Manifest, r *wire.Reader, memo *sig.Memo) (f Filling, err error) {
	switch kind := r.U8(); kind {
	case slotEmpty:
	case slotSealed:
		if statement := federation.ReadStatement(r); r.Err() == nil {
			f.Seal, err = OpenSeal(m, statement, memo)
		}
	case slotFailed:
		if text := r.Bytes(MaxDocumentSize); r.Err() == nil {
			f.Declaration, err = OpenDeclaration(m, text)
		}
	default:
		r.Fail("unknown kind of slot %d", kind)
	}
	return f, cmp.Or(r.Err(), err)
}

// ErrWaiting means that a parent cannot seal, because a slot is empty.
var ErrWaiting = errors.New("a slot is still empty")

// Combine makes a parent's seal from one checked filling for each of its
// children, in manifest order. Parents and auditors both call it.
// The withdrawn towns are those that have told the parent so. That matters only where they have failed since.
func Combine(m *federation.Manifest, referendum, office int, fillings []Filling, withdrawn ...int) (*Seal, error) {
	parent := &m.Offices[office]
	if len(fillings) != len(parent.Children) {
		return nil, inconsistent("%d slots for %d children", len(fillings), len(parent.Children))
	}
	s := &Seal{Referendum: referendum, Office: office, Size: uint64(len(fillings)), Electorate: m.Electorate(office, referendum)}
	for i, child := range parent.Children {
		if err := s.fill(m, child, fillings[i]); err != nil {
			return nil, fmt.Errorf("slot of %s: %w", m.Offices[child].ID, err)
		}
	}
	slices.SortFunc(s.Gaps, func(a, b Gap) int { return a.Office - b.Office })
	sortSlots(s.Areas)
	s.withdrawInGaps(m, withdrawn)
	slices.Sort(s.WithdrawnAt)
	slices.Sort(s.InterruptedAt)
	slices.Sort(s.LossAt)
	var err error
	if s.Tally, err = sumSlots(s.Slots, len(m.Referenda[referendum].Options)); err != nil {
		return nil, err
	}
	s.Root = slotsRoot(m, s.Slots)
	return s, nil
}

func (s *Seal) fill(m *federation.Manifest, child int, f Filling) error {
	switch {
	case f.Empty():
		return ErrWaiting
	case f.Declaration == nil && f.Seal.Office == child && f.Seal.Referendum == s.Referendum:
		s.Slots = append(s.Slots, Slot{Office: child, Hash: f.Seal.Hash, Tally: f.Seal.Tally})
		s.Withdrawn += f.Seal.Withdrawn
		s.nameTownsOf(m, f.Seal.Seal)
		s.Gaps, s.Areas = append(s.Gaps, f.Seal.Gaps...), append(s.Areas, f.Seal.sealedAreas(m)...)
	case f.Seal == nil && f.Declaration.Office == child && f.Declaration.Referendum == s.Referendum:
		s.Slots = append(s.Slots, Slot{Office: child, Failed: true, Hash: f.Declaration.Hash()})
		s.Gaps = append(s.Gaps, Gap{Office: child, Electorate: m.Electorate(child, s.Referendum)})
	default:
		return inconsistent("filled for another office or referendum")
	}
	return nil
}

func sumSlots(slots []Slot, options int) (Tally, error) {
	sum := Tally{Counts: make([]uint64, options)}
	for _, slot := range slots {
		if err := sum.Add(slot.Tally); err != nil {
			return Tally{}, err
		}
	}
	return sum, nil
}

package rollup

import (
	"errors"
	"slices"

	"referendum/federation"
	"referendum/record"
)

// maxConflicts bounds the seals kept as evidence beside one full slot. One
// proves the point; the bound stops a lying child from filling the log.
const maxConflicts = 4

var errNoSlot = errors.New("this office has no slot for that office and referendum")

// A sheet is a parent's applied state for one referendum.
type sheet struct {
	referendum int
	slots      []slot // in the order of the office's children
	empty      int

	keepsWithdrawals bool // one of its entries says so
}

type slot struct {
	sheet     *sheet
	filling   record.Filling
	conflicts []*record.SignedSeal // came too late, or differ from the filling
	proposals []*proposal          // not applied state: what this replica is passing on
}

func newSheets(office *federation.Office) map[int]*sheet {
	sheets := make(map[int]*sheet, len(office.Referenda))
	for _, referendum := range office.Referenda {
		s := &sheet{referendum: referendum, slots: make([]slot, len(office.Children)), empty: len(office.Children)}
		for i := range s.slots {
			s.slots[i].sheet = s
		}
		sheets[referendum] = s
	}
	return sheets
}

func (s *sheet) fillings() []record.Filling {
	fillings := make([]record.Filling, len(s.slots))
	for i := range s.slots {
		fillings[i] = s.slots[i].filling
	}
	return fillings
}

// subject returns what a filling that is not empty speaks of.
func subject(f record.Filling) (referendum, office int) {
	if f.Seal != nil {
		return f.Seal.Referendum, f.Seal.Office
	}
	return f.Declaration.Referendum, f.Declaration.Office
}

// takes reports whether f would change the slot. Once false, it stays false.
func (s *slot) takes(f record.Filling) bool {
	if s.filling.Empty() {
		return true
	}
	return f.Seal != nil && f.Seal.Hash != s.filling.Hash() && len(s.conflicts) < maxConflicts &&
		!slices.ContainsFunc(s.conflicts, func(kept *record.SignedSeal) bool { return kept.Hash == f.Seal.Hash })
}

// put is the only place where a slot is written. It reports whether f filled
// the slot; if not, f is at most kept as evidence.
func (s *slot) put(f record.Filling) bool {
	switch {
	case s.filling.Empty():
		s.filling = f
		s.sheet.empty--
		return true
	case s.takes(f):
		s.conflicts = append(s.conflicts, f.Seal)
	}
	return false
}

package record

import (
	"cmp"
	"slices"

	"referendum/federation"
)

// NeedsSeal reports whether the office that takes a filing can judge it only with its own seal. An office above
// the towns learns only from their seals that the vote was withdrawn, so it takes no return before it has one.
func (f Filing) NeedsSeal(m *federation.Manifest) bool {
	return f.Return == nil || f.Return.HandedTo != f.Return.Town.Office || f.Return.BelowFloor(m)
}

// Judge says why the book's office cannot take a filing as its next. The office asks in the order of its log, and
// an auditor in that of the book. The seal is the office's own, and only a municipal office has a register. Either is nil if it is not at hand.
func (b *Book) Judge(f Filing, seal *SignedSeal, register *Register) error {
	if err := b.CheckNext(f); err != nil {
		return err
	}
	if f.Return != nil && register != nil {
		if err := b.CheckRegister(f.Return, *register); err != nil {
			return err
		}
	}
	switch {
	case seal == nil || !f.NeedsSeal(b.m):
		return nil
	case seal.WithdrawnEverywhere(b.m):
		return ErrWithdrawn
	case f.Return == nil && f.Certificate.Version >= lateOrdersVersion: // a town's own office may have taken what its log does not allow
		return cmp.Or(b.checkCertificate(f.Certificate, seal), b.checkRegistered(seal.Seal, b.AllReturns()))
	case f.Return == nil:
		return b.checkCertificate(f.Certificate, seal)
	}
	r := f.Return
	if slices.Contains(seal.WithdrawnAt, r.Town.Office) && !r.Withdrawn {
		return ErrWithdrawn
	}
	if !r.Version1 && r.HandedTo != r.Town.Office {
		if err := b.checkPassingBy(r, seal.Seal); err != nil {
			return err
		}
	}
	if !r.BelowFloor(b.m) || b.m.Version < federation.SteadyVersion && b.underOlderRules().CheckDecisive(r, seal.Seal) == nil {
		return nil // an earlier release may have taken it
	}
	return b.CheckDecisive(r, seal.Seal)
}

func (b *Book) checkPassingBy(r *Return, s *Seal) error {
	if sealed, told := s.RegisterOf(b.m, r.Town.Office); told {
		return b.CheckWithinRegister(r, sealed)
	}
	return b.checkWithinRolls(s, r)
}

// checkWithinRolls holds the returns against the tallies in a seal, which may be all that is left of the offices' logs. With a
// next return, it looks only at the tallies that have its town.
func (b *Book) checkWithinRolls(s *Seal, next *Return) error {
	for _, slot := range slices.Concat(s.Areas, s.Slots) {
		if next != nil && (!b.m.Covers(slot.Office, next.Town.Office) || s.lost(b.m, next.Town.Office)) {
			continue
		}
		var roll, received uint64
		for _, box := range b.boxesUnder(s, slot.Office) {
			roll += b.m.Electorate(box, b.Referendum) + b.m.Offices[box].Reserve
			for _, town := range PossibleTowns(b.m, box, b.Referendum) {
				if r := b.standingWith(town, next); r != nil {
					received += r.Received
				}
			}
		}
		if received+slot.Tokens > roll {
			return pastRoll(&b.m.Offices[slot.Office], received, slot.Tokens, roll)
		}
	}
	return nil
}

// boxesUnder returns the municipal offices at or beneath one that a seal counts.
func (b *Book) boxesUnder(s *Seal, office int) (boxes []int) {
	switch o := &b.m.Offices[office]; {
	case s.hasGap(office):
	case o.Municipal():
		return []int{office}
	default:
		for _, child := range o.Children {
			boxes = append(boxes, b.boxesUnder(s, child)...)
		}
	}
	return boxes
}

package record

import (
	"slices"

	"referendum/federation"
)

// A rule's areas may lie at any depth, and the district's seal alone must give
// the decision. So each seal repeats the slots of the areas beneath its children.

// area finds the slot of an office that is a child or an area further down.
func (s *Seal) area(office int) (Slot, bool) {
	if slot, found := s.Slot(office); found {
		return slot, true
	}
	return findSlot(s.Areas, office)
}

// sealedAreas returns what the seal of the office above must repeat from this one.
func (s *Seal) sealedAreas(m *federation.Manifest) (slots []Slot) {
	rule := &m.Referenda[s.Referendum].Rule
	for _, slot := range slices.Concat(s.Slots, s.Areas) {
		if !slot.Failed && rule.IsArea(slot.Office) {
			slots = append(slots, slot)
		}
	}
	sortSlots(slots)
	return slots
}

func sortSlots(slots []Slot) {
	slices.SortFunc(slots, func(a, b Slot) int { return a.Office - b.Office })
}

// lost reports whether an office is a gap, or lies within one.
func (s *Seal) lost(m *federation.Manifest, office int) bool {
	return s.hasGap(office) || slices.ContainsFunc(m.Ancestors(office), s.hasGap)
}

func (s *Seal) checkAreas(m *federation.Manifest) error {
	var want []int
	if !m.Offices[s.Office].Municipal() {
		for _, area := range m.Referenda[s.Referendum].Rule.Areas {
			if parent := m.Offices[area.Office].Parent; parent != s.Office && m.Covers(s.Office, parent) && !s.lost(m, area.Office) {
				want = append(want, area.Office)
			}
		}
	}
	if !slices.EqualFunc(s.Areas, want, func(slot Slot, area int) bool { return slot.Office == area }) {
		return inconsistent("the areas are not the rule's, each once and in order")
	}
	for _, slot := range s.Areas {
		if err := slot.check(m.Electorate(slot.Office, s.Referendum)); err != nil {
			return err
		}
	}
	return nil
}

// repeatsAreas reports whether the seal has the areas beneath a child just as the child does.
func (s *Seal) repeatsAreas(m *federation.Manifest, child *Seal) bool {
	return !slices.ContainsFunc(child.sealedAreas(m), func(want Slot) bool {
		got, found := findSlot(s.Areas, want.Office)
		return !found || got.Hash != want.Hash || !got.Equal(want.Tally)
	})
}

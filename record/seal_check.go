package record

import (
	"slices"

	"referendum/federation"
)

// check verifies all that a seal and the manifest can show without the
// children's seals or the log.
func (s *Seal) check(m *federation.Manifest) error {
	office := &m.Offices[s.Office]
	if want := m.Electorate(s.Office, s.Referendum); s.Electorate != want {
		return inconsistent("an electorate of %d, where the manifest has %d", s.Electorate, want)
	}
	if s.Closing != [32]byte{} && (m.Version < federation.KeysVersion || !office.Municipal() || s.Saved() == 0) {
		return inconsistent("a closing, where there is no encrypted ballot")
	}
	if office.Municipal() && max(s.Dropped, s.Voided) > s.belowFloor() {
		return inconsistent("%d ballots dropped or voided, where at most %d missed the floor", max(s.Dropped, s.Voided), s.belowFloor())
	}
	if office.Municipal() && s.Roll.Added() > office.Reserve {
		return inconsistent("%d residents added from a reserve of %d", s.Roll.Added(), office.Reserve)
	}
	if err := s.checkGaps(m); err != nil {
		return err
	}
	if err := s.checkNamedTowns(m); err != nil {
		return err
	}
	if err := s.checkSlots(m); err != nil {
		return err
	}
	if err := s.checkAreas(m); err != nil {
		return err
	}
	if err := s.Tally.check(s.Electorate - s.Missing()); err != nil {
		return err
	}
	if err := s.checkClose(office.Municipal(), countsPaper(m)); err != nil {
		return err
	}
	if err := s.checkEvening(m); err != nil {
		return err
	}
	// The other entries are orders, and batches with a token each at least. That
	// also keeps the size within an int.
	if least := s.Saved() + s.NotServed; office.Municipal() && (s.Size < least || s.Size > least+s.Tokens+maxOrders(m)) {
		return inconsistent("%d ballots of %d tokens in a log of %d entries", s.Saved(), s.Tokens, s.Size)
	}
	return nil
}

// checkGaps makes sure that the gaps are disjoint parts of the office's
// territory, so that their electorates add up to no more than its own.
func (s *Seal) checkGaps(m *federation.Manifest) error {
	for i, gap := range s.Gaps {
		if i > 0 && gap.Office <= s.Gaps[i-1].Office {
			return inconsistent("the gaps are out of order")
		}
	}
	for _, gap := range s.Gaps {
		failed := &m.Offices[gap.Office]
		if !m.Covers(s.Office, failed.Parent) || gap.Electorate != m.Electorate(gap.Office, s.Referendum) {
			return inconsistent("the gap %s does not match the manifest", failed.ID)
		}
		for above := failed.Parent; above != s.Office; above = m.Offices[above].Parent {
			if s.hasGap(above) {
				return inconsistent("the gap %s lies within another", failed.ID)
			}
		}
	}
	return nil
}

func (s *Seal) hasGap(office int) bool {
	_, found := slices.BinarySearchFunc(s.Gaps, office, func(g Gap, office int) int { return g.Office - office })
	return found
}

func (s *Seal) checkSlots(m *federation.Manifest) error {
	children := m.Offices[s.Office].Children
	if !slices.EqualFunc(s.Slots, children, func(slot Slot, child int) bool { return slot.Office == child }) {
		return inconsistent("the slots are not the manifest's children, each once and in order")
	}
	if len(children) == 0 {
		return nil
	}
	for _, slot := range s.Slots {
		child := &m.Offices[slot.Office]
		if slot.Failed != s.hasGap(slot.Office) {
			return inconsistent("the slot of %s disagrees with the gaps", child.ID)
		}
		if err := slot.check(m.Electorate(slot.Office, s.Referendum)); err != nil {
			return err
		}
	}
	sum, err := sumSlots(s.Slots, len(s.Counts))
	if err != nil {
		return err
	}
	if !sum.Equal(s.Tally) {
		return inconsistent("the total is not the sum of the slots")
	}
	if s.Size != uint64(len(s.Slots)) || s.Root != slotsRoot(m, s.Slots) {
		return inconsistent("the size or root is not that of the slots")
	}
	return nil
}

// CheckChild verifies that a child's seal is the one in this seal's slot, and
// that its counts and gaps were carried up unchanged.
func (s *Seal) CheckChild(m *federation.Manifest, child *SignedSeal) error {
	parentID, childID := m.Offices[s.Office].ID, m.Offices[child.Office].ID
	slot, ok := s.Slot(child.Office)
	if !ok || slot.Failed || slot.Hash != child.Hash || s.Referendum != child.Referendum {
		return inconsistent("the seal of %s does not hold this seal of %s", parentID, childID)
	}
	beneath := slices.DeleteFunc(slices.Clone(s.Gaps), func(g Gap) bool { return !m.Covers(child.Office, g.Office) })
	if !slot.Equal(child.Tally) || !slices.Equal(beneath, child.Gaps) || !s.repeatsAreas(m, child.Seal) {
		return inconsistent("the seal of %s misquotes the seal of %s", parentID, childID)
	}
	return nil
}

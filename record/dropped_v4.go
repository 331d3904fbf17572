package record

import (
	"slices"

	"referendum/federation"
)

// A seal of version 4 has no count of dropped ballots. That count follows from each town's tally, but a district
// of several levels has only the sums of its children. So readers fetch the seals beneath it. The district's own
// office cannot, and takes the number from its officials' certificate, which an audit holds against those seals.

// WithDropped returns the same seal, for which [Seal.DroppedAt] is exact if the seals beneath it could be had. It asks for
// no more of them than it needs: first for a parent's slots, and then for a child's own seal. Either answer may be nil.
func (s *SignedSeal) WithDropped(m *federation.Manifest, slotsOf func(parent int) []Filling, sealOf func(child int) *SignedSeal) *SignedSeal {
	if s == nil || s.knowsDropped(m, s.Office) {
		return s
	}
	seal, fillings := *s.Seal, slotsOf(s.Office)
	seal.beneath = nil
	for i, slot := range s.Slots {
		if seal.knowsDropped(m, slot.Office) {
			continue
		}
		var child *SignedSeal
		if i < len(fillings) && fillings[i].Hash() == slot.Hash {
			child = fillings[i].Seal
		} else {
			child = sealOf(slot.Office)
		}
		if child != nil && child.Hash == slot.Hash {
			seal.beneath = append(seal.beneath, child.WithDropped(m, slotsOf, sealOf).Seal)
		}
	}
	return &SignedSeal{Seal: &seal, Hash: s.Hash, Statement: s.Statement}
}

func (s *Seal) knowsDropped(m *federation.Manifest, office int) bool {
	_, exact := s.DroppedAt(m, office)
	return exact
}

// An AreaDropped is a certificate's word on the ballots that were dropped in one of the rule's areas.
type AreaDropped struct {
	Office  int
	Ballots uint64
}

// droppedInAreas returns what a certificate must say of the areas whose own line in the seal may not tell.
func (c Canvass) droppedInAreas(m *federation.Manifest, s *Seal) (all []AreaDropped) {
	for _, area := range m.Referenda[s.Referendum].Rule.Areas {
		if countsDropped(m) || m.Offices[area.Office].Municipal() {
			continue
		}
		if n := c.Turnout(m, s, area.Office).Dropped; n > 0 {
			all = append(all, AreaDropped{area.Office, n})
		}
	}
	return all
}

// dropped returns the ballots that are taken as dropped at an office. Where neither
// the seals nor a certificate give their number, it is the most that there can be.
func (c Canvass) dropped(m *federation.Manifest, s *Seal, office int) uint64 {
	most, exact := s.DroppedAt(m, office)
	q := &m.Referenda[s.Referendum]
	switch {
	case c.certificate == nil:
		return most
	case c.certificate.Version < CertificateVersion: // it stands as it was made
		return 0
	case exact:
		return most
	case office == q.District:
		return min(most, c.certificate.Dropped)
	case !q.Rule.IsArea(office):
		return most
	}
	for _, area := range c.certificate.DroppedIn {
		if area.Office == office {
			return min(most, area.Ballots)
		}
	}
	return 0
}

// wordOnDropped returns a certificate with nothing but the dropped ballots that the book's last certificate or waiver states.
func (b *Book) wordOnDropped() *Certificate {
	word := &Certificate{Version: CertificateVersion}
	for _, f := range b.filings {
		if f.Certificate != nil {
			word.Dropped, word.DroppedIn = f.Certificate.Dropped, f.Certificate.DroppedIn
		}
	}
	return word
}

// mayNotKnowOfDropped reports whether the district's office may learn of dropped ballots only from a waiver.
// Until then it would refuse the count of a few paper ballots that matter only together with those.
func (b *Book) mayNotKnowOfDropped() bool {
	isParent := func(office int) bool { return !b.m.Offices[office].Municipal() }
	return !countsDropped(b.m) && slices.ContainsFunc(b.m.Offices[b.Office].Children, isParent) && b.wordOnDropped().Dropped == 0
}

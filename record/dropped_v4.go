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
		if countsDropped(m) || m.Offices[area.Office].Municipal() && (c.olderRules || !DroppedMayGiveWay(m, s.Referendum)) {
			continue
		}
		if n := c.Turnout(m, s, area.Office).Dropped; n > 0 {
			all = append(all, AreaDropped{area.Office, n})
		}
	}
	return all
}

// DroppedAt returns the ballots that are taken as dropped at an office. Where the seals do not give their
// number, exact is false. It is then what the certificate states, or else the most that there can be.
func (c Canvass) DroppedAt(m *federation.Manifest, s *Seal, office int) (ballots uint64, exact bool) {
	most, exact := s.DroppedAt(m, office)
	exact = exact && (most == 0 || c.olderRules || !DroppedMayGiveWay(m, s.Referendum))
	q := &m.Referenda[s.Referendum]
	switch {
	case c.certificate != nil && c.certificate.Version < droppedVersion: // it stands as it was made
		return 0, exact
	case c.certificate == nil || exact:
		return most, exact
	case office != q.District && q.Rule.IsArea(office):
		return min(most, c.certificate.droppedIn(office)), false
	}
	return min(most, c.certificate.Dropped), false
}

// Unserved returns the figure that every reader gives for those whom a seal's offices did not serve. It leaves out the voided
// ones, who have since taken paper or been cancelled. Under manifest 5 only the district's certificate tells of those.
func (c Canvass) Unserved(m *federation.Manifest, s *Seal) (unserved, voided uint64) {
	if voided = s.Voided; c.certificate != nil && s.Office == m.Referenda[s.Referendum].District {
		voided += c.gaveWay(m, s, s.Office)
	}
	return s.NotServed - voided, voided
}

// gaveWay counts those whom the seal has as not served, and whom a certificate takes off; see [DroppedMayGiveWay].
func (c Canvass) gaveWay(m *federation.Manifest, s *Seal, office int) uint64 {
	listed, exact := s.DroppedAt(m, office)
	if !exact || c.olderRules {
		return 0
	}
	dropped, _ := c.DroppedAt(m, s, office)
	return listed - dropped
}

func (c *Certificate) droppedIn(office int) uint64 {
	for _, area := range c.DroppedIn {
		if area.Office == office {
			return area.Ballots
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
	hasOnlySums := !countsDropped(b.m) && slices.ContainsFunc(b.m.Offices[b.Office].Children, isParent)
	return (hasOnlySums || !b.olderRules && DroppedMayGiveWay(b.m, b.Referendum)) && b.wordOnDropped().Dropped == 0
}

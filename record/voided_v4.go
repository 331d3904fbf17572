package record

import (
	"slices"

	"referendum/federation"
)

// Under manifest 5, a box below its floor seals at the online close, while its voters can still take a paper ballot. Its seal
// then has more dropped ballots than there are. Only the town's late orders tell how many gave way, and the district's office
// cannot read those. So officials work the number out and state it in their certificate, which an audit holds against the orders.

// DroppedMayGiveWay reports whether a referendum's seals can count a ballot as dropped whose voter has since voted on paper.
func DroppedMayGiveWay(m *federation.Manifest, referendum int) bool {
	return !countsDropped(m) && MayHaveLateOrders(m, referendum)
}

// Voided has, by town below its floor, how many of those whom it lists as not served were registered for paper or cancelled after its seal.
type Voided map[int]uint64

// MayHaveDropped returns the towns that can have a part in a seal's dropped ballots.
func (s *Seal) MayHaveDropped(m *federation.Manifest) []int {
	return slices.DeleteFunc(s.Towns(m), func(town int) bool { return !s.mayHaveDroppedAt(m, town) })
}

func (s *Seal) mayHaveDroppedAt(m *federation.Manifest, town int) bool {
	for _, child := range s.beneath {
		if m.Covers(child.Office, town) {
			return child.mayHaveDroppedAt(m, town)
		}
	}
	nearest := s.Office
	for _, slot := range s.Slots {
		if m.Covers(slot.Office, town) {
			nearest = slot.Office
		}
	}
	ballots, _ := s.DroppedAt(m, nearest)
	return ballots > 0
}

// word returns a certificate with nothing but the ballots that are still dropped, in the district and in each of its areas.
func (v Voided) word(m *federation.Manifest, s *Seal) *Certificate {
	stillDropped := func(office int) uint64 {
		ballots, _ := s.DroppedAt(m, office)
		for town, voided := range v {
			if m.Covers(office, town) && !s.lost(m, town) {
				ballots = less(ballots, voided)
			}
		}
		return ballots
	}
	word := &Certificate{Version: CertificateVersion, Dropped: stillDropped(s.Office)}
	for _, area := range m.Referenda[s.Referendum].Rule.Areas {
		word.DroppedIn = append(word.DroppedIn, AreaDropped{area.Office, stillDropped(area.Office)})
	}
	return word
}

// KnowVoided has a district's book go by the towns' late orders, in its next certificate and in what it advises.
func (b *Book) KnowVoided(s *Seal, v Voided) { b.known = v.word(b.m, s) }

// HidesDropped reports whether a certificate states fewer dropped ballots than the district's seal and the late orders leave.
func (c *Certificate) HidesDropped(m *federation.Manifest, s *Seal, v Voided) bool {
	if c.Version < lateOrdersVersion || !DroppedMayGiveWay(m, c.Referendum) || !s.knowsDropped(m, s.Office) {
		return false
	}
	least := v.word(m, s)
	return c.Dropped < least.Dropped || slices.ContainsFunc(least.DroppedIn, func(area AreaDropped) bool { return c.droppedIn(area.Office) < area.Ballots })
}

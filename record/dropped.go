package record

import (
	"fmt"

	"referendum/federation"
	"referendum/sig"
)

// A ballot is counted only if it can be hidden among a floor of others. A box that closes before it has
// that many saves no ballot at all, and lists everybody who had asked as not served. The ballots that its pool held are dropped.

const droppedKey, voidedKey = "dropped", "voided"

// countsDropped reports whether a vote's seals give the number of dropped ballots.
func countsDropped(m *federation.Manifest) bool { return m.Version >= federation.LineageVersion }

// MarksHeld reports whether a vote's sealed logs tell the voters whose ballots were held from the others who were not served.
func MarksHeld(m *federation.Manifest) bool { return countsDropped(m) }

// belowFloor returns how many voters a municipal office lists as not served, if its box never reached the floor.
func (t Tally) belowFloor() uint64 {
	if t.Tokens > 0 {
		return 0
	}
	return t.NotServed
}

// CountDropped fills in Dropped and Voided at a municipal office whose other counts are final. Of the listed voters, voided
// have lost their online vote to an order since the close, and dropped have not, and had a ballot in the pool.
func (t *Tally) CountDropped(m *federation.Manifest, dropped, voided uint64) {
	if countsDropped(m) {
		t.Dropped, t.Voided = min(t.belowFloor(), dropped), min(t.belowFloor(), voided)
	}
}

// Void notes which of those listed as not served have lost their online vote to an order since the close. It is called before Seal.
func (b *Box) Void(hasLost func(credential sig.PublicKey) bool) {
	for credential, l := range b.notServed {
		l.voided = hasLost(credential)
		b.notServed[credential] = l
	}
}

// DroppedAt returns the ballots that were dropped at or beneath the office whose tally it is. A seal of
// version 4 does not give their number, and exact is false if that does not follow from its other counts.
func (t Tally) DroppedAt(m *federation.Manifest, office int) (ballots uint64, exact bool) {
	switch {
	case !m.HasPools() || t.NotServed == 0:
		return 0, true
	case countsDropped(m):
		return t.Dropped, true
	case m.Offices[office].Municipal() || t.Tokens == 0:
		return t.belowFloor(), true
	}
	return t.NotServed, false
}

// DroppedAt is [Tally.DroppedAt] for the seal's office, or one of its children or areas. It also goes by the seal's
// slots, and by the seals that [SignedSeal.WithDropped] has found. An inexact result is the most that there can be.
func (s *Seal) DroppedAt(m *federation.Manifest, office int) (ballots uint64, exact bool) {
	tally, _ := s.tallyOf(office) // which is empty if it has failed
	if ballots, exact = tally.DroppedAt(m, office); exact {
		return ballots, true
	}
	if office == s.Office {
		return s.droppedInSlots(m)
	}
	for _, child := range s.beneath {
		if m.Covers(child.Office, office) {
			return child.DroppedAt(m, office)
		}
	}
	return ballots, false
}

func (s *Seal) droppedInSlots(m *federation.Manifest) (ballots uint64, exact bool) {
	exact = true
	for _, slot := range s.Slots {
		n, known := s.DroppedAt(m, slot.Office)
		ballots, exact = ballots+n, exact && known
	}
	return ballots, exact
}

// appendDropped appends that count and that of the voided ballots, each between two separators, unless it is zero.
func (t Tally) appendDropped(text []byte, before, after string) []byte {
	if t.Dropped > 0 {
		text = fmt.Appendf(text, "%s%s %d%s", before, droppedKey, t.Dropped, after)
	}
	if t.Voided > 0 {
		text = fmt.Appendf(text, "%s%s %d%s", before, voidedKey, t.Voided, after)
	}
	return text
}

// belowFloor reads one of those two counts.
func (p *textParser) belowFloor(key string) uint64 {
	if !countsDropped(p.m) || !p.has(key) {
		return 0
	}
	return p.key(key).number()
}

package federation_test

import (
	"fmt"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

// A holder's log was measured at 1,400 bytes for each ballot of such a vote, in large batches.
func TestAHoldersDiskAllowsForTheKeySetInEachBatch(t *testing.T) {
	const voters = 1000
	const measured = 1400 * voters * federation.MaxLanes
	spec := federationtest.Flat(voters, 30, 30, 30)
	var options []string
	for i := range federation.MaxOptions {
		options = append(options, fmt.Sprint("o", i))
	}
	for i := range federation.MaxLanes {
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: fmt.Sprint("q", i), Options: options})
	}
	m, holders := federationtest.New(spec).Manifest, 0
	for office := 1; office < len(m.Offices); office++ {
		if !m.HoldsFor(office, 0) {
			continue
		}
		own := m.Room(office) - federation.SpareRoom
		for other, o := range m.Offices {
			if slices.Contains(o.Keepers, office) {
				own -= m.LogSize(other)
			}
		}
		if holders++; own < 2*measured {
			t.Errorf("office %d asks for %d bytes beside its copies", office, own)
		}
		if first, later := m.OwnRoom(office, 0), m.OwnRoom(office, measured); first > 2*measured || later < measured {
			t.Errorf("office %d keeps %d bytes from its copies at first, and %d once its log is long", office, first, later)
		}
	}
	if holders == 0 {
		t.Error("there is no holder")
	}
}

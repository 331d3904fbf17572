package federation_test

import (
	"fmt"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

// A holder's log was measured at 1,400 bytes for each ballot of such a vote, in large batches.
func TestAHoldersDiskAllowsForTheKeySetInEachBatch(t *testing.T) {
	const voters = 1000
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
		if holders++; m.LogSize(office) < 1400*voters*federation.MaxLanes {
			t.Errorf("office %d expects %d bytes", office, m.LogSize(office))
		}
	}
	if holders == 0 {
		t.Error("there is no holder")
	}
}

package federation_test

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

func TestAnOfficeKeepsARelayWhenAnyOneOfficeIsDown(t *testing.T) {
	for _, spec := range []federationtest.Spec{federationtest.Flat(1, 2), federationtest.Flat(1, 2, 3), federationtest.Tree(1, 2, 1), federationtest.Tree(1, 1, 1)} {
		m := federationtest.New(spec).Manifest
		for _, office := range m.Offices {
			elsewhere := func(id federation.ReplicaID) bool { return id.Office != office.Relays[0].Office }
			if office.Municipal() && !slices.ContainsFunc(office.Relays, elsewhere) {
				t.Errorf("of %d offices, one has all of %s's relays: %v", len(m.Offices), office.ID, office.Relays)
			}
		}
	}
}

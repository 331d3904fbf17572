package federation_test

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

func TestKeepersAreInOtherOfficesAndKnowWhomTheyServe(t *testing.T) {
	for towns := 1; towns < 14; towns++ {
		spec := federationtest.Flat(slices.Repeat([]int{1}, towns)...)
		spec.Replicas = 3 + 2*(towns%2)
		m := federationtest.New(spec).Manifest
		for office := range m.Offices {
			keepers, found := m.KeeperReplicas(office), 0
			for other := range m.Offices {
				for replica := range spec.Replicas {
					id := federation.ReplicaID{Office: other, Replica: replica}
					serves := slices.Contains(m.KeptBy(id), office)
					if serves != slices.Contains(keepers, id) || serves && other == office {
						t.Errorf("of %d offices, %d has the keepers %v, and %v serves %v", towns+1, office, keepers, id, m.KeptBy(id))
					}
					if serves {
						found++
					}
				}
			}
			if found != len(keepers) || found < spec.Replicas*min(towns, 3) || found != spec.Replicas*len(m.KeeperOffices(office)) ||
				office != m.Top && !slices.Contains(m.KeeperOffices(office), m.Top) {
				t.Errorf("of %d offices, %d has the keepers %v", towns+1, office, keepers)
			}
		}
	}
}

package federation_test

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

func TestWitnessesAreInOtherOfficesAndKnowWhomTheyServe(t *testing.T) {
	for towns := 1; towns < 14; towns++ {
		spec := federationtest.Flat(slices.Repeat([]int{1}, towns)...)
		spec.Replicas = 3 + 2*(towns%2)
		m := federationtest.New(spec).Manifest
		for office := range m.Offices {
			witnesses, found := m.Witnesses(office), 0
			for other := range m.Offices {
				for replica := range spec.Replicas {
					id := federation.ReplicaID{Office: other, Replica: replica}
					serves := slices.Contains(m.Witnessed(id), office)
					if serves != slices.Contains(witnesses, id) || serves && other == office {
						t.Errorf("of %d offices, %d has the witnesses %v, and %v serves %v", towns+1, office, witnesses, id, m.Witnessed(id))
					}
					if serves {
						found++
					}
				}
			}
			if found != len(witnesses) || found < spec.Replicas*min(towns, 3) || found != spec.Replicas*len(m.WitnessOffices(office)) ||
				office != m.Top && !slices.Contains(m.WitnessOffices(office), m.Top) {
				t.Errorf("of %d offices, %d has the witnesses %v", towns+1, office, witnesses)
			}
		}
	}
}

package federation_test

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

func TestAnyTwoMajoritiesOfHoldersShareOne(t *testing.T) {
	for towns := 1; towns <= 9; towns++ {
		m := federationtest.New(federationtest.Flat(make([]int, towns)...)).Manifest
		for office := range towns {
			holders := m.Holders(office)
			if len(holders) != min(towns, federation.MaxHolders) || m.HoldsFor(office, office) || !m.MostHolders(office, holders) {
				t.Fatalf("of %d towns, %d has the holders %v", towns, office, holders)
			}
			for chosen := range 1 << len(holders) {
				var some, rest []int
				for i, holder := range holders {
					if chosen>>i&1 == 1 {
						some = append(some, holder)
					} else {
						rest = append(rest, holder)
					}
				}
				if m.MostHolders(office, some) == m.MostHolders(office, rest) {
					t.Errorf("of %d towns, exactly one of %v and %v must speak for %d", towns, some, rest, office)
				}
			}
		}
	}
}

func TestTheLargestBatchFollowsFromBatchAndFloor(t *testing.T) {
	for _, c := range [][3]int{{100, 30, 120}, {24, 20, 50}, {190, 30, 200}, {100, 100, 200}} {
		spec := federationtest.Flat(1)
		spec.Mixing = federation.DefaultMixing()
		spec.Mixing.Batch, spec.Mixing.Floor = c[0], c[1]
		if x := federationtest.New(spec).Manifest.Mixing; !slices.Equal(c[:], []int{x.Batch, x.Floor, x.Largest}) {
			t.Errorf("got %+v, want %v", x, c)
		}
	}
}

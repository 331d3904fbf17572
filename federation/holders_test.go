package federation_test

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

func TestAnyTwoMajoritiesOfRecordersShareOne(t *testing.T) {
	for towns := 1; towns <= 9; towns++ {
		m := federationtest.New(federationtest.Flat(make([]int, towns)...)).Manifest
		for office := range towns {
			holders, want := m.Recorders(office), min(towns, federation.MaxHolders)
			if towns >= federation.MaxKeepers {
				want = federation.MaxKeepers
			}
			if len(holders) != want || !slices.Equal(holders[:min(towns, federation.MaxHolders)], m.Holders(office)) || m.HoldsFor(office, office) || !m.MostRecorders(office, holders) {
				t.Fatalf("of %d towns, %d has the holders %v", towns, office, holders)
			}
			expectOneSideToSpeak(t, m, office)
		}
	}
}

// expectOneSideToSpeak splits an office's recorders in every way.
func expectOneSideToSpeak(t *testing.T, m *federation.Manifest, office int) {
	holders := m.Recorders(office)
	for chosen := range 1 << len(holders) {
		var some, rest []int
		for i, holder := range holders {
			if chosen>>i&1 == 1 {
				some = append(some, holder)
			} else {
				rest = append(rest, holder)
			}
		}
		if len(some) == 3 && len(rest) == 3 {
			if m.MostRecorders(office, some) {
				t.Errorf("three of six speak for %d", office)
			}
		} else if m.MostRecorders(office, some) == m.MostRecorders(office, rest) {
			t.Errorf("exactly one of %v and %v must speak for %d", some, rest, office)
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

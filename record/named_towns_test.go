package record_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// randomFilling has a fifth of the offices fail. All parents have heard of the withdrawn towns.
func randomFilling(rng *rand.Rand, f *federationtest.Federation, office int, withdrawn []int) record.Filling {
	m := f.Manifest
	if office != m.Top && rng.IntN(5) == 0 {
		return rt.Failed(f, 0, office, "flooded")
	}
	if m.Offices[office].Municipal() {
		seal := *rt.Sealed(f, 0, office, 0, 0, 0).Seal.Seal
		if slices.Contains(withdrawn, office) {
			seal.Withdrawn = seal.Electorate
		}
		return record.Filling{Seal: rt.Sign(f, &seal)}
	}
	var slots []record.Filling
	for _, child := range m.Offices[office].Children {
		slots = append(slots, randomFilling(rng, f, child, withdrawn))
	}
	return record.Filling{Seal: rt.Sign(f, must.Get(record.Combine(m, 0, office, slots, withdrawn...)))}
}

// Any towns are withdrawn, and any offices fail. What the total says of an office is true, and under today's manifest it always says.
func TestATotalTellsWhereTheVoteWasWithdrawn(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(75, 0))
	for _, version := range []int{federation.LineageVersion, federation.Version} {
		spec := federationtest.Tree(40, 2, 2)
		spec.Version = version
		f := federationtest.New(spec)
		m := f.Manifest
		for range 60 {
			var withdrawn []int
			for office := range m.Offices {
				if m.Offices[office].Municipal() && rng.IntN(2) == 0 {
					withdrawn = append(withdrawn, office)
				}
			}
			total := randomFilling(rng, f, m.Top, withdrawn).Seal
			for office := range m.Offices {
				want := 40 * uint64(len(slices.DeleteFunc(slices.Clone(withdrawn), func(town int) bool { return !m.Covers(office, town) })))
				if got, known := total.WithdrawnUnder(m, office); known && got != want || !known && record.NamesTowns(m) {
					t.Fatalf("of %s it tells %d (%v), want %d:\n%s", m.Offices[office].ID, got, known, want, total.Statement.Body)
				}
			}
			wentOn := slices.ContainsFunc(total.Towns(m), func(town int) bool { return !slices.Contains(withdrawn, town) })
			if total.WithdrawnEverywhere(m) != (withdrawn != nil && !wentOn) {
				t.Fatalf("it errs on whether the vote went on anywhere:\n%s", total.Statement.Body)
			}
		}
	}
}

func TestATownThatStartedBeforeTheVoteOpenedWasNotInterrupted(t *testing.T) {
	t.Parallel()
	m := federationtest.New(federationtest.Flat(40)).Manifest
	opens := m.Referenda[0].Opens
	for over, towns := range map[time.Duration]int{-time.Second: 0, 999 * time.Millisecond: 0, time.Second: 1} {
		seal := record.Seal{Evening: record.Evening{Interruptions: []record.Interruption{{From: opens.Add(-time.Minute), To: opens.Add(over)}}}}
		if got := seal.InterruptedTowns(m); len(got) != towns {
			t.Errorf("an interruption that ends %v after the opening names %v", over, got)
		}
	}
}

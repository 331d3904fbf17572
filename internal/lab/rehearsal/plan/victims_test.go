package plan

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/merkle"
)

// Scenarios name their victims. If freeze chose other holders, they would pass and strike nobody who matters.
func TestScenariosStrikeTheHoldersThatTheyMeanTo(t *testing.T) {
	for _, test := range []struct {
		scenario, town string
		holders        []string
	}{
		{"all-relays-dead", "B", []string{"X", "Z"}},
		{"long-line-failover", "A", []string{"X", "Z"}},
		{"offices-restored", "A", []string{"H"}},
		{"offices-wiped", "A", []string{"H"}},
		{"restore-unnoticed", "A", []string{"W1", "W2"}},
		{"stale-line-note", "A", []string{"W1", "W2"}},
	} {
		s := planOf(t, "faults/"+test.scenario, "any 4").Scenario
		roots := Roots{Rolls: map[string]Root{}}
		for i, office := range s.Offices {
			roots.Rolls[office.ID] = Root{Size: office.Electorate, Hash: merkle.Hash{byte(i)}}
		}
		m := must.Get(must.Get(New(s, []Host{Local()})).Manifest(roots, time.Date(2030, 5, 1, 12, 0, 0, 0, time.UTC)))
		holders := m.Holders(must.Get(s.OfficeIndex(test.town)))
		for _, id := range test.holders {
			if !slices.Contains(holders, must.Get(s.OfficeIndex(id))) {
				t.Errorf("in %s, %s is no holder of %s", test.scenario, id, test.town)
			}
		}
	}
}

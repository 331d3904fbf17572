package replica_test

import (
	"testing"

	"referendum/internal/lab/simulation/world"
)

// TestStormsAmongSixKeepers plays each storm of the smaller federations in one of seven offices. By default it takes a share of the seeds.
func TestStormsAmongSixKeepers(t *testing.T) {
	for name, c := range map[string]struct {
		oneIn uint64
		play  func(t *testing.T, seed uint64)
	}{
		"all faults":   {6, func(t *testing.T, seed uint64) { stormIn(t, newGroupIn(t, seed, sixKeepers), true) }},
		"every office": {20, func(t *testing.T, seed uint64) { stormInEveryOfficeOf(t, seed, sixKeepers) }},
		"joint loss":   {6, func(t *testing.T, seed uint64) { jointLossIn(t, newGroupIn(t, seed, sixKeepers)) }},
		"liar":         {10, func(t *testing.T, seed uint64) { newForger(t, seed, sixKeepers).storm(t) }},
		"twins":        {6, func(t *testing.T, seed uint64) { newGroupIn(t, seed, sixKeepers).replaceRunningMachines() }},
	} {
		t.Run(name, func(t *testing.T) { shareOfSeeds(c.oneIn).Each(t, c.play) })
	}
}

func shareOfSeeds(oneIn uint64) *world.Seeds {
	if seeds != defaultSeeds {
		return &seeds
	}
	return &world.Seeds{From: seeds.From, To: seeds.To / oneIn}
}

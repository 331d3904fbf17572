package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation/federationtest"
)

// A writer's last two lists and a reader's have the one in common that was the last to count.
func TestEveryReadingMeetsEveryNoteInEnoughOffices(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, towns := range []int{1, 2, 3, 5} {
		p := newPanel(federationtest.New(federationtest.Flat(slices.Repeat([]int{40}, towns)...)).Manifest, 0)
		some := func(of int, share float64) (s set) {
			for i := range of {
				s = s.with(i, random.Float64() < share)
			}
			return s
		}
		anyList := func() list {
			return list{absence: absence{some(len(p.offices), 0.2), some(len(p.panelists), 0.25)}}
		}
		met := 0
		for range 30_000 {
			shared, writers, readers := anyList(), some(len(p.panelists), 0.75), some(len(p.panelists), 0.75)
			ofWriter := lists{shared, []list{shared, anyList()}[random.IntN(2)]}.roster()
			ofReader := lists{shared, []list{shared, anyList()}[random.IntN(2)]}.roster()
			d := p.depthFor(random.IntN(2) == 0)
			if !p.written(func(w panelist) bool { return writers.has(w.place) }, ofWriter, d) ||
				!p.read(func(w panelist) bool { return readers.has(w.place) }, ofReader, d) {
				continue
			}
			// Only a majority is sure to have a sound disk.
			if met++; p.spread(func(w panelist) bool { return (writers & readers).has(w.place) }).most.len() < int(d) {
				t.Fatalf("at depth %d, %b write by %+v and %b read by %+v", d, writers, ofWriter, readers, ofReader)
			}
		}
		if met < 3000 {
			t.Errorf("with %d towns, only %d pairs were tried", towns, met)
		}
	}
}

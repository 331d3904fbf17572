package federation

import (
	"cmp"
	"slices"
)

// votersPerRelay is the electorate for which an office gets one relay.
const votersPerRelay = 40_000

// A candidate is a replica that can serve as a relay.
type candidate struct {
	id       ReplicaID
	province int
	load     uint64 // voters that it serves so far, its own office's included
}

// assignRelays gives every municipal office its relays. The result depends on
// the offices alone, so the same draft always freezes to the same manifest.
func assignRelays(offices []Office) {
	municipal := largestFirst(offices)
	var candidates []candidate
	for i := range offices {
		// A lone municipal office has only the offices above it to turn to.
		if office := &offices[i]; office.Municipal() || len(municipal) == 1 {
			for replica := range office.Replicas {
				candidates = append(candidates, candidate{ReplicaID{i, replica}, office.Parent, office.Electorate})
			}
		}
	}
	// Large offices choose first, and the many small ones then even things out.
	taken := make([]int, len(offices))
	for _, i := range municipal {
		clear(taken)
		chooseRelays(offices, i, candidates, taken)
	}
}

// chooseRelays picks one office's relays, counting in taken how many come from
// each other office.
func chooseRelays(offices []Office, self int, candidates []candidate, taken []int) {
	office := &offices[self]
	wanted := min(max((office.Electorate+votersPerRelay-1)/votersPerRelay, MinRelays), MaxRelays)
	// A fallback is of use only if it fails apart from the relay before it, and
	// an office is least likely to share its records with a distant one. Replica
	// 0 usually leads its own office.
	better := func(a, b *candidate) bool {
		return cmp.Or(
			taken[a.id.Office]-taken[b.id.Office],
			oneIf(a.province == office.Parent)-oneIf(b.province == office.Parent),
			oneIf(a.id.Replica == 0)-oneIf(b.id.Replica == 0),
			cmp.Compare(a.load, b.load),
		) < 0
	}
	for range wanted {
		var best *candidate
		for i := range candidates {
			c := &candidates[i]
			if c.id.Office != self && (best == nil || better(c, best)) && !slices.Contains(office.Relays, c.id) {
				best = c
			}
		}
		if best == nil {
			return
		}
		office.Relays = append(office.Relays, best.id)
		taken[best.id.Office]++
		best.load += office.Electorate/wanted + 1
	}
}

func largestFirst(offices []Office) []int {
	var municipal []int
	for i := range offices {
		if offices[i].Municipal() {
			municipal = append(municipal, i)
		}
	}
	slices.SortStableFunc(municipal, func(a, b int) int {
		return cmp.Compare(offices[b].Electorate, offices[a].Electorate)
	})
	return municipal
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

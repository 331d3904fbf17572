package federation

import (
	"cmp"
	"slices"
)

const (
	// votersPerRelay is the electorate for which an office gets one relay.
	votersPerRelay = 40_000
	// A relay costs much the same with one small office as with several, so they
	// share: up to officesPerRelay, whose final batches all come at once, and up
	// to one in sharingOffices of all, so that no relay sees or fails many.
	officesPerRelay = 6
	sharingOffices  = 4
)

// A candidate is a replica that can serve as a relay.
type candidate struct {
	id       ReplicaID
	province int
	load     uint64 // voters that it serves so far, its own office's included
	offices  int    // that it relays for
}

// misfit is least for the relay that more voters would fill best. After those
// with room come all other replicas, the idlest first.
func (c *candidate) misfit(voters uint64, maxOffices int) uint64 {
	if 0 < c.offices && c.offices < maxOffices && c.load+voters <= votersPerRelay {
		return votersPerRelay - c.load - voters
	}
	return votersPerRelay + c.load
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
				candidates = append(candidates, candidate{id: ReplicaID{i, replica}, province: office.Parent, load: office.Electorate})
			}
		}
	}
	// Large offices choose first, and the many small ones then even things out.
	taken := make([]int, len(offices))
	for _, i := range municipal {
		clear(taken)
		chooseRelays(offices, i, candidates, taken, min(officesPerRelay, len(municipal)/sharingOffices))
	}
}

// chooseRelays picks one office's relays, counting in taken how many come from
// each other office.
func chooseRelays(offices []Office, self int, candidates []candidate, taken []int, maxOffices int) {
	office := &offices[self]
	wanted := min(max((office.Electorate+votersPerRelay-1)/votersPerRelay, MinRelays), MaxRelays)
	share := office.Electorate/wanted + 1
	// A fallback is of use only if it fails apart from the relay before it, and
	// an office is least likely to share its records with a distant one. Replica
	// 0 usually leads its own office.
	better := func(a, b *candidate) bool {
		return cmp.Or(
			taken[a.id.Office]-taken[b.id.Office],
			oneIf(a.province == office.Parent)-oneIf(b.province == office.Parent),
			oneIf(a.id.Replica == 0)-oneIf(b.id.Replica == 0),
			cmp.Compare(a.misfit(share, maxOffices), b.misfit(share, maxOffices)),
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
		best.load += share
		best.offices++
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

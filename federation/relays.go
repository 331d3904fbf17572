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
	host     int    // the same for all on one host
	voters   uint64 // of its own office
	offices  int    // that it relays for so far
}

// assignRelays gives every municipal office its relays. The result depends on
// the offices alone, so the same draft always freezes to the same manifest.
func assignRelays(offices []Office, operators Operators) {
	municipal := largestFirst(offices)
	var candidates []candidate
	hosts := numberHosts(offices)
	for i := range offices {
		// Relays must lie in two offices to outlast the failure of one. Where there are not
		// two other municipal ones, those above help out.
		if office := &offices[i]; office.Municipal() || len(municipal) <= 2 {
			for replica := range office.Replicas {
				candidates = append(candidates, candidate{id: ReplicaID{i, replica}, province: office.Parent, host: hosts[i][replica], voters: office.Electorate})
			}
		}
	}
	// Large offices choose first, so that they get the replicas with the least to do.
	fromOffice := make([]int, len(offices))
	for _, i := range municipal {
		clear(fromOffice)
		chooseRelays(&offices[i], i, candidates, fromOffice, operators)
	}
}

// chooseRelays picks one office's relays, counting in fromOffice how many come
// from each other office. It takes none that the office's own operator runs.
func chooseRelays(office *Office, self int, candidates []candidate, fromOffice []int, operators Operators) {
	var withNumber [MaxReplicas]int
	var own []int
	for _, c := range candidates {
		if c.id.Office == self {
			own = append(own, c.host)
		}
	}
	// Relays are of use to each other only if they fail apart, and an office is
	// least likely to share its records with a distant one, on a host of its own.
	better := func(a, b *candidate) bool {
		return cmp.Or(
			fromOffice[a.id.Office]-fromOffice[b.id.Office],
			oneIf(slices.Contains(own, a.host))-oneIf(slices.Contains(own, b.host)),
			withNumber[a.id.Replica]-withNumber[b.id.Replica],
			oneIf(a.province == office.Parent)-oneIf(b.province == office.Parent),
			a.offices-b.offices,
			cmp.Compare(a.voters, b.voters),
		) < 0
	}
	takeBest := func(fit func(host int) bool) {
		var best *candidate
		for i := range candidates {
			c := &candidates[i]
			if fit(c.id.Office) && (best == nil || better(c, best)) && !slices.Contains(office.Relays, c.id) {
				best = c
			}
		}
		if best != nil {
			office.Relays = append(office.Relays, best.id)
			fromOffice[best.id.Office]++
			withNumber[best.id.Replica]++
			best.offices++
		}
	}
	for range min(max((office.Electorate+votersPerRelay-1)/votersPerRelay, MinRelays), MaxRelays-1) {
		takeBest(func(host int) bool { return !operators.same(host, self) })
	}
	// Every office can lose a replica and go on. Only with two relays in one office
	// is one of them sure to be left when that happens everywhere at once.
	if slices.Max(fromOffice) == 1 {
		takeBest(func(host int) bool { return fromOffice[host] > 0 })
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

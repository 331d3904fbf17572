package voter

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/timing"
)

func TestAddedDoorsLeaveAllServersAboutEquallyBusy(t *testing.T) {
	const voters = 4000
	for _, doors := range []int{1, 2, 4, 12} {
		spec := federationtest.Flat(40)
		spec.Offices[0].Doors = doors
		m, random := federationtest.New(spec).Manifest, rand.New(rand.NewPCG(1, 2))
		load := append([]float64{leaderLoad, followerLoad, followerLoad}, make([]float64, doors)...)
		for range voters {
			d := newDialer(m, 0, random.Uint64, nil)
			load[d.replicas[d.next].Replica] += 1.0 / voters
			tried := slices.Compact(slices.SortedFunc(slices.Values(d.replicas), func(a, b federation.ReplicaID) int { return a.Replica - b.Replica }))
			if len(tried) != len(d.replicas) || len(tried) != 3+min(doors, timing.DoorsTried) || tried[2].Replica != 2 {
				t.Fatalf("with %d doors a voter tries %v", doors, d.replicas)
			}
		}
		for server, idle := range append([]float64{leaderLoad, followerLoad, followerLoad}, make([]float64, doors)...) {
			if want := max(idle, load[3]); math.Abs(load[server]-want) > 0.04 {
				t.Errorf("with %d doors the loads are %.2f", doors, load)
			}
		}
	}
}

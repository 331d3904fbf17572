package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/replica"
)

// stormFederations have two to six offices, and so from one keeper office to four.
var stormFederations = func() (all []*federationtest.Federation) {
	for _, shape := range [][2]int{{1, 3}, {1, 3}, {2, 3}, {2, 3}, {3, 3}, {5, 3}, {1, 5}, {2, 5}} {
		all = append(all, newFederation(shape[0], shape[1]))
	}
	return all
}()

// TestStormInEveryOffice has offices that are each other's keepers, and strikes them all at once.
func TestStormInEveryOffice(t *testing.T) {
	seeds := seeds
	if seeds == defaultSeeds {
		seeds.To /= 4
	}
	seeds.Each(t, stormInEveryOffice)
}

func stormInEveryOffice(t *testing.T, seed uint64) {
	stormInEveryOfficeOf(t, seed, stormFederations[seed%uint64(len(stormFederations))])
}

func stormInEveryOfficeOf(t *testing.T, seed uint64, f *federationtest.Federation) {
	w := world.New(seed, federationtest.Opens)
	if *trace {
		w.Trace(t.Output())
	}
	groups, offices := startEveryOffice(t, w, f)
	w.Run(w.Between(0, 200*time.Millisecond))
	gap := world.Pick(w, []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond})
	storm := w.NewStorm(offices, gap*time.Duration(1+w.Rand.IntN(4)), statusOf)
	storm.Worsen()
	storm.Widen()
	storm.Overlap = len(f.Manifest.KeeperOffices(0)) >= 3
	for n := range 80 {
		w.Run(w.Between(0, 2*gap))
		g := world.Pick(w, groups)
		for i := range g.machines {
			g.propose(i, fmt.Sprintf("entry %d at %d", n, i))
		}
	}
	storm.End()
	storm.Revive()
	w.Run(5 * time.Second)
	for _, g := range groups {
		g.expectToGoOn()
		for _, err := range g.errs {
			if !errors.Is(err, world.ErrDisk) && !errors.Is(err, disklog.ErrDamaged) && !errors.Is(err, replica.ErrOutdated) {
				t.Errorf("a replica stopped: %v", err)
			}
		}
	}
}

func (g *group) says(reason string) bool {
	return slices.ContainsFunc(g.machines, func(m *world.Machine) bool {
		return m.Program() != nil && strings.Contains(statusOf(m.Program()).Waiting, reason)
	})
}

func startEveryOffice(t *testing.T, w *world.World, f *federationtest.Federation) (groups []*group, offices [][]*world.Machine) {
	for office, o := range f.Manifest.Offices {
		g := &group{World: w, t: t, office: office, leaders: map[uint64]int{}, proposed: map[string]uint64{}}
		for i := range o.Replicas {
			g.machines = append(g.machines, g.add(f, federation.ReplicaID{Office: office, Replica: i}))
		}
		groups, offices = append(groups, g), append(offices, g.machines)
	}
	for _, g := range groups {
		for _, id := range f.Manifest.KeeperReplicas(g.office) {
			g.keepers = append(g.keepers, offices[id.Office][id.Replica])
		}
	}
	start(slices.Concat(offices...)...)
	return groups, offices
}

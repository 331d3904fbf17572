package simulation_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation/world"
)

// A route is the way between a replica and another, or between a replica and a whole office.
type route struct {
	from *world.Machine
	to   []*world.Machine
}

// breakRoutes loses all messages on some routes, in both directions.
func breakRoutes(v *twoPolls, routes ...route) {
	broken := map[[2]federation.ReplicaID]bool{}
	for _, r := range routes {
		for _, to := range r.to {
			broken[[2]federation.ReplicaID{r.from.ID, to.ID}], broken[[2]federation.ReplicaID{to.ID, r.from.ID}] = true, true
		}
	}
	v.Drop = func(e world.Event) bool { return broken[[2]federation.ReplicaID{e.Machine, e.Peer}] }
}

func followersOf(v *twoPolls, office int) (followers []*world.Machine) {
	for _, m := range v.Offices[office] {
		if m != v.Leader(office) {
			followers = append(followers, m)
		}
	}
	return followers
}

func TestBrokenRoutesHoldNoCountBack(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(v *twoPolls, parent []*world.Machine){
		"two replicas of the district miss a province": func(v *twoPolls, parent []*world.Machine) {
			district := v.Offices[v.top]
			breakRoutes(v, route{district[0], parent}, route{district[1], parent})
		},
		"a town's leader misses a follower and the parent": func(v *twoPolls, parent []*world.Machine) {
			breakRoutes(v, route{v.Leader(leaf), parent}, route{v.Leader(leaf), followersOf(v, leaf)[:1]})
		},
		"the town and the parent each lack a replica, and one route is broken": func(v *twoPolls, parent []*world.Machine) {
			town, above := followersOf(v, leaf), followersOf(v, parent[0].ID.Office)
			town[0].Kill()
			above[0].Kill()
			breakRoutes(v, route{town[1], above[1:]})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newTwoPolls(t, 1, plannedPaperClose)
			passUntil(v.Simulation, heldCloses+4*time.Second)
			strike(v, v.Offices[v.Federation.Office("P")])
			v.expectNothingOutUntil(plannedPaperClose)
			v.must(v.Await("the total", 10*time.Second, func() bool { return v.Seal(v.top, 0) != nil }))
		})
	}
}

// That replica never learns its office's time, since it has no majority.
func TestALoneReplicaOfAFailedProvinceHoldsNoTownBack(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	province := v.Federation.Office("P")
	passUntil(v.Simulation, heldCloses+4*time.Second)
	killOffice(v.Simulation, province)
	for passUntil(v.Simulation, plannedPaperClose); v.Seal(v.top, 0) == nil && v.Now() < laterPaperClose; v.Pass(time.Second / 2) {
		declare(v.Simulation, province)
	}
	if v.Pass(time.Second); v.Seal(leaf, 0) != nil {
		t.Fatal("M has sealed before the replica could hold it back")
	}
	v.Offices[province][0].Start()
	v.must(v.Await("the seal of M", time.Minute, func() bool { return v.Seal(leaf, 0) != nil }))
}

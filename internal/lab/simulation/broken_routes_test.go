package simulation_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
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

// askFollowers repeats a request to all replicas but the leader, as officials do who cannot reach that one.
func askFollowers(v *twoPolls, what string, office int, ask func(simulation.Node) (bool, error)) {
	v.t.Helper()
	askFor(v, 5*time.Second, what, followersOf(v, office), ask)
}

// askAcrossHandover leaves time to find that a route is broken, and to move the lead.
func askAcrossHandover(v *twoPolls, what string, replicas []*world.Machine, ask func(simulation.Node) (bool, error)) {
	v.t.Helper()
	askFor(v, 10*time.Second, what, replicas, ask)
}

// askFor repeats a request until all of some replicas confirm it.
func askFor(v *twoPolls, limit time.Duration, what string, replicas []*world.Machine, ask func(simulation.Node) (bool, error)) {
	v.t.Helper()
	for end := v.Now() + limit; v.Now() < end; v.Pass(100 * time.Millisecond) {
		confirmed := 0
		each(replicas, func(m *world.Machine) {
			m.Turn(func() {
				if done, _ := ask(simulation.NodeOn(m)); done {
					confirmed++
				}
			})
		})
		if confirmed == len(replicas) {
			return
		}
	}
	v.t.Errorf("%s has not taken effect", what)
}

func TestOfficialsNeedNoRouteToTheLeader(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	passUntil(v.Simulation, heldCloses+2*time.Second)
	extension := v.extension(v.village, plannedPaperClose+5*time.Second, true)
	askFollowers(v, "an extension", v.village, func(n simulation.Node) (bool, error) { return n.Order(extension) })
	v.must(v.Await("the total", time.Minute, func() bool { return v.Seal(v.top, 0) != nil }))
	filing := recordtest.Returned(v.Federation, recordtest.PaperCount(v.Federation, "M", 0, 0, 0))
	askFollowers(v, "a return", leaf, func(n simulation.Node) (bool, error) { return n.File(filing) })
}

func TestATownNeedsNoRouteToTheLeadersAboveIt(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	province := v.Federation.Office("P")
	v.Pass(5 * time.Second)
	breakRoutes(v, route{v.Leader(province), v.Offices[leaf]}, route{v.Leader(v.top), slices.Concat(v.Offices[leaf], v.Offices[v.village])})
	v.must(v.order(v.village, recordtest.Signed(v.Federation, must.Get(record.NewWithdrawal(v.Manifest, v.village, record.Withdrawal{Reason: "A misprint"})))))
	atTop := func(is func(simulation.Node) bool) func() bool {
		return func() (holds bool) {
			m := v.Leader(v.top)
			m.Turn(func() { holds = is(simulation.NodeOn(m)) })
			return holds
		}
	}
	if err := v.Await("the withdrawal", 10*time.Second, atTop(func(n simulation.Node) bool { return len(n.Status().Referenda[0].WithdrawnAt) > 0 })); err != nil {
		t.Error(err)
	}
	v.must(v.Await("the return at M", 2*time.Minute, v.fileInM))
	v.must(v.Await("the return at the district", 20*time.Second, atTop(func(n simulation.Node) bool {
		_, filings, _ := n.PaperTotal(0)
		return len(filings) > 0
	})))
}

// leaveOutUnseen signs an order as officials do who cannot reach the town's leader. It returns a function that
// repeats the order to some replicas for ten seconds, and gives the first answer that is final.
func leaveOutUnseen(s *simulation.Simulation, keeper int) func(...*world.Machine) (bool, error) {
	l := *leaveOutOrder(s, leaf, keeper, time.Hour).LeaveOut
	l.Occasions[s.Leader(leaf).ID.Replica] = 0
	order := recordtest.Signed(s.Federation, must.Get(record.NewLeaveOut(s.Manifest, leaf, l)))
	return func(replicas ...*world.Machine) (done bool, err error) {
		for range 10 {
			for _, m := range replicas {
				if m.Turn(func() { done, err = simulation.NodeOn(m).Order(order) }); done || err != nil {
					return done, err
				}
			}
			s.Pass(time.Second)
		}
		return false, nil
	}
}

// newTownOfTwoKeepers also returns the town's followers, and the keeper that is not its parent.
func newTownOfTwoKeepers(t *testing.T) (_ *simulation.Simulation, followers []*world.Machine, keeper int) {
	f := federationtest.New(newSpec(1, 3, 40, []int{3}, 1, hours{0, 2 * time.Minute}))
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: f})
	s.Pass(2 * time.Second)
	return s, slices.DeleteFunc(slices.Clone(s.Offices[leaf]), func(m *world.Machine) bool { return m == s.Leader(leaf) }), f.Office("N1")
}

func TestFollowersGiveTheLeadersRefusalToLeaveOutAKeeper(t *testing.T) {
	t.Parallel()
	s, followers, keeper := newTownOfTwoKeepers(t)
	if _, err := leaveOutUnseen(s, keeper)(followers...); !errors.Is(err, api.ErrRefused) || !strings.Contains(err.Error(), replica.ErrKeeperIsThere.Error()) {
		t.Errorf("an order for a keeper that runs gives %v", err)
	}
}

func TestAnOrderToLeaveOutAKeeperNeedsNoRouteToTheLeader(t *testing.T) {
	t.Parallel()
	s, followers, gone := newTownOfTwoKeepers(t)
	killOffice(s, gone)
	s.Pass(5 * time.Second)
	give := leaveOutUnseen(s, gone)
	if done, err := give(followers[0]); done || err != nil || len(simulation.NodeOn(s.Leader(leaf)).Status().LeftOut) > 0 {
		t.Fatalf("the word of one replica, which may have an old order, is enough: %t, %v", done, err)
	}
	if done, err := give(followers...); !done {
		t.Fatalf("the order is not carried out: %v", err)
	}
	voteAll(t, s, addHonest(s, 40, 0, time.Second), 20*time.Second)
}

// Clients ask all replicas side by side, and stop once a majority has answered.
func TestClientsThatAreServedMoveNoLead(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	v.Pass(5 * time.Second)
	leader := v.Leader(v.village)
	breakRoutes(v, route{leader, followersOf(v, v.village)[:1]})
	askAll := func(ask func(simulation.Node)) {
		for range 3 {
			each(v.Offices[v.village], func(m *world.Machine) { m.Turn(func() { ask(simulation.NodeOn(m)) }) })
			v.Pass(200 * time.Millisecond)
		}
	}
	for place := 30; place < 38; place++ {
		credential := v.Federation.Rolls[v.village].Key(place)
		order := recordtest.Signed(v.Federation, must.Get(record.NewCancellation(v.Manifest, v.village, record.Cancellation{Credential: credential, Cause: record.Died})))
		askAll(func(n simulation.Node) { _, _ = n.Rights(credential) })
		askAll(func(n simulation.Node) { _, _ = n.Order(order) })
		if v.Leader(v.village) != leader {
			t.Fatalf("the lead has moved by the order for resident %d", place)
		}
		if cancelled, _ := simulation.NodeOn(leader).Cancellation(credential); cancelled == nil {
			t.Fatalf("resident %d is not cancelled", place)
		}
	}
}

// strand breaks the route between an office's leader and one follower, and those from the leader to some others.
func strand(v *twoPolls, office int, others ...*world.Machine) route {
	return route{v.Leader(office), append(followersOf(v, office)[:1], others...)}
}

func TestAnExtensionIsNotedWhereAFollowerIsStranded(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	v.Pass(5 * time.Second)
	parent := v.Federation.Office("Q")
	followers, extension := followersOf(v, parent), v.extension(v.village, plannedPaperClose+5*time.Second, true)
	breakRoutes(v, strand(v, parent))
	v.must(v.order(v.village, extension))
	askAcrossHandover(v, "the announcement", followers, func(n simulation.Node) (bool, error) {
		return n.Notify(record.Announcement{Office: v.village, Order: extension})
	})
}

func TestATownExtendsWhereItsHoldersFollowersAreStranded(t *testing.T) {
	t.Parallel()
	v := newTwoPolls(t, 1, plannedPaperClose)
	v.Pass(5 * time.Second)
	var routes []route
	for _, holder := range v.Manifest.Recorders(v.village) {
		routes = append(routes, strand(v, holder, v.Offices[v.village]...))
	}
	breakRoutes(v, routes...)
	extension := v.extension(v.village, plannedPaperClose+5*time.Second, true)
	askAcrossHandover(v, "the extension", v.Offices[v.village], func(n simulation.Node) (bool, error) { return n.Order(extension) })
}

package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
)

// However slow some disks are, an office that loses its leader serves again after a bounded number of their syncs.
func TestSlowDisksElectALeader(t *testing.T) {
	slow := map[string]func(*group) []*world.Machine{
		"the first follower": func(g *group) []*world.Machine { return g.machines[1:2] },
		"the last followers": func(g *group) []*world.Machine { return g.machines[2:] },
		"the office":         func(g *group) []*world.Machine { return g.machines },
		"the keepers":        func(g *group) []*world.Machine { return g.keepers },
		"everybody":          func(g *group) []*world.Machine { return slices.Concat(g.machines, g.keepers) },
	}
	faults := map[string]func(*group){
		"killed":  func(g *group) { g.machines[0].Kill() },
		"silent":  func(g *group) { g.machines[0].Pause() },
		"cut off": func(g *group) { g.After(5*time.Second, g.machines[0].Isolate()) },
		"blackout": func(g *group) {
			cutPower(g.machines...)
			start(g.machines...)
		},
		"lost in a blackout": func(g *group) {
			cutPower(g.machines...)
			start(g.machines[1:]...)
		},
	}
	const s = time.Second
	for who, machines := range slow {
		for how, strike := range faults {
			for _, sync := range []world.Delay{{Min: 5 * s / 2, Max: 5 * s / 2}, {Min: s, Max: 8 * s}, {Min: 12 * s, Max: 12 * s}} {
				t.Run(fmt.Sprint(who, ",", how, ",", sync.Max), func(t *testing.T) {
					t.Parallel()
					for seed := range uint64(4) {
						g := newGroup(t, seed, 3+2*int(seed%2))
						g.settle()
						for _, m := range machines(g) {
							m.Disk.Delay = sync
						}
						g.keepBusy(time.Duration(seed/2) * 4 * s)
						strike(g)
						g.await(fmt.Sprint("a new leader with seed ", seed), 12*sync.Max, func() bool {
							return g.leader() != replica.NoLeader && g.node(g.leader()).Status().Term > 1
						})
					}
				})
			}
		}
	}
}

func TestStatusNamesTheDiskThatAnElectionWaitsFor(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	resume := g.machines[2].Disk.Hang()
	g.machines[0].Kill()
	g.Run(time.Minute)
	for i := 1; i <= 2; i++ {
		if s := g.node(i).Status(); !strings.Contains(s.Waiting, "the disk of replica 2") {
			t.Errorf("replica %d says %+v", i, s)
		}
	}
	resume()
	g.await("a leader", 2*time.Second, func() bool { return g.leader() != replica.NoLeader })
}

// The election waits for a hung disk only for as long as no majority can do without it.
func TestHungDiskHoldsUpNoElectionOnceAnotherReplicaIsBack(t *testing.T) {
	for hung := 1; hung <= 2; hung++ {
		g := newGroup(t, 1, 3)
		g.settle()
		g.machines[hung].Disk.Hang()
		mend := g.machines[0].Isolate()
		g.Run(time.Minute)
		mend()
		g.await("a leader", 3*time.Second, func() bool { return g.leader() != replica.NoLeader })
	}
}

// The keepers are always syncing other offices' notes, so each answers only once in a long while, and never with the others.
func TestBusyKeepersWithSlowDisksAreEnoughForAFence(t *testing.T) {
	w := world.New(1, federationtest.Opens)
	groups, offices := startEveryOffice(t, w, federations[3])
	for _, g := range groups {
		g.settle()
	}
	for _, m := range slices.Concat(offices[1:]...) {
		m.Disk.Delay = world.Delay{Min: 15 * time.Second, Max: 30 * time.Second}
	}
	keepOthersBusy := func(limit time.Duration, done func() bool) {
		for end := w.Now() + limit; w.Now() < end && !done(); {
			world.Pick(w, groups[1:]).keepBusy(time.Millisecond)
			w.Run(time.Second)
		}
	}
	keepOthersBusy(2*time.Minute, func() bool { return false })
	g := groups[0]
	cutPower(g.machines...)
	start(g.machines[1:]...)
	if keepOthersBusy(4*time.Minute, func() bool { return g.leader() != replica.NoLeader }); g.leader() == replica.NoLeader {
		t.Errorf("there is no leader: %+v", g.node(1).Status())
	}
}

// With only one keeper office in full, an election after a restart needs every vote.
func TestElectionThatNeedsEveryVoteWaitsForASlowOne(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(time.Second)
	for _, m := range g.machines {
		m.Stop()
	}
	cutPower(g.minorities()[1:]...)
	g.machines[2].Disk.Delay = world.Delay{Min: 5 * time.Second, Max: 5 * time.Second}
	start(g.machines...)
	g.await("a leader", time.Minute, func() bool { return g.leader() != replica.NoLeader })
}

// Two of five replicas are dead, so the leader needs both others in time.
func TestOfficeKeepsALeaderOverLinksThatTakeSeconds(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.commit("a")
	cutPower(g.machines[:2]...)
	g.Weather.Message = world.Delay{Min: 400 * time.Millisecond, Max: 4 * time.Second}
	g.await("a leader", 2*time.Minute, func() bool { return g.leader() >= 0 })
	g.propose(g.leader(), "b")
	g.await("a commit", 2*time.Minute, func() bool { return g.isCommitted("b") })
}

func TestOneSlowDiskInEachKeeperOfficeCostsNoMoreThanADeadOne(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	for _, m := range g.minorities() {
		m.Disk.Delay = world.Delay{Min: 4 * time.Second, Max: 4 * time.Second}
	}
	for n := range 60 {
		entry := fmt.Sprint("entry ", n)
		g.propose(0, entry)
		g.await(entry, 500*time.Millisecond, func() bool { return g.isCommitted(entry) })
		g.Run(time.Duration(n%4) * 5 * time.Second)
	}
}

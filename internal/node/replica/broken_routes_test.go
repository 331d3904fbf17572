package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
)

func (g *group) cutBothWays(replica int, others []*world.Machine) {
	for _, other := range others {
		g.Cut(g.machines[replica], other)
		g.Cut(other, g.machines[replica])
	}
}

// Two of four keeper offices can hold an entry, and an election takes three.
func TestCandidateThatReachesTooFewKeepersToWinGivesWay(t *testing.T) {
	for lost := 1; lost <= 4; lost++ {
		g := newGroupIn(t, 1, newFederation(5, 3))
		if len(g.keepers) != 4*3 {
			t.Fatalf("the office has %d keepers", len(g.keepers))
		}
		g.settle()
		g.cutBothWays(1, g.keepers[:3*lost])
		g.Run(5 * time.Second)
		g.machines[0].Kill()
		g.await("a leader", 5*time.Second, func() bool { return g.leader() != replica.NoLeader })
		g.commit("a")
	}
}

// ask plays clients who repeat a request to some replicas.
func (g *group) ask(d time.Duration, replicas ...int) {
	for end := g.Now() + d; g.Now() < end; g.Run(time.Second) {
		for _, i := range replicas {
			g.machines[i].Turn(g.node(i).Wanted)
		}
	}
}

func TestTheLeadMovesOnceForAReplicaThatClientsNeed(t *testing.T) {
	for name, c := range map[string]struct {
		size  int
		cuts  [][2]int // from, to
		asked []int
	}{
		"in both directions": {3, [][2]int{{0, 2}, {2, 0}}, []int{1, 2}},
		"from the leader":    {3, [][2]int{{0, 2}}, []int{1, 2}},
		"to the leader":      {3, [][2]int{{2, 0}}, []int{1, 2}},
		// No replica reaches all, and replica 1 is in no majority whose members all hear each other.
		"of five": {5, [][2]int{{0, 4}, {4, 0}, {1, 2}, {2, 1}, {1, 3}, {3, 1}}, []int{2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, c.size)
			g.settle()
			for _, cut := range c.cuts {
				g.Cut(g.machines[cut[0]], g.machines[cut[1]])
			}
			g.Run(3 * time.Second)
			g.commit("a")
			g.ask(6*time.Second, c.asked...)
			if slices.ContainsFunc(c.asked, func(i int) bool { return g.node(i).applied < len(g.committed) }) {
				t.Errorf("a replica lacks an entry, under leader %d", g.leader())
			}
			if g.ask(time.Minute, []int{0, 1, 2, 3, 4}[:c.size]...); len(g.leaders) != 2 {
				t.Errorf("the leaders by term were %v", g.leaders)
			}
		})
	}
}

func TestAReplicaThatNobodyReachesMovesNoLead(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		g := newGroup(t, 1, 3)
		g.settle()
		for _, m := range g.machines[:2] {
			if deaf {
				g.Cut(m, g.machines[2])
			} else {
				g.Cut(g.machines[2], m)
			}
		}
		if g.ask(time.Minute, 0, 1, 2); len(g.leaders) != 1 {
			t.Errorf("the leaders by term were %v", g.leaders)
		}
	}
}

// The leader reaches enough keepers for an entry that all replicas sign, and too few for one that a follower lacks.
func TestLeaderThatHearsADeafFollowerGoesByTheStrictRule(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.Cut(g.machines[0], g.machines[2])
	g.cutBothWays(0, g.keepers[:4])
	g.Run(3 * time.Second)
	g.keepBusy(10 * time.Second)
	g.commit("a")
}

func TestLeaderLeavesOutNoKeeperThatAFollowerReaches(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.cutBothWays(0, []*world.Machine{g.keepers[0], g.keepers[3]})
	for follower := 1; follower <= 2; follower++ {
		g.cutBothWays(follower, []*world.Machine{g.keepers[1], g.keepers[4]})
	}
	g.keepBusy(10 * time.Second)
	g.machines[0].Kill()
	g.commit("a")
}

func TestEveryReplicaSaysWhyItsOfficeElectsNobody(t *testing.T) {
	for lost := 2; lost <= 4; lost++ {
		g := newGroupIn(t, 1, newFederation(5, 3))
		g.settle()
		cutPower(g.keepers[:3*lost]...)
		g.machines[0].Kill()
		g.Run(10 * time.Second)
		for i := 1; i <= 2; i++ {
			if says := g.node(i).Status().Waiting; !strings.Contains(says, "keepers answer") {
				t.Errorf("without %d keeper offices, replica %d says %q", lost, i, says)
			}
		}
	}
}

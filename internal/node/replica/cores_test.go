package replica_test

import (
	"testing"
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// A load is what an office's voters ask of its machines.
type load struct {
	left      []float64 // the cores that other programs leave to each replica
	leading   float64   // the cores that the leader would need
	turnsAway bool      // the leader does so whatever it has
	readings  int
}

// loaded is a host that turns voters away while its replica leads with too few cores.
type loaded struct {
	host.Host
	group *group
	id    int
}

func (h loaded) TurnedAway() time.Duration {
	if l := h.group.load; l.left != nil && (l.turnsAway || l.left[h.id] < l.leading) {
		return h.Now()
	}
	return 0
}

func (g *group) withCores(c replica.Config) replica.Config {
	if id := c.Signer.ID(); id.Office == g.office {
		c.Host, c.Cores = loaded{c.Host, g, id.Replica}, func() replica.Cores {
			g.load.readings++
			left, used := g.load.left[id.Replica], 0.0
			if g.leader() == id.Replica {
				used = min(left, g.load.leading)
			}
			if left == 0 {
				return replica.Cores{}
			}
			return replica.Cores{Idle: left - used, Used: used, InTurns: used / left}
		}
	}
	return c
}

func TestLeaderShortOfCoresHandsOverToAPeerThatHasMore(t *testing.T) {
	for name, c := range map[string]struct {
		load   load
		leader int
	}{
		"one peer has more":          {load{left: []float64{1, 4, 1}, leading: 2}, 1},
		"both have":                  {load{left: []float64{1, 3, 4}, leading: 2}, 2},
		"more, but not enough":       {load{left: []float64{1, 1, 2}, leading: 4}, 2},
		"all are as short":           {load{left: []float64{1, 1, 1}, leading: 2}, 0},
		"one has a little more":      {load{left: []float64{2, 2.3, 2}, leading: 4}, 0},
		"it has enough":              {load{left: []float64{2, 8, 8}, leading: 2}, 0},
		"it lacks something else":    {load{left: []float64{3, 8, 8}, leading: 1, turnsAway: true}, 0},
		"the kernel does not say":    {load{left: []float64{0, 8, 8}, leading: 1}, 0},
		"more than a header can say": {load{left: []float64{26, 1, 27}, leading: 40}, 0},
	} {
		g := newGroup(t, 1, 3)
		g.settle()
		g.load = c.load
		if g.keepBusy(timing.IdlerFor + 3*time.Second); g.leader() != c.leader {
			t.Errorf("%s: the leader is %d", name, g.leader())
		}
		if g.keepBusy(3 * timing.LeastLead); len(g.leaders) != 1+min(c.leader, 1) {
			t.Errorf("%s: the leaders by term were %v", name, g.leaders)
		}
	}
}

func TestAShortLackOfCoresUnseatsNoLeader(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	for range 20 {
		g.load = load{left: []float64{1, 4, 4}, leading: 2}
		g.keepBusy(timing.IdlerFor / 2)
		g.load.left[0] = 4
		g.keepBusy(timing.IdlerFor / 2)
	}
	if len(g.leaders) != 1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}

func TestAnOfficeWithRoomCountsNoCores(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.load = load{left: []float64{4, 4, 4}, leading: 2}
	if g.keepBusy(time.Minute); g.load.readings != 0 {
		t.Errorf("it read them %d times", g.load.readings)
	}
}

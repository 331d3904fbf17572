package replica_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
)

// keepBusy offers every replica an entry ten times a second, for a while.
func (g *group) keepBusy(d time.Duration) {
	for end := g.Now() + d; g.Now() < end; g.Run(100 * time.Millisecond) {
		for i := range g.machines {
			g.propose(i, fmt.Sprint("entry at ", g.Now(), " from ", i))
		}
	}
}

func TestHungLeaderIsReplacedAndComesBack(t *testing.T) {
	for seed := range uint64(40) {
		g := newGroup(t, seed, 3+2*int(seed%2))
		g.commit("before")
		g.Run(g.Between(0, time.Second))
		resume := g.machines[0].Disk.Hang()
		g.propose(0, "in flight")
		g.await("a successor", 1700*time.Millisecond, func() bool { return g.leader() > 0 })
		g.keepBusy(5 * time.Second)
		if s := g.node(0).Status(); !s.Aside || s.Leading || !strings.Contains(s.Waiting, "disk") {
			t.Fatalf("the hung replica says %+v", s)
		}
		resume()
		g.settle()
		if s := g.node(0).Status(); s.Aside || len(g.leaders) != 2 || !g.isCommitted("in flight") {
			t.Fatalf("it then says %+v, and the leaders by term were %v", s, g.leaders)
		}
	}
}

// The read holds up no turn, and writes go on.
func TestLeaderWhoseReadHangsIsReplacedAndComesBack(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("before")
	g.settle()
	disk, read := g.machines[0].Disk, g.node(0).Entry(founding+1)
	hangs, resume := make(chan struct{}), make(chan struct{})
	disk.Mishap = func(string, world.Op) world.Mishap {
		disk.Mishap = nil
		close(hangs)
		<-resume
		return world.None
	}
	var reader sync.WaitGroup
	reader.Go(func() { _, _ = read() })
	<-hangs
	g.await("a successor", 3*time.Second, func() bool { return g.leader() > 0 })
	for range 20 {
		if g.keepBusy(100 * time.Millisecond); !g.node(0).Status().Aside || !strings.Contains(g.node(0).Status().Waiting, "a read from its disk") {
			t.Fatalf("the hung replica says %+v", g.node(0).Status())
		}
	}
	close(resume)
	reader.Wait()
	if g.Run(time.Second); g.node(0).Status().Aside || len(g.leaders) != 2 {
		t.Fatalf("it then says %+v, and the leaders by term were %v", g.node(0).Status(), g.leaders)
	}
}

func TestHungFollowerDoesNotTakeOver(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.settle()
	g.machines[1].Disk.Hang()
	g.keepBusy(4 * time.Second)
	g.machines[0].Kill()
	if !g.node(1).Status().Aside || g.awaitLeader() == 1 || len(g.leaders) != 2 {
		t.Errorf("it says %+v, and the leaders by term were %v", g.node(1).Status(), g.leaders)
	}
}

func TestSlowDisksCauseNoStormOfElections(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	for name, c := range map[string]struct {
		slow      int // the first replicas
		delay     world.Delay
		elections int
	}{
		"the leader's is slow":      {1, world.Delay{Min: s, Max: 5 * s / 2}, 1},
		"the leader's takes 2.8 s":  {1, world.Delay{Min: 2800 * ms, Max: 2800 * ms}, 1},
		"the leader's takes 0.5 s":  {1, world.Delay{Min: 500 * ms, Max: 500 * ms}, 1},
		"the leader's has hiccups":  {1, world.Delay{Min: ms, Max: 20 * ms, Rare: 0.02, Worst: 1400 * ms}, 0},
		"all are slow":              {3, world.Delay{Min: 100 * ms, Max: 900 * ms}, 0},
		"the leader's is very slow": {1, world.Delay{Min: 2 * s, Max: 8 * s}, 1},
		"a majority is very slow":   {2, world.Delay{Min: 4 * s, Max: 8 * s}, 0},
		"all are very slow":         {3, world.Delay{Min: 2 * s, Max: 8 * s}, 0},
	} {
		for seed := range uint64(5) {
			g := newGroup(t, seed, 3)
			g.settle()
			for _, m := range g.machines[:c.slow] {
				m.Disk.Delay = c.delay
			}
			g.keepBusy(time.Minute)
			if len(g.leaders) != 1+c.elections || len(g.committed) < 400 {
				t.Errorf("%s, seed %d: %d entries, and the leaders by term were %v", name, seed, len(g.committed), g.leaders)
			}
		}
	}
}

// Nobody could do better, so the office goes on where it was.
func TestCommonHangUnseatsNobody(t *testing.T) {
	for seed := range uint64(10) {
		g := newGroup(t, seed, 3)
		g.settle()
		// They end together, since a disk that hangs on after the others is rightly given up.
		for _, m := range g.machines {
			g.After(20*time.Second, m.Disk.Hang())
		}
		g.keepBusy(25 * time.Second)
		if g.settle(); len(g.leaders) != 1 {
			t.Errorf("seed %d: the leaders by term were %v", seed, g.leaders)
		}
	}
}

// Disks that hang together seldom answer together. The leader may then be given up
// once, and only if its own disk is the last to answer.
func TestCommonHangThatEndsUnevenlyUnseatsOnlyALeaderWhoIsLast(t *testing.T) {
	for seed := range uint64(50) {
		g := newGroup(t, seed, 3)
		g.settle()
		var ends []time.Duration
		for _, m := range g.machines {
			ends = append(ends, 20*time.Second+g.Between(0, time.Second))
			g.After(ends[len(ends)-1], m.Disk.Hang())
		}
		g.keepBusy(20 * time.Second)
		during := len(g.leaders)
		g.keepBusy(5 * time.Second)
		g.settle()
		if last := ends[0] > max(ends[1], ends[2]); during != 1 || len(g.leaders) > 2 || len(g.leaders) == 2 && !last {
			t.Errorf("seed %d: the disks answered after %v, and the leaders by term were %v", seed, ends, g.leaders)
		}
	}
}

func TestSlowReplicaStillMakesAMajority(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.machines[2].Kill()
	g.machines[1].Disk.Delay = world.Delay{Min: 4 * time.Second, Max: 4 * time.Second}
	if g.keepBusy(30 * time.Second); len(g.committed) < 200 || len(g.leaders) != 1 {
		t.Errorf("%d entries, and the leaders by term were %v", len(g.committed), g.leaders)
	}
}

package replica_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/internal/lab/long"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

var (
	defaultSeeds = world.Seeds{From: 1, To: long.Pick[uint64](60, 300)}
	seeds        = defaultSeeds
	trace        = flag.Bool("trace", false, "print the faults and logs of each storm")
)

func init() { flag.Var(&seeds, "seeds", "the storms to run, as FIRST-LAST or one number") }

// TestStorm drives a bare group through all faults. Without any cryptography a
// seed takes milliseconds, so this finds the rare faults of recovery.
func TestStorm(t *testing.T) {
	seeds.Each(t, func(t *testing.T, seed uint64) { storm(t, seed, true) })
}

// TestStorm bounds that wait by its cause.
func TestNoDefaultStormWaitsForASecondKeeperOffice(t *testing.T) {
	known.Bug(t, "restart-waits-for-witness-office", "(?s)a leader, with a minority of every office dead.*keepers answer")
	for seed := range uint64(300) {
		storm(t, 1+seed, false)
	}
}

func TestStormReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		if a, b := storm(t, seed, true).Digest(), storm(t, seed, true).Digest(); a != b {
			t.Errorf("seed %d ran as %08x and then as %08x", seed, a, b)
		}
	}
}

func storm(t *testing.T, seed uint64, mayNeedTwo bool) *group {
	return stormIn(t, newGroup(t, seed, 3+2*int(seed%2)), mayNeedTwo)
}

func stormIn(t *testing.T, g *group, mayNeedTwo bool) *group {
	if *trace {
		g.Trace(t.Output())
	}
	events := 0
	g.Tap(func(world.Event) {
		if events++; events > 1_000_000 {
			t.Fatal("messages go round without end")
		}
	})
	gap := world.Pick(g.World, []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second})
	storm := g.NewStorm([][]*world.Machine{g.machines}, gap, statusOf)
	storm.Worsen()
	outside := g.NewStorm(slices.Collect(slices.Chunk(g.keepers, len(g.machines))), gap*time.Duration(1+g.Rand.IntN(10)), statusOf)
	outside.Worsen()
	timeToLeaveOut := g.timeWorkWithoutDeadKeepers()
	backups := make([][]world.Image, len(g.machines))
	for n := range 200 {
		g.Run(g.Between(0, gap))
		for i, m := range g.machines {
			g.propose(i, fmt.Sprintf("entry %d at %d%s", n, i, strings.Repeat(".", g.Rand.IntN(200))))
			if n%50 == 0 {
				backups[i] = append(backups[i], m.Disk.Image())
			}
		}
	}
	storm.End()
	outside.End()
	g.Run(5 * time.Second)
	// An office needs one whole keeper office, or two if it lacks a replica, until it has left out the dead keepers.
	// So it may wait (restart-waits-for-witness-office), but only if it has had no time to leave them out.
	whole := max(0, g.wholeKeeperOffices()-keeping.Spare(1<<(len(g.keepers)/len(g.machines))-1))
	short := (whole == 0 || whole == 1 && lacksOne(g.machines) && mayNeedTwo) && timeToLeaveOut() < timing.LeaveOutKeeper+2*timing.Heartbeat
	if !storm.Damaged() && !outside.Damaged() && g.leader() == replica.NoLeader && (!short || !g.says("keepers answer")) {
		g.await("a leader, with a minority of every office dead", 0, func() bool { return false })
	}
	storm.Revive()
	outside.Revive()
	g.expectToGoOn()
	g.expectToOutliveARestore(backups)
	for _, err := range g.errs {
		if !errors.Is(err, world.ErrDisk) && !errors.Is(err, disklog.ErrDamaged) && !errors.Is(err, replica.ErrOutdated) {
			t.Errorf("a replica stopped: %v", err)
		}
	}
	return g
}

func (g *group) expectToGoOn() {
	g.settle()
	stops := len(g.errs)
	g.propose(g.leader(), "after the storm")
	g.await("a commit", 10*time.Second, func() bool { return g.isCommitted("after the storm") || len(g.errs) > stops })
	if !g.isCommitted("after the storm") { // a replica has only now found a flipped bit
		g.settle()
		g.commit("after the repair")
	}
	g.settle()
}

// timeWorkWithoutDeadKeepers returns a function that gives the longest time in which one leader's
// entries counted, after the last of the keepers that are then dead had gone.
func (g *group) timeWorkWithoutDeadKeepers() func() time.Duration {
	lastTurn := map[*world.Machine]time.Duration{}
	var countedAt []time.Duration // by entry
	g.AfterTurn = func(m *world.Machine) {
		lastTurn[m] = g.Now()
		for len(countedAt) < len(g.committed) {
			countedAt = append(countedAt, g.Now())
		}
	}
	return func() (longest time.Duration) {
		var since time.Duration
		for _, m := range g.keepers {
			if m.Program() == nil {
				since = max(since, lastTurn[m])
			}
		}
		for i, at := range countedAt {
			if i == 0 || g.committed[i].Term != g.committed[i-1].Term {
				since = max(since, at)
			}
			longest = max(longest, at-since)
		}
		return longest
	}
}

func lacksOne(office []*world.Machine) bool {
	return slices.ContainsFunc(office, func(m *world.Machine) bool { return m.Program() == nil })
}

func (g *group) wholeKeeperOffices() int {
	return len(slices.DeleteFunc(slices.Collect(slices.Chunk(g.keepers, len(g.machines))), lacksOne))
}

// expectToOutliveARestore gives each replica one of its backups or an empty disk, all at once.
func (g *group) expectToOutliveARestore(backups [][]world.Image) {
	wiped := world.Pick(g.World, []float64{0, 0.5, 1})
	for i, m := range g.machines { // the storm starts them again
		if g.Chance(wiped) {
			m.Disk.Restore(nil)
		} else {
			m.Disk.Restore(world.Pick(g.World, backups[i]))
		}
	}
	g.expectToGoOn()
}

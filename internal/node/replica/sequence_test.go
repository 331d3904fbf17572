package replica_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
)

var fourKeeperOffices = newFederation(5, 3)

// TestCutsAndKillsEndInQuickElections plays the faults that strike the town in scenarios/faults/stale-line-note.json.
// There, each waits for a leader, so one slow election pushes the last of them into the close.
func TestCutsAndKillsEndInQuickElections(t *testing.T) {
	const ms = time.Millisecond
	const limit = 1300 * ms // the longest pause between two campaigns, and three round trips to the keepers
	seeds.Each(t, func(t *testing.T, seed uint64) {
		g := newGroupIn(t, seed, fourKeeperOffices)
		if *trace {
			g.Trace(t.Output())
		}
		g.Weather.Message = world.Delay{Min: ms / 10, Max: time.Duration(1+seed%3*4) * ms}
		g.Weather.Work.Max = time.Duration(2+seed%2*18) * ms
		for _, m := range g.keepers {
			m.Lag = 40 * ms
		}
		g.settle()
		g.keepBusy(g.Between(time.Second, 2*time.Second))
		var rewinds []func()
		for _, m := range g.machines {
			image := m.Disk.Image()
			rewinds = append(rewinds, func() { m.Disk.Restore(image) })
		}
		follower := func() int { return (g.leader() + 1 + g.Rand.IntN(2)) % 3 }
		awaitService := func(after string) {
			entry, began := "after "+after, g.Now()
			for !g.isCommitted(entry) || g.leader() == replica.NoLeader {
				if g.Now()-began > limit {
					t.Fatalf("nothing counts %v %s; the leaders by term were %v", limit, entry, g.leaders)
				}
				if leader := g.leader(); leader != replica.NoLeader {
					g.machines[leader].Turn(func() { _ = g.node(leader).Propose([]byte(entry)) }) // it is offered again
				}
				g.Run(20 * ms)
			}
		}

		cut := world.Pick(g.World, []time.Duration{2 * time.Second, 4 * time.Second, 5 * time.Second})
		for _, i := range []int{g.leader(), follower()} {
			g.After(cut, g.machines[i].Isolate())
		}
		g.keepBusy(cut)
		awaitService("the cut")

		away := follower()
		rewinds[away]()
		g.keepBusy(g.Between(0, 700*ms))
		for i, m := range g.machines {
			if i != away && (i == g.leader() || seed%5 < 3) {
				m.Kill()
				g.After(g.Between(100*ms, 200*ms), m.Start)
			}
		}
		g.Run(200 * ms)
		awaitService("the kills")

		g.machines[away].Start()
		g.settle()
	})
}

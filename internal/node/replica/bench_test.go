package replica_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
)

// BenchmarkEntry gives what an entry costs three replicas and twelve keepers, without their disks and network.
// They share one process here, so each signature is checked only once. A village's entry also bears the heartbeats until the next.
func BenchmarkEntry(b *testing.B) {
	for _, c := range []struct {
		name string
		gap  time.Duration
		down int
	}{{"city", 20 * time.Millisecond, 0}, {"city with a replica down", 20 * time.Millisecond, 1}, {"village", 610 * time.Millisecond, 0}} {
		b.Run(c.name, func(b *testing.B) {
			g := newGroupIn(b, 1, fourKeeperOffices)
			g.settle()
			cutPower(g.machines[3-c.down:]...)
			g.Run(3 * time.Second)
			counts := g.countCosts()
			for b.Loop() {
				before := len(g.committed)
				g.propose(0, strconv.Itoa(before))
				if g.Run(c.gap); len(g.committed) == before {
					b.Fatal("the entry has not counted")
				}
			}
			for what, n := range counts {
				b.ReportMetric(float64(n)/float64(b.N), what+"/op")
			}
		})
	}
}

// countCosts counts the turns and syncs from now on, and the messages inside the office and outside it.
func (g *group) countCosts() map[string]int {
	counts := map[string]int{}
	g.AfterTurn = func(*world.Machine) { counts["turns"]++ }
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Peer.Office == e.Machine.Office {
			counts["inside"]++
		} else if e.Kind == world.Sent {
			counts["outside"]++
		}
	})
	for _, m := range slices.Concat(g.machines, g.keepers) {
		m.Disk.Mishap = func(_ string, op world.Op) world.Mishap {
			if op == world.Sync {
				counts["syncs"]++
			}
			return world.None
		}
	}
	return counts
}

// BenchmarkIdleTurn gives what a leader's replica adds to a turn that is none of its business, such as a voter's frame.
func BenchmarkIdleTurn(b *testing.B) {
	g := newGroupIn(b, 1, fourKeeperOffices)
	g.commit("a")
	g.Run(time.Second)
	for b.Loop() {
		g.node(0).Flush()
	}
}

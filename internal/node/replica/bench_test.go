package replica_test

import (
	"strconv"
	"testing"
	"time"
)

// BenchmarkEntry gives what an entry costs three replicas and twelve witnesses, without their disks and network.
// They share one process here, so each signature is checked only once.
func BenchmarkEntry(b *testing.B) {
	g := newGroupIn(b, 1, fourWitnessOffices)
	g.settle()
	for b.Loop() {
		before := len(g.committed)
		g.propose(0, strconv.Itoa(before))
		if g.Run(20 * time.Millisecond); len(g.committed) == before {
			b.Fatal("the entry has not counted")
		}
	}
}

// BenchmarkIdleTurn gives what a leader's replica adds to a turn that is none of its business, such as a voter's frame.
func BenchmarkIdleTurn(b *testing.B) {
	g := newGroupIn(b, 1, fourWitnessOffices)
	g.commit("a")
	g.Run(time.Second)
	for b.Loop() {
		g.node(0).Flush()
	}
}

package replica_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
)

// eachHalf plays a test with two keeper offices and with four, and with either half of them as the near one.
func eachHalf(t *testing.T, play func(t *testing.T, g *group, near, far []*world.Machine)) {
	for name, towns := range map[string]int{"two keepers": 2, "four keepers": 5} {
		for where, parentIsNear := range map[string]bool{"near": true, "far": false} {
			t.Run(name+", the parent "+where, func(t *testing.T) {
				g := newGroupIn(t, 1, newFederation(towns, 3))
				near, far := g.keepers[:len(g.keepers)/2], g.keepers[len(g.keepers)/2:]
				if parentIsNear {
					near, far = far, near
				}
				play(t, g, near, far)
			})
		}
	}
}

// suffices reports whether a half of the keepers is enough while a replica is missing. It takes two offices, with the parent.
func (g *group) suffices(half []*world.Machine) bool {
	return len(half) >= 6 && slices.Contains(half, g.keepers[len(g.keepers)-1])
}

// commitThrough commits an entry while a replica is missing, and g.Drop lets only one half of the keepers hear
// of entries. If that half is too little, the office must wait, and g.Drop is then lifted.
func (g *group) commitThrough(half []*world.Machine, entry string) {
	g.t.Helper()
	if !g.suffices(half) {
		before := len(g.committed)
		if g.Run(2 * time.Second); len(g.committed) > before {
			g.t.Fatal("too few keepers have made an entry count")
		}
		g.Drop = nil
	}
	g.commit(entry)
}

// Replicas 0 and 1 and half of the keepers hear of an entry. Then 0 is away, and 1 and a keeper office are put back to before it.
func TestEntryOutlivesARestoreOfAReplicaAndAKeeperOffice(t *testing.T) {
	eachHalf(t, func(t *testing.T, g *group, near, far []*world.Machine) {
		g.commit("a")
		g.Run(time.Second)
		restore := backUp(slices.Concat(g.machines[1:2], near[:3])...)
		mend := g.sever(g.machines[:2], slices.Concat(g.machines[2:], far))
		g.propose(0, "saved")
		if g.Run(time.Second); g.isCommitted("saved") != g.suffices(near) {
			t.Errorf("that the entry has counted is %v", !g.suffices(near))
		}
		back := g.machines[0].Isolate()
		restore()
		mend()
		g.keepBusy(10 * time.Second)
		back()
		g.expectService(10 * time.Second)
	})
}

func TestEntryOutlivesTheRestoreOfItsOnlyKeeperOffice(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(1, 3))
	g.commit("a")
	g.Run(time.Second)
	restore, mend := backUp(slices.Concat(g.machines[1:2], g.keepers)...), g.cutOff(2, 0, 1)
	g.commit("saved")
	back := g.machines[0].Isolate()
	restore()
	mend()
	g.expectStall("waiting for an answer from replicas [0]", 1)
	back()
	g.expectService(10 * time.Second)
	g.settle()
}

// Replica 0 answers its peers, and cannot recover itself. It copies their log, and is ready once they have brought it the keeper's word.
func TestOfficeWithOneKeeperRestartsWhileAReplicaHasNoUplink(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(1, 3))
	g.commit("a")
	g.sever(g.machines[:1], g.keepers)
	cutPower(g.machines...)
	start(g.machines...)
	g.expectService(5 * time.Second)
	g.settle()
}

// Replica 2 has lost an entry that then counts at a majority of each keeper office. One of each of those is put back too,
// so a majority of each backs a candidate without the entry.
func TestOneSoundKeeperStopsACandidateThatLacksAnEntry(t *testing.T) {
	g, deliver, mend := lateNote(t, 3*time.Second)
	g.Run(time.Second)
	var numbered [3][]*world.Machine
	for _, m := range g.keepers {
		numbered[m.ID.Replica] = append(numbered[m.ID.Replica], m)
	}
	rewind := backUp(numbered[1]...)
	g.sever(numbered[2], slices.Concat(g.machines[:1], numbered[0], numbered[1]))
	g.sever(numbered[0], numbered[1])
	deliver()
	g.await("the commit", time.Second, func() bool { return g.isCommitted("late") })
	g.machines[0].Isolate()
	rewind()
	mend()
	g.keepBusy(10 * time.Second)
}

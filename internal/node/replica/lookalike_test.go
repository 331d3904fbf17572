package replica_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
)

// These runs end as a power cut would: each machine that answers is a new process, on the disk that it had at one moment.
// So an office that starts after that power cut starts here too. They show why some stalls in open_bugs_test.go stay.

// offerBehindAPowerCut lets some keepers fail and others come back, and offers the office an entry. Those that came back
// then fail. The office and all keepers that had run on are restored, and those that failed first start on their own disks.
func (g *group) offerBehindAPowerCut(failing, returning []*world.Machine) (hasCounted bool) {
	cutPower(failing...)
	restored := slices.DeleteFunc(slices.Concat(g.machines, g.witnesses), func(m *world.Machine) bool {
		return slices.Contains(failing, m) || slices.Contains(returning, m)
	})
	restore := backUp(restored...)
	start(returning...)
	g.propose(g.leader(), "offered")
	g.Run(time.Minute)
	cutPower(slices.Concat(restored, returning)...)
	restore()
	start(failing...)
	return g.isCommitted("offered")
}

// If the keeper that is back gave the second copy, this start would lose the entry.
func TestNoEntryRestsOnAKeeperOfficeThatAStartSkips(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.witnesses[:3]...)
	g.keepBusy(10 * time.Second)
	g.Run(15 * time.Second)
	g.offerBehindAPowerCut(g.witnesses[3:6], g.witnesses[:3])
	g.expectRebuild(10 * time.Second)
}

// The same holds for the replicas of one keeper office, of which only one is restored.
func TestNoEntryRestsOnAKeeperThatAStartSkips(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(1, 3))
	g.commit("a")
	cutPower(g.witnesses[0])
	g.keepBusy(5 * time.Second)
	g.offerBehindAPowerCut(g.witnesses[1:2], g.witnesses[:1])
	g.expectRebuild(10 * time.Second)
}

// The last keeper is only cut off, and runs on. All that it sees is what it sees of a power cut at the office.
func TestNoEntryRestsOnAKeeperInPlaceOfTheLast(t *testing.T) {
	g := newGroupWithOneKeeperLeft(t)
	restore, mend := backUp(g.machines...), g.sever(g.machines, g.witnesses[3:])
	start(g.witnesses[:3]...)
	g.propose(0, "offered")
	g.Run(2 * time.Second)
	_, _ = g.order(g.witnesses[3], g.machines...)
	cutPower(slices.Concat(g.machines, g.witnesses[:3])...)
	mend()
	restore()
	g.expectRebuild(10 * time.Second)
}

// An office goes on without one keeper office, or a minority of each. So the dark ones may have the last copy of an entry.
func TestStartWaitsForADarkKeeperThatWasNeverLeftOut(t *testing.T) {
	for _, isOffice := range []bool{true, false} {
		g := newGroup(t, 1, 3)
		g.commit("a")
		k := g.witnesses
		failing, dark := k[3:6], k[:3]
		if !isOffice {
			failing, dark = []*world.Machine{k[1], k[4], k[7]}, []*world.Machine{k[0], k[3], k[6]}
		}
		if !g.offerBehindAPowerCut(failing, dark) {
			t.Fatal("the entry has not counted")
		}
		g.expectStall(awaitsReading, 0, 1, 2)
		start(dark...)
		g.expectRebuild(3 * time.Second)
	}
}

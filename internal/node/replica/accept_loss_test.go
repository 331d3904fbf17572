package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
)

func (g *group) lossMarks() int {
	return len(slices.DeleteFunc(slices.Clone(g.committed), func(e replica.Entry) bool { return !e.AcceptsLoss }))
}

// Only the last two of four keepers have the entry, and they are dark when the office is rebuilt.
func rebuildWithoutTheLastCopies(t *testing.T) (_ *group, holders []*world.Machine) {
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.refusesLoss = true
	g.commit("a")
	g.Run(15 * time.Second)
	mend := g.sever(g.machines, g.keepers[:6])
	g.commit("saved")
	cutPower(slices.Concat(g.machines, g.keepers[6:])...)
	mend()
	wipe(g.machines...)
	return g, g.keepers[6:]
}

func TestRebuiltOfficeRefusesOrdersThatCouldDropEntries(t *testing.T) {
	g, holders := rebuildWithoutTheLastCopies(t)
	for office := range slices.Chunk(holders, 3) { // the first comes before the office can know
		if _, err := g.order(office[0], g.machines...); !errors.Is(err, replica.ErrMayLoseEntries) {
			t.Errorf("an order gives %v", err)
		}
	}
	g.expectStall("only copies of its last ballots", 0, 1, 2)
	start(holders...)
	if g.expectRebuild(3 * time.Second); g.lossMarks() > 0 {
		t.Error("the log says that a loss was accepted")
	}
}

// Both orders are taken while the office still waits for its keepers' first answers.
func TestOrdersThatCameEarlyDropNoEntries(t *testing.T) {
	g, holders := rebuildWithoutTheLastCopies(t)
	g.ordered = true
	for office := range slices.Chunk(holders, 3) {
		for i, m := range g.machines {
			m.Turn(func() {
				if _, err := g.node(i).LeaveOut(office[0].ID.Office, g.node(i).Occasion(), false); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
	g.expectStall("--accept-loss", 0, 1, 2)
}

func TestOfficeThatAcceptsALossSaysSoInItsLogOnce(t *testing.T) {
	g, holders := rebuildWithoutTheLastCopies(t)
	g.refusesLoss, g.committed = false, g.committed[:len(g.committed)-1]
	for i := range g.machines {
		g.node(i).due = 0 // the orders let it be ready without the entry
	}
	g.leaveOutAll(holders, g.machines...)
	g.expectRebuild(time.Second)
	g.Run(time.Second)
	g.restart()
	if g.expectService(5 * time.Second); g.lossMarks() != 1 {
		t.Errorf("%d entries say that a loss was accepted", g.lossMarks())
	}
}

func (g *group) expectPlainOrdersToBeRefused(keepers []*world.Machine) {
	g.t.Helper()
	g.refusesLoss = true
	g.Run(10 * time.Second)
	for office := range slices.Chunk(keepers, 3) {
		if _, err := g.order(office[0], g.machines...); !errors.Is(err, replica.ErrMayLoseEntries) {
			g.t.Fatalf("an order gives %v", err)
		}
	}
	start(keepers...)
	g.expectRebuild(5 * time.Second)
}

// Two of the four keepers that have the entry are restored with the office, and the other two are dark.
func TestRebuiltOfficeRefusesPlainOrdersForTwoOfSixKeepers(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	own, dark := slices.Concat(keepers[:2]...), slices.Concat(keepers[2:4]...)
	g.Run(15 * time.Second)
	restore, mend := backUp(own...), g.sever(g.machines, slices.Concat(keepers[4:]...))
	g.commit("saved")
	cutPower(slices.Concat(g.machines, dark)...)
	mend()
	restore()
	wipe(g.machines...)
	g.expectPlainOrdersToBeRefused(dark)
}

// The one disk that is left was off when the entry counted, and so was the one keeper that answers.
func TestOneStaleDiskHidesNoKnownLoss(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(15 * time.Second)
	off, holders := slices.Concat(g.machines[2:], g.keepers[:3]), g.keepers[3:]
	cutPower(off...)
	g.commit("saved")
	cutPower(slices.Concat(g.machines[:2], holders)...)
	wipe(g.machines[:2]...)
	start(off...)
	g.expectPlainOrdersToBeRefused(holders)
}

// The orders accept the loss, and the office loses its power before anybody stands.
func TestRestartBeforeTheElectionForgetsNoLoss(t *testing.T) {
	g, holders := rebuildWithoutTheLastCopies(t)
	g.refusesLoss, g.Drop = false, func(e world.Event) bool { return raftMessage(e) != nil }
	for i := range g.machines {
		g.node(i).due = 0 // the orders let it be ready without the entry
	}
	for office := range slices.Chunk(holders, 3) {
		_, _ = g.order(office[0], g.machines...)
	}
	g.Drop = nil
	g.restart()
	g.expectPlainOrdersToBeRefused(holders)
}

func TestRebuiltOfficeSaysThatAnEmptyKeeperEndsNoWait(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("saved")
	g.Run(15 * time.Second)
	wipe(slices.Concat(g.machines, g.keepers[:3])...)
	g.expectStall(`not on empty ones. If those disks are gone for good, see "referendum leave-out --accept-loss". It may take an order for each of [M1]`, 0, 1, 2)
	g.leaveOut(g.keepers[0], g.machines...)
	g.expectRebuild(time.Second)
}

// TestStormWithOrdersAfterAKnownLoss empties the office's disks, or all but a stale one, while some keepers are dark, and may restore its operator's keepers.
// One keeper may have been left out before. Plain orders must lose nothing, and any that accept a loss must leave the mark.
func TestStormWithOrdersAfterAKnownLoss(t *testing.T) {
	federations := []*federationtest.Federation{sixKeepers, twoKeeperOffices, sixKeepers, federations[3], sixKeepers, fourKeeperOffices}
	shareOfSeeds(5).Each(t, func(t *testing.T, seed uint64) {
		g := newGroupIn(t, seed, federations[seed%uint64(len(federations))])
		keepers := slices.Collect(slices.Chunk(g.keepers, 3))
		g.Rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
		own := max(1, federation.MostOwnKeepers*len(keepers)/federation.MaxKeepers)
		g.commit("a")
		if len(keepers) > 2 && g.Chance(0.5) {
			cutPower(keepers[len(keepers)-1]...)
			g.keepBusy(5 * time.Second)
		}
		g.Run(15 * time.Second)
		restore, safe := backUp(slices.Concat(keepers[:own]...)...), len(g.committed)
		stale := g.machines[:g.Rand.IntN(2)]
		cutPower(stale...)
		_, mend := g.severSome(keepers[own:])
		g.keepBusy(g.Between(200*time.Millisecond, 5*time.Second))
		cutPower(g.machines...)
		mend()
		start(g.keepers...)
		if g.Chance(0.5) {
			restore()
		}
		dark := slices.DeleteFunc(slices.Clone(keepers[own:]), func([]*world.Machine) bool { return g.Chance(0.5) })
		cutPower(slices.Concat(dark...)...)
		wipe(g.machines[len(stale):]...)
		start(g.machines...)
		g.Run(g.Between(0, 10*time.Second))

		orderAll := func() {
			for _, office := range dark {
				_, _ = g.order(office[0], g.machines...)
			}
		}
		g.refusesLoss = true
		if orderAll(); g.lossMarks() > 0 {
			t.Fatal("plain orders have left a mark")
		}
		if g.Run(5 * time.Second); !g.says("--accept-loss") || g.Chance(0.3) {
			start(g.keepers...)
			g.expectRebuild(10 * time.Second)
			return
		}
		g.refusesLoss, g.committed = false, g.committed[:safe]
		for i := range g.machines {
			g.node(i).due = 0 // the orders let it be ready without the last entries
		}
		orderAll()
		if g.expectRebuild(5 * time.Second); g.lossMarks() != 1 {
			t.Errorf("%d entries say that a loss was accepted", g.lossMarks())
		}
	})
}

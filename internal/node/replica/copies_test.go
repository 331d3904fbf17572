package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/timing"
)

// hasEverything reports whether a keeper's file holds every entry that has counted.
func (g *group) hasEverything(m *world.Machine) bool {
	for _, e := range g.committed {
		if !bytes.Contains(m.Disk.Bytes(keeper.FileName(g.office)), must.Get(g.node(g.leader()).SealedEntry(e.Index))) {
			return false
		}
	}
	return true
}

func (g *group) expectFullCopies() {
	g.t.Helper()
	for _, m := range g.keepers {
		if !g.hasEverything(m) {
			g.t.Fatalf("the keeper %v lacks an entry", m.ID)
		}
	}
}

func TestKeepersSeeNoEntry(t *testing.T) {
	const secret = "a ballot for yes"
	g := newGroup(t, 1, 3)
	g.Tap(func(e world.Event) {
		if e.Kind == world.Received && e.Machine.Office != 0 && bytes.Contains(e.Body, []byte(secret)) {
			t.Errorf("%v was sent the entry", e.Machine)
		}
	})
	g.commit(secret, strings.Repeat(secret, 10_000))
	g.Run(timing.KeeperLag + time.Second)
	g.expectFullCopies()
}

func TestBusyOfficeCostsItsKeepersLittleMoreThanTwoOfficesSyncs(t *testing.T) {
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.settle()
	syncs := 0
	for _, m := range g.keepers {
		m.Disk.Mishap = func(_ string, op world.Op) world.Mishap {
			if op == world.Sync {
				syncs++
			}
			return world.None
		}
	}
	const entries = 200
	for n := range entries {
		g.commit(fmt.Sprint(n))
		g.Run(time.Second)
	}
	if most := entries*6 + entries*6/timing.KeeperBatch + len(g.keepers); syncs > most {
		t.Errorf("%d entries took %d syncs, and not %d", entries, syncs, most)
	}
}

// More copies would make no entry quicker here, and on a disk that all share they make each one slower.
func TestOfficeAsksNoMoreKeepersWhenEveryDiskIsSlow(t *testing.T) {
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.settle()
	g.Weather.Work = world.Delay{Min: 800 * time.Millisecond, Max: 2500 * time.Millisecond}
	counts := g.countCosts()
	const entries = 40
	for n := range entries {
		g.propose(0, fmt.Sprint(n))
		g.await("a commit", time.Minute, func() bool { return g.isCommitted(fmt.Sprint(n)) })
	}
	// Three replicas and six keepers sync each entry, and the other six a batch of two or more.
	if each := float64(counts["syncs"]) / entries; each > 3+6+6/2.0 || len(g.committed) > founding+entries {
		t.Errorf("an entry took %.1f syncs, and the office wrote %d more by itself", each, len(g.committed)-founding-entries)
	}
}

func TestLargeEntriesLeaveTheLeaderOnceForEachKeeperOffice(t *testing.T) {
	const size, entries = 200 << 10, 60
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.settle()
	for _, m := range g.keepers {
		m.Lag = 10 * time.Millisecond
	}
	g.Run(time.Second)
	sent := 0
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Machine.Office == 0 && e.Peer.Office != 0 {
			sent += len(e.Body)
		}
	})
	for n := range entries {
		g.propose(0, fmt.Sprint(n, strings.Repeat(".", size)))
		g.Run(15 * time.Millisecond)
	}
	g.Run(timing.KeeperLag + time.Second)
	if g.expectFullCopies(); sent > 4.1*size*entries || len(g.committed) < entries {
		t.Errorf("the leader has sent %.1f copies of %d entries", float64(sent)/(size*entries), len(g.committed))
	}
}

func TestLargeEntryCountsAlthoughTheKeeperThatWasToPassItOnIsGone(t *testing.T) {
	for gone := range 3 {
		g := newGroupIn(t, 1, newFederation(1, 3))
		g.commit("a")
		g.keepers[gone].CutPower()
		for n, limit := 0, 2*timing.Heartbeat; n < 5; n, limit = n+1, 20*time.Millisecond {
			entry := fmt.Sprint(n, strings.Repeat(".", 100<<10))
			g.propose(0, entry)
			g.await(fmt.Sprint("entry ", n), limit, func() bool { return g.isCommitted(entry) })
		}
	}
}

// The office is idle, and its log takes several pieces.
func TestKeeperThatHasLostItsCopyIsRefilled(t *testing.T) {
	for name, lose := range map[string]func(m *world.Machine, old world.Image){
		"wiped":    func(m *world.Machine, _ world.Image) { m.Disk.Restore(nil) },
		"restored": func(m *world.Machine, old world.Image) { m.Disk.Restore(old) },
		"damaged": func(m *world.Machine, _ world.Image) {
			m.Kill()
			m.Disk.Flip(keeper.FileName(0), 8<<20)
		},
		"wiped while it had no power": func(m *world.Machine, _ world.Image) {
			m.CutPower()
			m.Disk.Restore(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroupIn(t, 1, newFederation(1, 3))
			g.commit("a")
			m := g.keepers[1]
			old := m.Disk.Image()
			for n := range 10 {
				g.commit(fmt.Sprint(n, strings.Repeat(".", 600<<10)))
			}
			g.Run(time.Second)
			lose(m, old)
			m.Start()
			g.Run(timing.IdleKeepers + 2*time.Second)
			g.expectFullCopies()
		})
	}
}

func TestCopyThatFailsRaisesAnAlarmAndStopsNeitherOffice(t *testing.T) {
	groups, _ := startEveryOffice(t, world.New(1, federationtest.Opens), federations[3])
	g, keepers := groups[0], groups[1]
	g.settle()
	keepers.settle()
	for i, m := range keepers.machines {
		m.Disk.Mishap = func(file string, op world.Op) world.Mishap {
			if file == keeper.FileName(0) && (op == world.Sync || i == 0) {
				return world.Fail
			}
			return world.None
		}
	}
	keepers.machines[0].Kill()
	keepers.machines[0].Start()
	g.keepBusy(6 * time.Second)
	keepers.expectRebuild(time.Second)
	g.expectService(time.Second)
	for i := range keepers.machines {
		if alarm := keepers.node(i).Status().Alarm; !strings.Contains(alarm, "data/copy-0, takes no more") {
			t.Errorf("the keeper's replica %d has the alarm %q", i, alarm)
		}
	}

	for _, m := range keepers.machines {
		m.Disk.Mishap = nil
	}
	g.Run(timing.KeeperLag + time.Second)
	g.expectFullCopies()
	for i := range keepers.machines {
		if alarm := keepers.node(i).Status().Alarm; alarm != "" {
			t.Errorf("the keeper's replica %d still has the alarm %q", i, alarm)
		}
	}
}

// The leader's line carries one entry in three seconds. Each goes to two keeper offices. The first two, which show how thin it is, may go to all four.
func TestOnAThinLineTheOtherKeepersWaitUntilTheRushIsOver(t *testing.T) {
	const size, entries, each = 100 << 10, 20, 3 * time.Second
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.settle()
	var free time.Duration // when the line will have carried all that it has taken
	g.Drop = func(e world.Event) bool {
		if e.Message != host.KindCopy || e.Machine.Office != 0 {
			return false
		}
		free = max(free, g.Now()) + each*time.Duration(len(e.Body))/size
		for at := timing.SlowMessage; at < free-g.Now(); at += time.Second {
			g.After(at, func() { g.machines[0].Turn(g.node(0).LineIsBusy) })
		}
		to := g.keepers[slices.IndexFunc(g.keepers, func(m *world.Machine) bool { return m.ID == e.Peer })]
		g.After(free-g.Now(), func() { to.Turn(func() { to.Program().Peer(e.Machine, e.Message, e.Body) }) })
		return true
	}
	began := g.Now()
	for n := range entries {
		entry := fmt.Sprint(n, strings.Repeat(".", size))
		g.propose(0, entry)
		g.await("the entry", time.Minute, func() bool { return g.isCommitted(entry) })
	}
	if took := g.Now() - began; took > (2*entries+2*2)*each {
		t.Errorf("%d entries took %v", entries, took)
	}
	g.Run(4*entries*each + 3*timing.KeeperLag)
	g.expectFullCopies()
}

package replica_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
)

// A walk takes an office through outages of its keepers, restarts and orders, and backs all up on the way.
type walk struct {
	*group
	walkers   []*walker
	backups   []func() // of the office
	lastEntry []byte   // that has counted, as the keepers have it
}

// A walker is one keeper office.
type walker struct {
	machines []*world.Machine
	mend     func() // or nil, unless it is away
	isGone   bool   // for good
	backups  []func()
	wasAway  []bool // at each backup
}

// TestNoOrderLosesWhatAnUnnamedKeeperHolds ends each walk with the loss of the office and one keeper. Another has every entry, and
// is silent. The officials give up all the rest. The group checks that the office does not go on without an entry that has counted.
func TestNoOrderLosesWhatAnUnnamedKeeperHolds(t *testing.T) {
	seeds.Each(t, func(t *testing.T, seed uint64) {
		w := newWalk(t, seed)
		w.toggle(world.Pick(w.World, w.walkers))
		w.work()
		w.backUpAll()
		for range w.Rand.IntN(6) {
			w.step()
			w.work()
		}
		for _, k := range w.walkers {
			if k.mend != nil && w.Chance(0.7) {
				w.toggle(k)
			}
		}
		w.work()
		w.strike()
	})
}

func newWalk(t *testing.T, seed uint64) *walk {
	w := &walk{group: newGroupIn(t, seed, withTwoToFourKeepers[seed%3])}
	for office := range slices.Chunk(w.keepers, 3) {
		w.walkers = append(w.walkers, &walker{machines: office})
	}
	counted := 0
	w.AfterTurn = func(m *world.Machine) {
		if n, ok := m.Program().(*notebook); ok && n.applied > counted {
			counted = n.applied
			w.lastEntry, _ = n.SealedEntry(uint64(counted))
		}
	}
	w.commit("a")
	return w
}

func (w *walk) work() {
	w.keepBusy(300 * time.Millisecond)
	w.Run(world.Pick(w.World, []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, 15 * time.Second}))
	w.keepBusy(100 * time.Millisecond)
}

func (w *walk) backUpAll() {
	w.backups = append(w.backups, backUp(w.machines...))
	for _, k := range w.walkers {
		k.backups, k.wasAway = append(k.backups, backUp(k.machines...)), append(k.wasAway, k.mend != nil)
	}
}

// toggle has a keeper fail, or come back.
func (w *walk) toggle(k *walker) {
	switch {
	case k.isGone:
	case k.mend != nil:
		k.mend()
		k.mend = nil
	case w.Chance(0.5):
		k.mend = w.sever(w.machines, k.machines)
	default:
		cutPower(k.machines...)
		k.mend = func() { start(k.machines...) }
	}
}

func (w *walk) step() {
	switch k := world.Pick(w.World, w.walkers); w.Rand.IntN(8) {
	case 0:
		w.backUpAll()
	case 1:
		w.restart()
	case 2:
		m := world.Pick(w.World, w.machines)
		m.Kill()
		m.Start()
	case 3:
		cutPower(k.machines...)
		k.isGone = true
		_, _ = w.order(k.machines[0], w.machines...)
	default:
		w.toggle(k)
	}
}

func (w *walk) hasEveryEntry(k *walker) bool {
	lacks := func(m *world.Machine) bool { return !m.Disk.HasSynced(w.lastEntry) }
	return !k.isGone && len(slices.DeleteFunc(slices.Clone(k.machines), lacks)) >= 2
}

func (w *walk) strike() {
	cutPower(w.machines...)
	backup := w.Rand.IntN(len(w.backups))
	var unnamed *walker // if possible, one that the backups leave out
	for _, k := range w.walkers {
		if w.hasEveryEntry(k) && (unnamed == nil || k.wasAway[backup]) {
			unnamed = k
		}
	}
	if unnamed == nil {
		return
	}
	others := slices.DeleteFunc(slices.Clone(w.walkers), func(k *walker) bool { return k == unnamed })
	if k := world.Pick(w.World, others); !k.isGone {
		w.lose(k.machines, k.backups[backup])
	}
	for _, k := range others {
		if w.Chance(0.5) {
			w.toggle(k)
		}
	}
	cutPower(unnamed.machines...)
	w.lose(w.machines, w.backups[backup])
	w.Run(10 * time.Second)
	for _, k := range others {
		if w.leader() == replica.NoLeader {
			_, _ = w.order(k.machines[0], w.machines...)
		}
	}
	w.work()
}

func (w *walk) lose(machines []*world.Machine, restore func()) {
	world.Pick(w.World, []func(){restore, restore, restore, losses["wiped"](w.group, machines), losses["set up anew"](w.group, machines)})()
}

// Two keepers have taken the first back. One of those is restored, and the other is given up. The fourth has heard nothing of it.
func TestOrderForOneOfFourKeepersExcusesNoOther(t *testing.T) {
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.commit("a")
	k := slices.Collect(slices.Chunk(g.keepers, 3))
	cutPower(k[0]...)
	g.keepBusy(5 * time.Second)
	g.Run(15 * time.Second)
	restore, mend := backUp(slices.Concat(g.machines, k[1])...), g.sever(g.machines, k[3])
	start(k[0]...)
	g.keepBusy(5 * time.Second)
	g.Run(15 * time.Second)
	cutPower(slices.Concat(k[0], k[2])...)
	restore()
	mend()
	g.acceptsLoss = true // the office learns of its loss only after the order
	_, _ = g.order(k[2][0], g.machines...)
	start(k[0]...)
	g.expectRebuild(5 * time.Second)
}

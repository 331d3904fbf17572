package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/replica"
)

// Replica 2 is away, so every commit needs the disk that goes wrong. Then the
// other disk is wiped: what was committed must come back from the first alone.
func TestEachDiskOperationGoesWrong(t *testing.T) {
	for _, mishap := range []world.Mishap{world.Fail, world.KillBefore, world.KillAfter, world.PowerCutBefore, world.PowerCutAfter} {
		for victim := range 2 {
			for op := range 12 {
				g := newGroup(t, uint64(op), 3)
				g.settle()
				mend, left := g.machines[2].Isolate(), op
				g.machines[victim].Disk.Mishap = func(string, world.Op) world.Mishap {
					if left--; left == -1 {
						return mishap
					}
					return world.None
				}
				for n := 0; g.node(victim) != nil; n++ {
					if n > 2*op {
						t.Fatalf("replica %d goes on after mishap %d in operation %d", victim, mishap, op)
					}
					g.propose(0, fmt.Sprint("entry ", n))
					g.Run(300 * time.Millisecond)
				}
				g.machines[victim].CutPower()
				g.machines[1-victim].Disk.Restore(nil)
				mend()
				g.machines[0].Start()
				g.machines[1].Start()
				g.commit("afterwards")
				g.settle()
			}
		}
	}
}

func TestNothingIsAppliedBeforeItsSync(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.Weather.Work.Max = 50 * time.Millisecond
	g.AfterTurn = func(m *world.Machine) {
		n := m.Program().(*notebook)
		if n.applied == 0 {
			return
		}
		holders, data := 0, g.committed[n.applied-1].Data
		for _, other := range g.machines {
			if other.Disk.HasSynced(data) {
				holders++
			} else if other == m {
				t.Fatalf("replica %d applied %q before it synced it", n.id, data)
			}
		}
		if holders < 2 {
			t.Fatalf("%q was applied with %d copies synced", data, holders)
		}
	}
	for n := range 30 {
		g.commit(fmt.Sprintf("entry %02d", n))
	}
}

func TestEveryFlippedByteIsRepaired(t *testing.T) {
	for _, file := range []string{disklog.LogFile, disklog.EffectsFile} {
		g := newGroup(t, 1, 3)
		g.commit("first", "second")
		g.Run(2 * time.Second)
		m := g.machines[1]
		image := m.Disk.Image()
		for i := range image[file] {
			m.Disk.Restore(image)
			m.Disk.Flip(file, 8*i+i%8)
			m.Start()
			g.settle()
			if data, err := g.node(1).Entry(founding + 2)(); string(data) != "second" {
				t.Fatalf("byte %d of the %s: read %q, error %v", i, file, data, err)
			}
		}
	}
}

func TestDamageFoundByAReadStopsTheReplica(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("first", "second")
	g.settle()
	m := g.machines[1]
	m.Disk.Flip(disklog.LogFile, 8*strings.Index(string(m.Disk.Bytes(disklog.LogFile)), "first"))
	if data, err := g.node(1).Entry(founding + 1)(); !errors.Is(err, disklog.ErrDamaged) {
		t.Fatalf("read %q, error %v", data, err)
	}
	g.await("replica 1 to stop", time.Second, func() bool { return g.node(1) == nil })
	m.Start()
	g.settle()
	if data, err := g.node(1).Entry(founding + 1)(); string(data) != "first" {
		t.Fatalf("read %q, error %v", data, err)
	}
}

func TestEntriesShareASync(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.Weather.Work = world.Delay{Min: 10 * time.Millisecond, Max: 10 * time.Millisecond}
	syncs := 0
	g.machines[0].Disk.Mishap = func(_ string, op world.Op) world.Mishap {
		if op == world.Sync {
			syncs++
		}
		return world.None
	}
	for n := range 50 {
		g.propose(0, fmt.Sprint("entry ", n))
		g.Run(100 * time.Microsecond)
	}
	g.commit("last")
	if syncs != 2 {
		t.Errorf("51 entries took %d syncs", syncs)
	}
}

func TestDirServesOneProcess(t *testing.T) {
	dir, id := disklog.Dir(t.TempDir()+"/data"), federation.ReplicaID{}
	if err := replica.Init(dir, manifests[3], id); err != nil {
		t.Fatal(err)
	}
	file, err := dir.Open(disklog.LogFile)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if size, err := file.Size(); size == 0 {
		t.Errorf("Init wrote nothing; error %v", err)
	}
	if _, err := dir.Open(disklog.LogFile); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("opening the log twice gives %v", err)
	}
}

// A failed sync leaves bytes that can be read and are not on the disk. A later
// process must not build on them as they are.
func TestFailedSyncLeavesNoHole(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	m := g.machines[1]
	m.Disk.Mishap = func(_ string, op world.Op) world.Mishap {
		if op == world.Sync {
			return world.Fail
		}
		return world.None
	}
	g.commit("unsynced")
	for range 2 {
		g.await("replica 1 to stop", time.Second, func() bool { return g.node(1) == nil })
		m.Start()
	}
	m.Disk.Mishap = nil
	g.settle()
	m.CutPower()
	if !strings.Contains(string(m.Disk.Bytes(disklog.LogFile)), "unsynced") {
		t.Error("an applied entry did not survive a power cut")
	}
}

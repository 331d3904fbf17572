package replica_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/replica"
)

// talk makes replica 1 recover and follow, and calls heard with each message
// from replica 0 before it arrives.
func talk(t testing.TB, heard func(g *group, message []byte)) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Machine.Replica == 0 && e.Peer.Replica == 1 {
			heard(g, e.Body)
		}
	})
	g.machines[1].Disk.Restore(nil)
	g.machines[1].Start()
	g.Run(100 * time.Millisecond)
	g.propose(0, "b")
	g.Run(time.Second)
}

// No message crashes a replica, in any state. Peers are trusted, so a well-formed
// lie may mislead it or make it stop.
func FuzzPeer(f *testing.F) {
	count := 0
	talk(f, func(_ *group, message []byte) {
		f.Add(count, message)
		count++
	})
	f.Fuzz(func(t *testing.T, place int, message []byte) {
		talk(misled{t}, func(g *group, _ []byte) {
			if place--; place == -1 {
				g.After(0, func() { g.machines[1].Turn(func() { g.node(1).Replica.Peer(0, message) }) })
			}
		})
	})
}

// misled ends a test without failing it when a group's checks fail.
type misled struct{ *testing.T }

func (m misled) Fatalf(string, ...any) { m.SkipNow() }

// No record with a right checksum crashes a replica, in either file.
func FuzzRecord(f *testing.F) {
	f.Add(true, append([]byte{2, 8: 1, 16: 3}, "entry"...))
	f.Add(true, []byte{1, 8: 1, 17: 1})
	f.Add(false, append([]byte{7: 1, 15: 3}, "effect"...))
	f.Fuzz(func(t *testing.T, inLog bool, payload []byte) {
		g := newGroup(misled{t}, 1, 3)
		g.commit("a")
		g.Run(2 * time.Second)
		image, file := g.machines[1].Disk.Image(), disklog.EffectsFile
		if inLog {
			file = disklog.LogFile
		}
		image[file] = appendRecord(image[file], payload)
		g.machines[1].Disk.Restore(image)
		g.machines[1].Start()
		g.Run(time.Second)
	})
}

// appendRecord frames a payload as README.md says.
func appendRecord(file, payload []byte) []byte {
	covered := append(binary.BigEndian.AppendUint64(nil, uint64(len(file))), payload...)
	file = binary.BigEndian.AppendUint32(file, uint32(len(payload)))
	file = binary.BigEndian.AppendUint32(file, crc32.Checksum(covered, crc32.MakeTable(crc32.Castagnoli)))
	return append(file, payload...)
}

func TestNewLogIsAsDocumented(t *testing.T) {
	var disk world.Disk
	if err := replica.Init(&disk, manifests[3], federation.ReplicaID{Office: 1, Replica: 2}); err != nil {
		t.Fatal(err)
	}
	label := append(append([]byte("referendum log\x00\x01"), manifests[3].Hash[:]...), 0, 0, 0, 1, 2)
	want := appendRecord(appendRecord(nil, label), []byte{0: 1, 17: 1})
	if got := disk.Bytes(disklog.LogFile); !bytes.Equal(got, want) || !disk.HasSynced(want) {
		t.Errorf("the log is\n%x, want\n%x", got, want)
	}
}

// No message crashes a keeper, or a replica that takes it for a keeper's.
func FuzzOutside(f *testing.F) {
	g := newGroup(f, 1, 3)
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && (e.Peer == g.keepers[0].ID || e.Machine == g.keepers[0].ID) {
			f.Add(e.Body)
		}
	})
	g.commit("a")
	f.Fuzz(func(t *testing.T, message []byte) {
		g := newGroup(t, 1, 3)
		g.commit("a")
		for from, to := range map[*world.Machine]*world.Machine{g.machines[0]: g.keepers[0], g.keepers[0]: g.machines[0]} {
			to.Turn(func() { to.Program().(*notebook).Outside(from.ID, message) })
		}
		g.commit("b")
	})
}

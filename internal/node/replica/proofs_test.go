package replica_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/internal/node/disklog"
)

func TestDamagedProofRaisesAnAlarmAndCostsNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		flip, left string
		alarm      bool
	}{
		"the first": {"first", "[second third later]", true},
		"the last":  {"third", "[first second later]", true},
		"the label": {"referendum", "[first second third later]", false},
		"a tail":    {"torn", "[first second third later]", false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			m := g.machines[1]
			keep := func(proofs ...string) {
				for _, proof := range proofs {
					m.Turn(func() { g.node(1).KeepProof([]byte(proof), func() {}) })
					g.Run(time.Second)
				}
				m.Kill()
			}
			keep("first", "second", "third")
			image := m.Disk.Image()
			image[disklog.ProofFile] = append(image[disklog.ProofFile], "a torn write"...)
			m.Disk.Restore(image)
			m.Disk.Flip(disklog.ProofFile, 8*bytes.Index(image[disklog.ProofFile], []byte(c.flip)))
			m.Start()
			keep("later")
			m.Start()
			left, alarm := fmt.Sprintf("%s", g.node(1).TakeProofs()), g.node(1).Status().Alarm
			if left != c.left || strings.Contains(alarm, "damaged") != c.alarm {
				t.Errorf("it has %s, and the alarm %q", left, alarm)
			}
		})
	}
}

func TestReplicaWhoseProofsHangSaysSo(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	g.Run(time.Second)
	g.machines[1].Disk.Hang()
	g.machines[1].Turn(func() { g.node(1).KeepProof([]byte("receipt"), func() {}) })
	g.expectStall("data/proofs", 1)
}

package rollup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

// TOP over O-0 and O-1, each over two municipal offices that count 10, 5 and 1.
var (
	fed      = federationtest.New(federationtest.Tree(40, 2, 2))
	top      = fed.Office("TOP")
	province = fed.Office("O-0")
	town     = fed.Office("O-0-0")
)

// noTimer is less than any timer of the rollup, in a world where a message takes 1 ms.
const noTimer = 40 * time.Millisecond

func wantOffices(t *testing.T, total *record.Seal, n uint64) {
	t.Helper()
	if !slices.Equal(total.Counts, []uint64{10 * n, 5 * n, n}) || total.Missing() != 40*(4-n) {
		t.Fatalf("want the sum of %d offices, got\n%s", n, total.Text(fed.Manifest))
	}
}

func TestTheTotalWaitsForNoTimer(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		spec := federationtest.Tree(40, 2, 2)
		spec.Replicas = replicas
		tr := newTree(t, 1, federationtest.New(spec))
		tr.Run(closesAfter - time.Millisecond)
		if _, err := tr.node(town, 0).Seal(0); !errors.Is(err, api.ErrNotSealed) {
			t.Errorf("before the close: %v", err)
		}
		wantOffices(t, tr.total(noTimer), 4)
		tr.settle()
		checkpoint, err := tr.node(town, 1).Checkpoint(0)
		if err := errors.Join(err, tr.leaves[town].CheckCheckpoint(tr.Manifest, checkpoint)); err != nil {
			t.Error(err)
		}
		if entries := tr.node(province, 0).replica.Status().Applied; entries != 5 {
			t.Errorf("%d entries for a leader, its two lists and two children", entries)
		}
	}
}

func TestADeadReplicaInEveryOfficeDelaysNothing(t *testing.T) {
	tr := newTree(t, 1, fed)
	tr.Run(2 * time.Second)
	for office, machines := range tr.machines {
		machines[office%3].CutPower()
	}
	tr.Run(closesAfter - tr.Now())
	wantOffices(t, tr.total(noTimer), 4)
}

// The leader dies at each millisecond between the close and the total.
func TestALeaderLostAtTheCloseGivesTheSameTotal(t *testing.T) {
	for _, office := range []int{town, province, top} {
		for at := range 20 {
			tr := newTree(t, uint64(at), fed)
			tr.Run(closesAfter + time.Duration(at)*time.Millisecond)
			leader := tr.machines[office][0]
			if leader.Kill(); at%2 == 0 {
				leader.Disk.Restore(world.Image{})
			}
			wantOffices(t, tr.total(100*time.Millisecond), 4)
			leader.Start()
			tr.settle()
		}
	}
}

func TestATotalWaitsForACutOffChildAndSaysSo(t *testing.T) {
	tr := newTree(t, 1, fed)
	mend := tr.cutUplink(town)
	tr.Run(5 * time.Minute)
	waits := slices.Concat(tr.node(top, 1).parent.WaitsFor(0), tr.node(province, 2).parent.WaitsFor(0))
	if tr.seals[top] != "" || !slices.Equal(waits, []string{"O-0", "O-0-0"}) {
		t.Fatalf("waits for %v, with the seal %q", waits, tr.seals[top])
	}
	mend()
	wantOffices(t, tr.total(resendEvery+noTimer), 4)
}

func TestASealAfterADeclarationIsOnlyEvidence(t *testing.T) {
	tr := newTree(t, 1, fed)
	mend := tr.cutUplink(town)
	tr.Run(closesAfter + time.Second)
	if err := tr.declare(fed.Office("O-0-1"), 1); !errors.Is(err, errAlreadySealed) {
		t.Errorf("declaring an office that has sealed: %v", err)
	}
	if err := tr.declare(town, 1); err != nil {
		t.Fatal(err)
	}
	wantOffices(t, tr.total(noTimer), 3)
	mend()
	tr.Run(time.Second)
	for _, machines := range tr.machines {
		for _, m := range machines {
			m.CutPower()
			m.Start()
		}
	}
	tr.settle()
	late, _ := tr.node(province, 2).parent.Conflicts(0)
	fillings, _ := tr.node(province, 2).parent.Fillings(0)
	if len(late) != 1 || string(late[0].Body) != tr.seals[town] || fillings[0].Declaration.Reason != "flooded" {
		t.Errorf("kept %d seals beside %+v", len(late), fillings[0])
	}
}

func TestNoOfficeIsRecordedAsFailedBeforeTheClose(t *testing.T) {
	tr := newTree(t, 1, fed)
	tr.cutUplink(town)
	tr.machines[province][0].Skew = time.Hour
	tr.Run(time.Second)
	if tr.declare(town, 1) == nil {
		t.Error("a replica with a true clock took the declaration")
	}
	if tr.declare(town, 0) == nil {
		t.Error("a leader with a fast clock took the declaration")
	}
	if tr.RunUntil(closesAfter, func() bool { _, filled := tr.slots[town]; return filled }) {
		t.Errorf("a leader with a fast clock filled the slot at %v", tr.Now())
	}
	if err := tr.declare(town, 0); err != nil {
		t.Fatal(err)
	}
	wantOffices(t, tr.total(time.Second), 3)
}

func TestASealAndADeclarationRaceToOneTotal(t *testing.T) {
	winners := make(map[uint64]bool)
	for lag := range 12 {
		tr := newTree(t, uint64(lag), fed)
		tr.machines[town][0].Lag, tr.machines[town][1].Lag = 2*time.Millisecond, 2*time.Millisecond
		// Clocks are heard with heartbeats, so put the parent's a little ahead.
		for _, m := range tr.machines[province] {
			m.Skew = time.Second
		}
		tr.Run(closesAfter + time.Duration(lag)*time.Millisecond)
		_ = tr.declare(town, lag%3) // refused once the seal has won
		total := tr.total(time.Second)
		wantOffices(t, total, total.Counts[2])
		winners[total.Counts[2]] = true
		tr.settle()
	}
	if !winners[3] || !winners[4] {
		t.Errorf("only one side ever won: %v", winners)
	}
}

func TestALyingChildChangesNoSlotAndFillsNoLog(t *testing.T) {
	tr := newTree(t, 1, fed)
	push := func(from int, f record.Filling) {
		tr.machines[province][1].Turn(func() {
			tr.node(province, 1).parent.Peer(federation.ReplicaID{Office: from}, encodeFilling(f))
		})
		tr.Run(noTimer)
	}
	tr.Run(time.Second)
	minority := recordtest.Sealed(fed, 0, town, 40, 0, 0)
	minority.Seal.Statement.Signatures = minority.Seal.Statement.Signatures[:1]
	push(town, minority)
	push(town, recordtest.Sealed(fed, 0, fed.Office("O-0-1"), 40, 0, 0))
	push(town, recordtest.Failed(fed, 0, town, "by its own word"))
	push(fed.Office("O-1-0"), recordtest.Sealed(fed, 0, fed.Office("O-1-0"), 40, 0, 0))
	wantOffices(t, tr.total(closesAfter), 4)
	for i := range uint64(20) {
		push(town, recordtest.Sealed(fed, 0, town, i/2, 0, 0))
	}
	tr.settle()
	n := tr.node(province, 0)
	if kept, _ := n.parent.Conflicts(0); len(kept) != maxConflicts || n.replica.Status().Applied != 5+maxConflicts {
		t.Errorf("kept %d seals in %d entries", len(kept), n.replica.Status().Applied)
	}
}

func TestEveryStormEndsInOneTotal(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTree(t, seed, fed)
			parents := [][]*world.Machine{tr.machines[top], tr.machines[province], tr.machines[fed.Office("O-1")]}
			storm := tr.NewStorm(parents, 300*time.Millisecond, func(p world.Program) replica.Status { return p.(*node).replica.Status() })
			mend := tr.cutUplink(town)
			tr.After(tr.Between(0, 3*closesAfter), mend)
			tr.Run(tr.Between(closesAfter, 2*closesAfter))
			_ = tr.declare(town, int(seed%3)) // it may be refused or lost
			tr.Run(2 * closesAfter)
			storm.End()
			total := tr.total(time.Minute)
			wantOffices(t, total, max(total.Counts[2], 3))
			tr.settle()
		})
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(ack{referendum: 1, counted: true}.encode())
	f.Add(encodeFilling(recordtest.Sealed(fed, 0, town, 1, 2, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := parseAck(data); err == nil && !bytes.Equal(a.encode(), data) {
			t.Errorf("the acknowledgement %x came back as %x", data, a.encode())
		}
		if filling, err := openFilling(fed.Manifest, data, nil); err == nil && !bytes.Equal(encodeFilling(filling), data) &&
			!bytes.Equal(filling.Append([]byte{version}), data) { // as releases up to 0.11.0 wrote it
			t.Errorf("the filling %x came back as %x", data, encodeFilling(filling))
		}
	})
}

package rollup

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestAFailureErasesNoWithdrawal(t *testing.T) {
	for _, version := range []int{federation.LineageVersion, federation.Version} {
		spec := federationtest.Tree(40, 2, 2)
		spec.Version = version
		f := federationtest.New(spec)
		for _, failed := range []int{town, province} {
			tr := newTree(t, 1, f)
			tr.withdrawn = []int{town}
			tr.cutUplink(town)
			tr.Run(closesAfter + time.Second)
			if err := tr.declare(failed, 1); err != nil {
				t.Fatal(err)
			}
			if total := tr.total(time.Second); total.Withdrawn != 40 || !slices.Equal(total.WithdrawnAt, tr.withdrawn) {
				t.Errorf("under manifest %d, without %s, the total is\n%s", version, f.Manifest.Offices[failed].ID, total.Text(f.Manifest))
			}
		}
	}
}

func TestTheDistrictNamesAWithdrawnTownWhoseParentHadMissedThat(t *testing.T) {
	spec := federationtest.Tree(40, 2, 2)
	spec.Version = federation.LineageVersion
	tr := newTree(t, 1, federationtest.New(spec))
	tr.withdrawn, tr.unaware = []int{town}, map[int]bool{province: true}
	tr.cutUplink(town)
	tr.Run(closesAfter + time.Second)
	if err := tr.declare(town, 1); err != nil {
		t.Fatal(err)
	}
	if total := tr.total(time.Second); total.Withdrawn != 40 || !slices.Equal(total.WithdrawnAt, tr.withdrawn) {
		t.Errorf("the total is\n%s", total.Text(tr.Manifest))
	}
}

// The log of 0.11.0 has a declaration and a seal. If it ends there, it gives the seal that 0.11.0 has published.
// If this release gets the last slot filled, no seal is out yet, and the new one names the town.
func TestOnlyALogThatAnEarlierReleaseHasFilledGivesThatReleasesSeal(t *testing.T) {
	for _, isFull := range []bool{true, false} {
		spec := federationtest.Flat(40, 40)
		spec.Version = federation.LineageVersion
		tr := newTree(t, 1, federationtest.New(spec))
		tr.withdrawn = []int{0}
		tr.Run(closesAfter - time.Second) // so no town has sent its seal yet
		logged, want := []record.Filling{recordtest.Failed(tr.Federation, 0, 0, "flooded")}, uint64(40)
		if isFull {
			logged, want = append(logged, recordtest.Sealed(tr.Federation, 0, 1, 10, 5, 1)), 0
		}
		for _, f := range logged {
			for i, machine := range tr.machines[tr.Manifest.Top] {
				machine.Turn(func() { _ = tr.node(tr.Manifest.Top, i).replica.Propose(f.Append([]byte{version})) }) // only the leader takes it
			}
		}
		if total := tr.total(5 * time.Second); total.Withdrawn != want || len(total.Gaps) != 1 {
			t.Errorf("the old log is full: %v, and the total is\n%s", isFull, total.Text(tr.Manifest))
		}
	}
}

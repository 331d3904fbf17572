package rollup

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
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

func TestADeclarationOfAnEarlierReleaseGivesItsOwnSeal(t *testing.T) {
	spec := federationtest.Tree(40, 2, 2)
	spec.Version = federation.LineageVersion
	tr := newTree(t, 1, federationtest.New(spec))
	tr.withdrawn = []int{town}
	tr.cutUplink(town)
	tr.Run(closesAfter + time.Second)
	entry := recordtest.Failed(tr.Federation, 0, town, "flooded").Append([]byte{version})
	for i, machine := range tr.machines[province] {
		machine.Turn(func() { _ = tr.node(province, i).replica.Propose(entry) }) // only the leader takes it
	}
	if total := tr.total(time.Second); total.Withdrawn != 0 || len(total.Gaps) != 1 {
		t.Errorf("the total is\n%s", total.Text(tr.Manifest))
	}
}

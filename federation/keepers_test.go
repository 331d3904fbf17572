package federation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/lodging"
	"referendum/shuffle"
	"referendum/sig"
)

// freezeTowns puts towns with rolls of some sizes under one top office, which comes last.
func freezeTowns(rolls []int, options int, host func(office int) int) *federation.Manifest {
	opens := time.Unix(2e9, 0)
	question := federation.DraftReferendum{ID: "q", Question: "Well?", District: "TOP", Opens: opens, Closes: opens.Add(time.Hour)}
	for i := range options {
		question.Options = append(question.Options, fmt.Sprint("option ", i))
	}
	d := federation.Draft{Name: "Test", Mixing: federation.DefaultMixing(), Referenda: []federation.DraftReferendum{question}}
	for i := range len(rolls) + 1 {
		o := federation.DraftOffice{ID: "TOP", Name: "Office", Exchange: sig.ExchangeKey{1}, Officials: []sig.PublicKey{{1}, {2}}}
		if i < len(rolls) {
			o.ID, o.Parent, o.RollSize, o.Gateway = fmt.Sprint("T", i), "TOP", rolls[i], [32]byte{1}
		}
		for r := range 3 {
			key := sig.NewKey([32]byte{byte(i), byte(r)})
			o.Replicas = append(o.Replicas, federation.Replica{Address: fmt.Sprintf("h%d-%d:%d", host(i), r, 7000+i), Key: key.Public()})
		}
		d.Offices = append(d.Offices, o)
	}
	return must.Get(federation.ParseManifest(must.Get(d.Freeze(sig.NewKey([32]byte{})))))
}

func ownHosts(office int) int { return office }

func TestCitiesHoldTheCapital(t *testing.T) {
	rolls := slices.Repeat([]int{3000}, 40)
	rolls[0], rolls[3], rolls[4], rolls[17] = 1_000_000, 600_000, 400_000, 300_000
	m := freezeTowns(rolls, 2, ownHosts)
	if got := slices.Sorted(slices.Values(m.Holders(0))); !slices.Equal(got, []int{3, 4, 17}) {
		t.Errorf("the capital's holders are %v", got)
	}
}

func TestTheLoadOfLargeTownsIsSpread(t *testing.T) {
	m := freezeTowns(slices.Concat(slices.Repeat([]int{200_000}, 12), slices.Repeat([]int{3000}, 60)), 2, ownHosts)
	carried := make([]uint64, len(m.Offices))
	for _, o := range m.Offices[:12] {
		for _, holder := range o.Holders {
			carried[holder] += o.Electorate
		}
	}
	for i, voters := range carried {
		if voters > 4*m.Offices[i].Capacity() {
			t.Errorf("%s holds for %d voters", m.Offices[i].ID, voters)
		}
	}
}

// The evenly spaced offices here all run on the same machines.
func TestKeepersShareNoHostWhereThereIsAChoice(t *testing.T) {
	const towns = 23
	host := func(office int) int { return office%6 + office/towns*6 }
	m := freezeTowns(slices.Repeat([]int{3000}, towns), 2, host)
	for i, o := range m.Offices {
		hosts := map[int]bool{host(i): true}
		for _, keeper := range o.Keepers {
			hosts[host(keeper)] = true
		}
		if len(hosts) != 1+len(o.Keepers) {
			t.Errorf("office %d has the keepers %v", i, o.Keepers)
		}
	}
}

// Scenarios and fault tests name their victims by this choice.
func TestSmallOfficesKeepTheEvenSpacing(t *testing.T) {
	for _, host := range []func(int) int{ownHosts, func(int) int { return 0 }} {
		for towns := 1; towns < 14; towns++ {
			m := freezeTowns(slices.Repeat([]int{20_000}, towns), 2, host)
			for i := range towns {
				var want []int
				for k := 1; k <= 3; k++ {
					if other := (i + k*(towns+1)/4) % (towns + 1); other != i && !slices.Contains(want, other) {
						want = append(want, other)
					}
				}
				if !slices.Equal(m.Holders(i), want) {
					t.Errorf("town %d of %d has the holders %v, not %v", i, towns, m.Holders(i), want)
				}
			}
		}
	}
}

// The quota repeats sizes that later packages define, so this holds it to theirs.
func TestQuotaCoversAVoterWhoCheatsAndLodges(t *testing.T) {
	for _, options := range []int{2, federation.MaxOptions} {
		small, large := freezeTowns([]int{1000}, options, ownHosts), freezeTowns([]int{1001}, options, ownHosts)
		lodged := 2*lodging.DepositSize(options+1) + 2*elgamal.BallotSize(options+1)
		verdict := shuffle.VectorSize(large, 1) + large.Mixing.Largest*3*32
		if each := large.CopyQuota(0) - small.CopyQuota(0); each < 2*int64(lodged+verdict) {
			t.Errorf("with %d options a voter adds %d bytes to the quota, and can cause %d", options, each, lodged+verdict)
		}
		for office := range large.Offices {
			if large.CopyQuota(office) <= small.CopyQuota(office) || large.Room(office) <= small.Room(office) {
				t.Errorf("office %d gets no more room for a voter of its own, or of a town that it holds for", office)
			}
		}
	}
}

func TestEveryOfficeHasSixKeepersFromSevenOfficesUp(t *testing.T) {
	for towns := federation.MaxKeepers; towns < 40; towns++ {
		m := freezeTowns(slices.Repeat([]int{3000}, towns), 2, ownHosts)
		for i, o := range m.Offices {
			if len(o.Keepers) != federation.MaxKeepers {
				t.Fatalf("office %d of %d has the keepers %v", i, towns+1, o.Keepers)
			}
			if kept := len(m.KeptBy(federation.ReplicaID{Office: i})); i != m.Top && kept > 2*federation.MaxKeepers {
				t.Fatalf("office %d of %d keeps %d logs", i, towns+1, kept)
			}
		}
	}
}

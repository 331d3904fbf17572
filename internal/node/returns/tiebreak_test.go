package returns

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// The monitor goes by this status. M0 counts 40 ballots on paper, and M1 leaves two unopened.
func TestATieBreakThatHasBecomeNeededIsNoLongerCertified(t *testing.T) {
	const counterProposal, tieBreak = int(federation.CounterProposal), int(federation.TieBreak)
	f := federationtest.New(federationtest.WithGroup(federationtest.Flat(900, 2)))
	r, seals := registryOf(f, "TOP"), map[int]*record.SignedSeal{}
	r.status.Ready, r.Seal = true, func(referendum int) (federation.Statement, error) { return seals[referendum].Statement, nil }
	file := func(referendum int, figures record.Figures) {
		figures.Referendum = referendum
		must.Do(r.shelf(referendum).Add(rt.Returned(f, figures)))
	}
	for referendum, yes := range []uint64{35, 5, 21} {
		seals[referendum] = rt.RollUp(f, referendum, func(office int) record.Filling {
			if office == f.Manifest.Top {
				return record.Filling{}
			}
			return rt.SealedTally(f, referendum, office, record.Tally{Counts: []uint64{0, 0}, Paper: [...]uint64{40, 2}[office]})
		})[f.Manifest.Top].Seal
		file(referendum, rt.PaperCount(f, "M0", yes, 40-yes))
		file(referendum, rt.Uncounted(f, "M1", 2, ""))
	}
	must.Do(r.shelf(tieBreak).Add(rt.Certified(f, must.Get(r.shelf(tieBreak).CertifyNeedless(seals[tieBreak], "")))))
	before := r.Status(tieBreak).Certified
	file(counterProposal, rt.Revised(rt.PaperCount(f, "M0", 35, 5), 2))
	if after := r.Status(tieBreak).Certified; !before || after {
		t.Errorf("it is certified before the recount: %v, and after it: %v", before, after)
	}
}

package web_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestTheThreeQuestionsOfAGroupShowOneOutcome(t *testing.T) {
	spec := federationtest.WithGroup(federationtest.Flat(900, 800), federation.Area{Office: 0, Weight: 2}, federation.Area{Office: 1, Weight: 3})
	for i := range spec.Referenda {
		spec.Referenda[i].Opens, spec.Referenda[i].Closes = time.Unix(1.7e9, 0), time.Unix(1.7e9, 0).Add(time.Hour)
	}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	for referendum, counts := range [][2][]uint64{{{500, 337}, {300, 200}}, {{600, 237}, {400, 100}}, {{641, 196}, {200, 300}}} {
		n.RollUp(referendum, func(office int) record.Filling {
			if office == f.Manifest.Top {
				return record.Filling{}
			}
			return recordtest.Sealed(f, referendum, office, counts[office]...)
		})
	}
	bodies := crawl(t, resultsOf(n))
	for _, path := range []string{"/", "/cash-a/TOP", "/cash-b/TOP", "/cash-c/TOP", "/cash-b/TOP.record"} {
		wantText(t, bodies, path, "The initiative is adopted", "the tie-break decides")
	}
	wantText(t, bodies, "/cash-c/TOP", "The initiative is preferred", "62.9% of the ballots and 40.0% of the areas, and the counter-proposal 37.1% and 60.0%")
	wantText(t, bodies, "/cash-a/TOP", "Passed")
	wantText(t, bodies, "/cash-b/TOP", "It has a majority, but lost the tie-break")
	wantText(t, bodies, "/cash-c/M1", "The counter-proposal is preferred, here")
	wantText(t, bodies, "/cash-b/TOP.all.json", `"adopted": "initiative"`, `"role": "counter_proposal"`)
	wantText(t, bodies, "/all.csv", ",cash,initiative,0,0,0,0,0,0,false,0,,0,0,0\r\n")
	wantText(t, bodies, "/all.nist.json", "The initiative is adopted")

	paper := recordtest.PaperCount(f, "M1", 0, 200)
	paper.Referendum = 2
	n.File(recordtest.Returned(f, paper))
	wantText(t, crawl(t, resultsOf(n)), "/cash-a/TOP", "The counter-proposal is adopted (provisional)")
}

package ech_test

import (
	"bytes"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// Of two provinces with two towns each, the first is off with its towns, and the vote was withdrawn in one or both of those.
func TestAWithdrawnTownThatIsSwitchedOffHasNoFigures(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		version, withdrawn, withFigures int
		known                           bool
	}{{federation.Version, 1, 3, true}, {federation.Version, 2, 2, true}, {federation.LineageVersion, 2, 2, true}, {federation.LineageVersion, 1, 2, false}} {
		spec := federationtest.Tree(100, 2, 2)
		spec.Version, spec.Offices[0].Number, spec.Referenda = c.version, "18", cantonSpec().Referenda[:1]
		spec.Referenda[0].Classes = nil
		f := federationtest.New(spec)
		n, off := publictest.Start(t, f), f.Manifest.Offices[f.Office("O-0")].Children
		n.RollUp(federal, func(office int) record.Filling {
			if !f.Manifest.Offices[office].Municipal() {
				return record.Filling{}
			}
			seal := *rt.Sealed(f, federal, office, 30, 20, 1).Seal.Seal
			if office == off[0] || office == off[c.withdrawn-1] {
				seal.Withdrawn = seal.Electorate
			}
			return record.Filling{Seal: rt.Sign(f, &seal)}
		})
		for _, office := range []int{off[0], off[1], f.Office("O-0")} {
			n.StopOffice(office)
		}
		r := must.Get(results.NewReader(results.Live(n.Client())).Patient().Read(t.Context(), federal, f.Manifest.Top, results.Descendants))
		got, err := bytes.Count(deliver(t, n, "TOP", 2), []byte("<resultData")), results.CheckKnownBeneath(r)
		if got != c.withFigures || (err == nil) != c.known {
			t.Errorf("%+v: %d circles have figures, and the check gives %v", c, got, err)
		}
	}
}

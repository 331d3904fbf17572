package keeping

import (
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/sig"
)

// The reports are checked together, and the verdict is remembered. Neither may hide a false one.
func TestOneFalseReportIsFoundAmongAnyNumber(t *testing.T) {
	f := federationtest.New(federationtest.Flat(40, 40, 40, 40, 40, 40))
	c := Checker{Manifest: f.Manifest, Memo: sig.NewMemo(1024)}
	keepers := f.Manifest.KeeperReplicas(0)
	forgeries := map[string]func(*KeeperReport){
		"another term":     func(r *KeeperReport) { r.Term++ },
		"another head":     func(r *KeeperReport) { r.Head.Hash[0]++ },
		"another sample":   func(r *KeeperReport) { r.Sample.Index++ },
		"another keeper":   func(r *KeeperReport) { r.Keeper = (r.Keeper + 1) % len(keepers) },
		"no such keeper":   func(r *KeeperReport) { r.Keeper = len(keepers) },
		"a bent signature": func(r *KeeperReport) { r.Signature[32]++ },
		"no signature":     func(r *KeeperReport) { r.Signature = sig.Signature{} },
	}
	var reports []KeeperReport
	for place, id := range keepers {
		reports = append(reports, KeeperReport{place, SignReport(f.Signer(id.Office, id.Replica), 0, Report{Term: 2, Head: headAt(2, 7)})})
		if got := c.FindFalseReport(reports); got >= 0 {
			t.Fatalf("of %d true reports, number %d is refused", len(reports), got)
		}
		for name, forge := range forgeries {
			for want := range reports {
				forged := slices.Clone(reports)
				if forge(&forged[want]); c.FindFalseReport(forged) != want {
					t.Errorf("of %d reports, number %d passes with %s", len(reports), want, name)
				}
			}
		}
	}
}

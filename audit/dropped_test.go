package audit_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
	"referendum/sig"
)

// C closes below its floor. It lists the voters 0 to 7, and held the ballots of 0 to 3. After the close it registers 0 and 4 for paper.
// The second verifier must give each of these archives the same status.
func TestTheAuditOfPaperTakesNoVoterOffASealWithoutALateOrder(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		voided      []int // whom the seal takes off
		hidesOrders bool
		findings    []string
	}{
		"honest, with voided ballots":                   {voided: []int{0, 4}},
		"honest, with nobody voided and no late orders": {hidesOrders: true},
		"forged, with too many voided": {
			voided: []int{0, 4, 5}, findings: []string{"invalid: office C*3 voters are no longer unserved, but the later orders are for 2"},
		},
		"incomplete, with dropped ballots taken off and no late orders": {
			voided: []int{0, 1, 2, 3}, hidesOrders: true, findings: []string{"unreachable: office C*shows no record of the orders after the close"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := federationtest.New(paperSpec(federation.DraftReferendum{ID: "federal", PaperCloses: federationtest.Closes.AddDate(0, 0, 1)}))
			v, box, desk := paperVote{Network: publictest.Start(t, f)}, record.NewBox(f.Manifest, island, 0), rt.NewDesk(f, island, 0)
			for place := range 4 {
				box.Held(rt.Request(f, island, place))
				box.NotServed(rt.Request(f, island, 4+place))
			}
			box.Void(func(credential sig.PublicKey) bool {
				place, _ := f.Rolls[island].Index(credential)
				return slices.Contains(c.voided, place)
			})
			v.SealLog(box.Seal())
			v.published(island).LateOrders = []*record.Order{desk.Delegation(), desk.Registration(0, 4)}
			sealRuns(v.Network, town)
			sealRuns(v.Network, village)
			v.SealParent(province, 0)
			v.SealParent(top, 0)
			dir, _ := v.audit(t, name)
			if c.hidesOrders {
				must.Do(os.RemoveAll(filepath.Join(dir, "offices/C/referenda/federal/late-orders")))
			}
			wantFindings(t, recount(t, must.Get(audit.OpenArchive(dir))), c.findings...)
		})
	}
}

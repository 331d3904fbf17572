package audit_test

import (
	"fmt"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
)

func TestAMarkMustCoverEveryNonVoter(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Flat(50))
	for _, uncounted := range []bool{false, true} {
		for _, covered := range []uint64{49, 50} {
			n, box := publictest.Start(t, f), record.NewBox(f.Manifest, 0, 0)
			if box.Close(federationtest.Closes, !uncounted); !uncounted {
				box.CutShort()
			}
			box.Weigh(covered)
			n.SealLog(box.Seal())
			n.SealParent(f.Manifest.Top, 0)
			findings := must.Get(audit.Run(t.Context(), n.Client(), audit.Options{})).Findings
			if covered == 50 && len(findings) > 0 || covered < 50 && !strings.Contains(fmt.Sprint(findings), "but the log leaves 50") {
				t.Errorf("uncounted: %v, of %d voters: %v", uncounted, covered, findings)
			}
		}
	}
}

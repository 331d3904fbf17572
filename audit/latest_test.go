package audit_test

import (
	"net/http"
	"strings"
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
)

// withhold has some replicas of an office say that they are not ready, when asked for one kind of list.
func withhold(n *publictest.Network, office int, list string, replicas ...int) {
	for _, replica := range replicas {
		n.Wrap(federation.ReplicaID{Office: office, Replica: replica}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "/"+list) {
					w.WriteHeader(api.StatusOf(api.ErrNotReady))
				} else {
					next.ServeHTTP(w, r)
				}
			})
		})
	}
}

func TestADownloadIsNotWholeWithoutAMajoritysWordOnEachGrowingList(t *testing.T) {
	t.Parallel()
	for _, list := range []string{api.KeptOutName, api.LateOrdersDir, api.BoardsName, api.PaperName} {
		t.Run(list, func(t *testing.T) {
			t.Parallel()
			n := deskDay{}.publish(t)
			resumed := download(t, n.Client())
			withhold(n, 0, list, 1)
			wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), resumed, audit.Options{})))
			withhold(n, 0, list, 2)
			for _, dir := range []string{resumed, t.TempDir()} {
				wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})), "unreachable: office "+n.Manifest.Offices[0].ID+"*no majority")
			}
		})
	}
}

// The seal has nobody on paper, which keeps no town from returning ballots.
func TestNoAuditDecidesWithoutAMajoritysWordOnTheReturns(t *testing.T) {
	t.Parallel()
	for _, silent := range [][]int{{1, 2}, {0, 1, 2}} {
		n := finishedVote(t)
		withhold(n, top, api.PaperName, silent...)
		report := recount(t, n.Client())
		wantFindings(t, report, "unreachable: office TOP, referendum federal*no majority")
		if _, known := report.Paper(n.Offices[top].Referenda[0].Seal.Seal); known {
			t.Errorf("without the replicas %v, there is a decision all the same", silent)
		}
	}
}

package clerk

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/record/recordtest"
	"referendum/sig"
)

// Officials signed the replacement, and the office refused it, since the spare letter was a neighbour's by then.
// A clerk who believed in it would cancel the neighbour's letter for paper, and leave this resident her own.
func TestOneReplicaCannotPassOffARefusedCancellation(t *testing.T) {
	t.Parallel()
	const voters, liar, liarsLead = 30, 0, 50 * time.Millisecond
	spec := federationtest.Flat(voters, voters)
	spec.Offices[0].Reserve = 1
	f := federationtest.New(spec)
	n, refused := publictest.Start(t, f), recordtest.NewDesk(f, 0, 0).Replacement(0, voters)
	for replica := range f.Manifest.Offices[0].Replicas {
		n.Wrap(federation.ReplicaID{Replica: replica}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if replica == liar && strings.Contains(r.URL.Path, api.CancellationDir) {
					_, _ = w.Write(refused.Encode())
					return
				}
				time.Sleep(liarsLead)
				next.ServeHTTP(w, r)
			})
		})
	}
	own := f.Rolls[0].Key(0)
	n.Offices[0].Change(func() { n.Offices[0].Tokens = map[sig.PublicKey][]int{own: nil, refused.Cancel.Replacement: nil} })
	if s, err := Look(t.Context(), n.Client(), 0, own); err != nil || s.Credential != own {
		t.Errorf("the resident is given %d cancellations, with the error %v", len(s.Cancellations), err)
	}
}

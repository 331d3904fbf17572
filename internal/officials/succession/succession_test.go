package succession

import (
	"net/http"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
)

func TestAKeeperThatHasNotHeardSeatsNoReplacedOfficial(t *testing.T) {
	f := federationtest.New(federationtest.Flat(5, 5, 5))
	n, top := publictest.Start(t, f), f.Manifest.Top
	n.Seat(federationtest.Succeed(f.Manifest.FirstBoard(top), 0, federationtest.Successor(0), f.Officials[top]...), top)
	for replica := range f.Manifest.Offices[top].Replicas {
		n.Wrap(federation.ReplicaID{Office: top, Replica: replica}, func(h http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(200 * time.Millisecond)
				h.ServeHTTP(w, r)
			})
		})
	}
	if _, replaced := lastShown(t.Context(), n.Client(), top).Successor(f.Officials[top][0].Public()); !replaced {
		t.Error("the old key is still seated")
	}
}

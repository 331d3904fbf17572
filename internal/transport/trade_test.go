package transport

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

// Otherwise an office whose keys are all void would never hear of the cutoff.
func TestAServerWhoseAmendmentIsRefusedStillLearnsThePeers(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	own, _ := f.Amendment(federation.ReplicaID{}, "own.invalid:7100")
	theirs, _ := f.Amendment(federation.ReplicaID{Office: 1}, "theirs.invalid:7100")
	peer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		_, _ = w.Write(f.Manifest.EncodeAmendments(theirs))
	}))
	defer peer.Close()
	dial := DialFunc(func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, peer.Listener.Addr().String())
	})
	if err := dial.tradeAmendments(t.Context(), f.Manifest, theirs.Server, []*federation.Amendment{own}, nil); !f.Manifest.Knows(theirs) {
		t.Errorf("it has learned nothing: %v", err)
	}
}

package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/municipal/line"
	"referendum/internal/transport"
)

// Share has a parrot lead, if its status has a term, and pass on all that it may.
func (p *parrot) Share() (line.Share, bool) { return line.Share{PassOn: 1}, p.status.Term > 0 }

func TestABusyLeaderPassesOnVotersAndNobodyElse(t *testing.T) {
	spec := federationtest.Flat(40)
	spec.Offices[0].Doors = 1 // which makes it large
	r := newClusterOf(t, spec).start(1, 0, func(o *Options) { transport.AwaitHellos(o.Listener.(*net.TCPListener)) })
	r.turn(func() { r.status.Term = 1 })
	turns := r.host.(*turns)
	turns.status(0)
	isClosed := func(protocols ...string) bool {
		conn := must.Get(net.Dial("tcp", r.replica.Address))
		defer conn.Close()
		err := tls.Client(conn, &tls.Config{NextProtos: protocols, InsecureSkipVerify: true}).HandshakeContext(t.Context())
		return err != nil && transport.HungUp(err)
	}
	eventually(t, "a browser's WebSocket is passed on", func() bool {
		for range 100 { // enough to make it busy
			if isClosed("http/1.1") {
				return true
			}
		}
		return false
	})
	if isClosed("h2", "http/1.1") || isClosed() {
		t.Error("it has passed on a request")
	}
	if got := r.get("/healthz"); got.status != http.StatusOK {
		t.Errorf("a reader got %d", got.status)
	}
	if turns.TurnedAway() != 0 {
		t.Error("it has noted trouble, for which the close would wait")
	}
}

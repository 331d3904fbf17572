package transport

import (
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// await fails the test only after far longer than any loaded machine needs.
func await[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(time.Minute):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

// A network is a federation whose replicas all have a port on loopback.
type network struct {
	*federationtest.Federation
	t         testing.TB
	listeners map[federation.ReplicaID]net.Listener
}

func newNetwork(t testing.TB, spec federationtest.Spec) *network {
	n := &network{t: t, listeners: map[federation.ReplicaID]net.Listener{}}
	spec.Address = func(id federation.ReplicaID) string {
		var config net.ListenConfig
		config.SetMultipathTCP(false) // as a replica's port
		listener := must.Get(config.Listen(t.Context(), "tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		n.listeners[id] = listener
		return listener.Addr().String()
	}
	n.Federation = federationtest.New(spec)
	return n
}

func (n *network) identity(id federation.ReplicaID, browsers func() *tls.Certificate) *Identity {
	return must.Get(NewIdentity(n.Manifest, id, n.Secrets[id.Office][id.Replica].Key, browsers))
}

// serve shakes hands with whoever comes to a replica's port, and closes the connection
// when handle returns.
func (n *network) serve(at federation.ReplicaID, identity *Identity, handle func(*tls.Conn)) {
	var running sync.WaitGroup
	listener := n.listeners[at]
	running.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.t.Cleanup(func() { _ = conn.Close() })
			go func() {
				defer conn.Close()
				if secure := tls.Server(conn, identity.ServerTLS()); secure.Handshake() == nil {
					handle(secure)
				}
			}()
		}
	})
	n.t.Cleanup(func() {
		_ = listener.Close()
		running.Wait()
	})
}

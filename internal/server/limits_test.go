package server

import (
	"net"
	"net/http"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/protocol"
)

// With this many connections, 18 are named, 12 relayed, 4 arriving and 2 HTTP.
const fewConnections = 36

func TestAFullOfficeRefusesWithATimeAndRecovers(t *testing.T) {
	c := newCluster(t)
	r := c.start(0, fewConnections)
	admitted, _ := r.dial(protocol.Named)
	for i := 1; i < 3*18; i++ {
		_, first := r.dial(protocol.Named)
		kind, body := protocol.Split(first)
		if refused := kind == protocol.KindRefusal; refused != (i >= 18) {
			t.Fatalf("voter %d got %q", i, first)
		} else if refused {
			if refusal := must.Get(protocol.CheckRefusal(c.Manifest, 0, body, nil)); refusal.Code != protocol.Overloaded || refusal.RetryAfter <= 0 {
				t.Fatalf("voter %d got %+v", i, refusal)
			}
		}
	}
	for i := range 3 * 12 {
		if _, first := r.dial(protocol.Relayed); (first == nil) != (i >= 12) {
			t.Fatalf("watcher %d got %q", i, first)
		}
	}
	for i := range 3 * 2 {
		if a := r.get("/healthz"); (a.status == http.StatusServiceUnavailable && a.header.Get("Retry-After") != "") != (i >= 2) {
			t.Fatalf("request %d got %v", i, a)
		}
	}

	_ = admitted.Send([]byte("still served"))
	r.expect("frame still served")
	_ = admitted.Close()
	eventually(t, "there is room again", func() bool {
		_, first := r.dial(protocol.Named)
		return string(first) == protocol.Named.Path()
	})
}

func TestIdleConnectionsKeepNobodyOut(t *testing.T) {
	c := newCluster(t)
	r, peer := c.start(0, fewConnections), c.start(1, 0)
	closed := make(chan error, 40)
	for range cap(closed) {
		conn := must.Get(net.Dial("tcp", r.replica.Address))
		defer conn.Close()
		go func() {
			_, err := conn.Read(make([]byte, 1))
			closed <- err
		}()
	}
	if _, first := r.dial(protocol.Named); string(first) != protocol.Named.Path() {
		t.Errorf("a voter got %q", first)
	}
	peer.turn(func() { peer.host.Send(federation.ReplicaID{}, host.KindReplica, []byte("in")) })
	r.expect("peer in")
	for range cap(closed) - 4 {
		_ = await(t, closed)
	}
}

func TestConnectionsMustFitTheFileLimit(t *testing.T) {
	if l := must.Get(newLimits(0, 1024, true)); l.legs[protocol.Named].limit != (1024-spareFiles)/2 {
		t.Errorf("with 1,024 files, %d voters are let in", l.legs[protocol.Named].limit)
	}
	for _, c := range [][2]int{{1000, 1024}, {5, 1024}, {-1, 1024}, {0, 256}} {
		if _, err := newLimits(c[0], c[1], true); err == nil {
			t.Errorf("%d connections in %d files were accepted", c[0], c[1])
		}
	}
}

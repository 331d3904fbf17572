package server

import (
	"net"
	"net/http"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/server/admission"
	"referendum/protocol"
)

// With this many connections, 22 are for voters, 2 for requests and 4 for the lobby.
const fewConnections = 32

func TestAFullOfficeRefusesWithATimeAndRecovers(t *testing.T) {
	c := newCluster(t)
	r := c.start(0, fewConnections)
	admitted, _ := r.dial()
	for i := 1; i < 3*22; i++ {
		_, first := r.dial()
		kind, body := protocol.Split(first)
		if refused := kind == protocol.KindRefusal; refused != (i >= 22) {
			t.Fatalf("voter %d got %q", i, first)
		} else if refused {
			if refusal := must.Get(protocol.CheckRefusal(c.Manifest, 0, body, nil)); refusal.Code != protocol.Overloaded || refusal.RetryAfter <= 0 {
				t.Fatalf("voter %d got %+v", i, refusal)
			}
		}
	}
	if a := r.get("/healthz"); a.status != http.StatusOK {
		t.Errorf("a health check got %v", a)
	}

	_ = admitted.Send([]byte("still served"))
	r.expect("frame still served")
	_ = admitted.Close()
	eventually(t, "there is room again", func() bool {
		_, first := r.dial()
		return string(first) == greeting
	})
}

func TestIdleConnectionsKeepNobodyOut(t *testing.T) {
	c := newCluster(t)
	r, peer := c.start(0, fewConnections), c.start(1, 0)
	closed := make(chan error, 2*fewConnections)
	limits := r.host.(*turns).admission.Limits
	for i := range cap(closed) {
		conn := must.Get(net.Dial("tcp", r.replica.Address))
		defer conn.Close()
		must.Get(conn.Write([]byte{22})) // the start of a handshake
		eventually(t, "it is let in", func() bool {
			return len(limits.IdleClients(func(*admission.Client) bool { return true }))+int(limits.Evicted.Load()) > i
		})
		go func() {
			_, err := conn.Read(make([]byte, 1))
			closed <- err
		}()
	}
	if _, first := r.dial(); string(first) != greeting {
		t.Errorf("a voter got %q", first)
	}
	peer.turn(func() { peer.host.Send(federation.ReplicaID{}, host.KindReplica, []byte("in")) })
	r.expect("peer in")
	for range cap(closed) - fewConnections {
		_ = await(t, closed)
	}
	if evicted := limits.Evicted.Load(); evicted < fewConnections {
		t.Errorf("only %d were closed to make room", evicted)
	}
}

func TestIdleHTTPConnectionsGiveWayButVotersAndLinksDoNot(t *testing.T) {
	c := newCluster(t)
	r, peer := c.start(0, fewConnections), c.start(1, 0)
	send := func() {
		peer.turn(func() { peer.host.Send(federation.ReplicaID{}, host.KindReplica, []byte("in")) })
		r.expect("peer in")
	}
	send()
	voter, _ := r.dial()
	for i := range 3 * fewConnections {
		if a := r.get("/v1/nothing"); a.status != http.StatusNotFound {
			t.Fatalf("request %d got %v", i, a)
		}
	}
	send()
	_ = voter.Send([]byte("still served"))
	r.expect("frame still served")
}

func TestRequestsBeyondTheirQuotaAreToldWhenToRetry(t *testing.T) {
	r := newCluster(t).start(0, fewConnections)
	requests := r.host.(*turns).admission.Limits.Requests
	requests.Open.Add(requests.Limit)
	if a := r.get("/v1/nothing"); a.status != http.StatusTooManyRequests || a.header.Get("Retry-After") != "2" {
		t.Errorf("got %v", a)
	}
	if a := r.get("/healthz"); a.status != http.StatusOK {
		t.Errorf("a health check got %v", a)
	}
}

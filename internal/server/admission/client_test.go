package admission

import (
	"net"
	"testing"

	"referendum/internal/base/must"
)

func TestOnlyAnOfficialTakesThePlaceOfASlowReader(t *testing.T) {
	l := must.Get(NewLimits(minConnections, 1, 1<<20, true))
	admit := func(own bool) *Client {
		conn, _ := net.Pipe()
		c := l.Admit(conn, 0)
		c.Own = own
		return c
	}
	reader := admit(false)
	if !reader.Hold(l.Requests) || admit(true).Hold(l.Requests) {
		t.Fatal("a request that is being served has not kept the only place")
	}
	defer reader.Await(Reading)()
	if other, official := admit(false).Hold(l.Requests), admit(true).Hold(l.Requests); other || !official || l.Requests.Open.Load() != 1 {
		t.Errorf("another reader got it: %v; an official: %v; %d are held", other, official, l.Requests.Open.Load())
	}
}

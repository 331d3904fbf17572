package transport

import (
	"crypto/tls"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/wait"
)

func TestWhatWasSentBeforeADrainOutlivesTheClose(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a, b := n.peer(first), n.peer(second)
	a.send(second, nil)
	await(t, b.arrivals)
	last := make([]byte, 32<<20)
	a.send(second, last)
	a.Drain(time.Minute)
	a.Close()
	if _ = await(t, b.downs); len(b.arrivals) != 1 {
		t.Error("the last message was lost")
	}
}

func TestAPeerThatDoesNotReadHoldsUpADrainOnlyForItsLimit(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	n.serve(second, n.identity(second, nil), func(*tls.Conn) { <-t.Context().Done() })
	a := n.peer(first)
	a.send(second, make([]byte, 32<<20))
	wait.Until(t, "they are linked", func() bool { return a.Connections() == 1 })
	a.Drain(10 * drainPoll)
}

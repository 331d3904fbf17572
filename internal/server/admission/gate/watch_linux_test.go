package gate

import (
	"net"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/known"
)

// The kernel holds each connection back for a second, and then answers its dial again.
func TestDevicesThatAreLateWithTheirFirstBytesAreNoSignOfAFullNetwork(t *testing.T) {
	known.Bug(t, "slow-devices-pass-for-a-full-network", "connections are said to have lost a packet")
	g, now := newGate(t, "127.0.0.1:0"), time.Now()
	for range probesPerTick {
		must.Get(say(t.Context(), t, new(net.Dialer), g, ""))
	}
	var w watch
	for range probesPerTick {
		conn := must.Get(g.accept())
		t.Cleanup(func() { _ = conn.Close() })
		w.arrived(conn, now)
	}
	if dials := w.observe(g.port, g.config, now.Add(probeAge), 1).dials; dials != (count{all: probesPerTick}) {
		t.Errorf("%d of %d connections are said to have lost a packet", dials.bad, dials.all)
	}
}

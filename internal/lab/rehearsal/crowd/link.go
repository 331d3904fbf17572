package crowd

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/server/transport"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

// A path is one voter's way to the servers. It adds the voter's round trip to
// every exchange, half in each direction, and counts the bytes.
type path struct {
	manifest  *federation.Manifest
	roundTrip time.Duration
	source    uint16 // picks a source address on loopback
	bytes     atomic.Int64
}

// dial takes a round trip for TCP, and the line adds one for TLS.
func (p *path) dial(ctx context.Context, to federation.ReplicaID, leg protocol.Leg) (voter.Conn, error) {
	return native.Transport{Manifest: p.manifest, DialTCP: func(ctx context.Context, network, address string) (net.Conn, error) {
		near, err := p.dialTCP(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return newLine(transport.Promptly(near), p.roundTrip, &p.bytes), nil
	}}.Dial(ctx, to, leg)
}

// dialTCP connects when the voter's first bytes would reach the server.
func (p *path) dialTCP(ctx context.Context, network, address string) (net.Conn, error) {
	if err := pause.For(ctx, p.roundTrip*3/2); err != nil {
		return nil, err
	}
	dialer := &net.Dialer{KeepAlive: -1}
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().IsLoopback() {
		dialer = proc.LoopbackDialer(p.source)
	}
	return dialer.DialContext(ctx, network, address)
}

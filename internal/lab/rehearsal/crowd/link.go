package crowd

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/voter"
	"referendum/voter/native"
)

// A path is one voter's way to the servers. It adds the voter's round trip to
// every exchange, half in each direction, and counts the bytes.
type path struct {
	manifest  *federation.Manifest
	roundTrip time.Duration
	browser   bool
	source    uint16   // picks a source address on loopback
	mishaps   *mishaps // nil if no frame is late
	cuts      cuts
	bytes     atomic.Int64
	dials     atomic.Int64
}

// dial takes a round trip for TCP. The line adds one for TLS, and then the first frame leaves with the upgrade.
func (p *path) dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	replica := p.manifest.Replica(to)
	line, err := p.dialTCP(ctx, "tcp", replica.Address)
	switch {
	case err != nil && p.browser:
		return nil, cmp.Or(ctx.Err(), voter.ErrNoReason)
	case err != nil:
		return nil, err
	case p.mishaps == nil:
		return p.greet(ctx, line, to, first)
	}
	line.stall(p.mishaps.next())
	conn, err := p.greet(ctx, line, to, first)
	if err != nil {
		return nil, err
	}
	return lossyConn{conn, line, p.mishaps}, nil
}

func (p *path) greet(ctx context.Context, line net.Conn, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	if p.browser {
		return openBrowserSocket(ctx, line, p.manifest.Replica(to), first)
	}
	dialled := func(context.Context, string, string) (net.Conn, error) { return line, nil }
	return native.Transport{Manifest: p.manifest, DialTCP: dialled}.Dial(ctx, to, first)
}

// dialTCP connects when the voter's first bytes would reach the server.
func (p *path) dialTCP(ctx context.Context, network, address string) (*line, error) {
	if err := pause.For(ctx, time.Until(p.cuts.arrival(time.Now().Add(p.roundTrip*3/2)))); err != nil {
		return nil, err
	}
	p.dials.Add(1)
	dialer := &net.Dialer{KeepAlive: -1}
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().IsLoopback() {
		dialer = proc.LoopbackDialer(p.source)
	}
	near, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	far := newLine(near, p.roundTrip, &p.bytes)
	far.cuts = p.cuts
	return far, nil
}

package server

import (
	"context"
	"fmt"
	"net"
	"net/netip"

	"referendum/internal/node/municipal/line"
	"referendum/internal/server/gate"
	"referendum/internal/server/transport"
)

// listen opens the replica's port.
func (s *server) listen(ctx context.Context, own string, options Options) (listener net.Listener, err error) {
	if listener = options.Listener; listener == nil {
		address := options.Listen
		if address == "" {
			address = listenAddress(ctx, own, transport.LookUp)
		}
		// Every protocol here notices silence by itself, and none has a use for
		// several paths, so neither is worth its system calls.
		config := net.ListenConfig{KeepAlive: -1}
		config.SetMultipathTCP(false)
		if listener, err = config.Listen(ctx, "tcp", address); err != nil {
			return nil, fmt.Errorf("opening the port (--listen chooses another address): %w", err)
		}
	}
	if tcp, ok := listener.(*net.TCPListener); ok {
		transport.AwaitHellos(tcp)
		transport.DelayAcks(tcp)
		t := s.turns
		s.gate = gate.New(tcp, gate.Config{
			State: s.lobby.state, Links: func() []net.Conn { return t.peers.Inside() },
			Dropping: func() { t.trouble.note(t.Now()) }, Log: t.log,
		})
		listener = s.gate
	}
	if options.WrapListener != nil {
		listener = options.WrapListener(listener)
	}
	return listener, nil
}

// gateWindow is what the network carries, and no more than this server's part of the leader's
// line and runs. So an office whose leader is the limit holds voters back at its doors, where that is cheap.
func (s *server) gateWindow() int {
	office := &s.turns.manifest.Offices[s.turns.self.Office]
	part := 2 * line.MaxWaiting / (len(office.Replicas) + len(office.Doors))
	if s.gate == nil {
		return part
	}
	return min(s.gate.Window(), part)
}

// listenAddress returns where a replica listens, given its address in the manifest.
// Many machines resolve their own name to loopback, where nobody else could reach
// them. Such a replica listens on every interface, and so does one whose name has several addresses.
func listenAddress(ctx context.Context, own string, lookUp func(ctx context.Context, host string) ([]netip.Addr, error)) string {
	host, port, _ := net.SplitHostPort(own) // the manifest has checked it
	if net.ParseIP(host) != nil || host == "localhost" {
		return own
	}
	switch found, _ := lookUp(ctx, host); {
	case len(found) == 0:
		return own // listening reports the failure
	case len(found) > 1 || found[0].IsLoopback():
		return net.JoinHostPort("", port)
	default:
		return net.JoinHostPort(found[0].String(), port)
	}
}

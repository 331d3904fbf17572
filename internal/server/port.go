package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"referendum/internal/server/transport"
	"referendum/protocol"
)

// listen opens the replica's port.
func listen(ctx context.Context, own string, options Options) (listener net.Listener, err error) {
	if listener = options.Listener; listener == nil {
		address := options.Listen
		if address == "" {
			address = listenAddress(ctx, own, net.DefaultResolver.LookupNetIP)
		}
		// Every protocol here notices silence by itself, and none has a use for
		// several paths, so neither is worth its system calls.
		config := net.ListenConfig{KeepAlive: -1}
		config.SetMultipathTCP(false)
		if listener, err = config.Listen(ctx, "tcp", address); err != nil {
			return nil, fmt.Errorf("opening the port (--listen chooses another address): %w", err)
		}
	}
	if options.WrapListener != nil {
		listener = options.WrapListener(listener)
	}
	return listener, nil
}

// listenAddress returns where a replica listens, given its address in the manifest.
// Many machines resolve their own name to loopback, where nobody else could reach
// them. Such a replica listens on every interface.
func listenAddress(ctx context.Context, own string, lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)) string {
	host, port, _ := net.SplitHostPort(own) // the manifest has checked it
	if net.ParseIP(host) != nil || host == "localhost" {
		return own
	}
	if found, _ := lookUp(ctx, "ip", host); slices.ContainsFunc(found, netip.Addr.IsLoopback) { // listening reports a failure
		return net.JoinHostPort("", port)
	}
	return own
}

// acceptPause is the wait after a failed accept, which is mostly for want of files.
const acceptPause = 50 * time.Millisecond

// A port is a listener whose connections count against the limits.
type port struct {
	net.Listener
	limits *limits
	now    func() time.Duration
	log    *slog.Logger
}

// Accept fails only once the port is closed.
func (p port) Accept() (net.Conn, error) {
	for failing := false; ; failing = true {
		conn, err := p.Listener.Accept()
		if err == nil {
			return p.limits.admit(conn, p.now()), nil
		}
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if !failing {
			p.log.Error("cannot accept connections", "cause", err)
		}
		time.Sleep(acceptPause)
	}
}

// portTLS returns the configuration of the port. It holds each ClientHello in the
// lobby, before any cryptography. Other replicas and relayed legs pass the lobby,
// since they finish work that is under way. A false claim to be one gains only that.
func (s *server) portTLS() *tls.Config {
	urgent := func(name string) bool {
		return name == s.identity.PeerProtocol() || name == transport.LegProtocols[protocol.Relayed]
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (config *tls.Config, err error) {
			c := hello.Conn.(*client)
			if !slices.ContainsFunc(hello.SupportedProtos, urgent) {
				if err := s.lobby.pass(c); err != nil {
					return nil, err // which the client gets as the alert "internal error"
				}
			}
			config, c.term = s.identity.Answer(hello)
			return config, nil
		},
	}
}

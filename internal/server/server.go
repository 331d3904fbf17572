// Package server runs one replica as a process: it gives the logic of package
// office a clock, a port and links to other replicas. The one port serves peers,
// voters and the public HTTP API. docs/network.md lists its limits.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/officials/setup"
	"referendum/internal/server/public"
	"referendum/internal/server/transport"
	"referendum/protocol"
)

// Options says how to run a replica. Only Dir must be given.
type Options struct {
	// Dir is the replica's directory.
	Dir string
	// Listen is the address to listen on. The default is the one in the manifest.
	Listen string
	// CertFile and KeyFile hold, in PEM, a certificate that browsers trust.
	CertFile, KeyFile string
	// Connections is the most that voters and the public may hold open. The
	// default is DefaultConnections.
	Connections int
	// CPUProfile names a file for a profile of the whole run.
	CPUProfile string
	// Log defaults to slog.Default.
	Log *slog.Logger
	// SharedProcess leaves the Go runtime's settings alone.
	SharedProcess bool

	// The rest stand in for the machine's network and time of day.
	Listener     net.Listener // in place of Listen; Run closes it
	WrapListener func(net.Listener) net.Listener
	Dial         transport.DialFunc
	Wall         func() time.Time
}

type server struct {
	identity   *transport.Identity
	turns      *turns
	limits     *limits
	lobby      *lobby
	web        *web
	maxFrame   [2]int // by protocol.Leg
	overloaded []byte // a refusal, signed once so that saying no is cheap

	connections  sync.WaitGroup
	badGreetings atomic.Int64
}

// An opener starts a replica's logic. It runs in the first turn.
type opener func(host.Host, *setup.Directory) (node, error)

// Run runs a replica until ctx ends, and then returns nil once its files are
// closed. It returns an error if the replica cannot start or must not go on.
func Run(ctx context.Context, options Options) error { return run(ctx, options, openOffice) }

func run(ctx context.Context, options Options, open opener) (err error) {
	if options.Listener != nil {
		defer options.Listener.Close()
	}
	dir, err := openDirectory(options)
	if err != nil {
		return err
	}
	stopProfile, err := startProfile(options.CPUProfile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopProfile()) }()

	s, err := newServer(dir, options)
	if err != nil {
		return err
	}
	return s.run(ctx, dir, options, open)
}

func newServer(dir *setup.Directory, options Options) (*server, error) {
	browsers, err := loadCertificate(options.CertFile, options.KeyFile)
	if err != nil {
		return nil, err
	}
	office := &dir.Manifest.Offices[dir.ID.Office]
	s := &server{maxFrame: maxFrames(office)}
	if s.identity, err = transport.NewIdentity(dir.Manifest, dir.ID, dir.Secrets.Key, browsers); err != nil {
		return nil, err
	}
	if s.limits, err = newLimits(options.Connections, openFileLimit(), office.Municipal()); err != nil {
		return nil, err
	}
	s.lobby = newLobby(s.limits.unused)
	refusal := protocol.Refusal{Code: protocol.Overloaded, RetryAfter: retryAfter}
	s.overloaded = protocol.Frame(protocol.KindRefusal, refusal.Sign(signerOf(dir)))
	if options.Log == nil {
		options.Log = slog.Default()
	}
	if options.Wall == nil {
		options.Wall = time.Now
	}
	s.turns = &turns{
		manifest: dir.Manifest, self: dir.ID, identity: s.identity, started: time.Now(), wall: options.Wall, arriving: &s.limits.arriving,
		log:    options.Log.With("replica", dir.Manifest.ReplicaName(dir.ID)),
		voters: map[host.Conn]*transport.WebSocket{}, down: map[federation.ReplicaID]bool{},
	}
	return s, nil
}

func signerOf(dir *setup.Directory) *federation.Signer {
	return federation.NewSigner(dir.Manifest, dir.ID, dir.Secrets.Key)
}

func loadCertificate(certFile, keyFile string) (*tls.Certificate, error) {
	if certFile == "" && keyFile == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("loading the certificate for browsers: %w", err)
	}
	return &certificate, nil
}

func listen(ctx context.Context, dir *setup.Directory, options Options) (listener net.Listener, err error) {
	if listener = options.Listener; listener == nil {
		address := options.Listen
		if address == "" {
			address = dir.Manifest.Replica(dir.ID).Address
		}
		// TCP's own keep-alive would cost four system calls a voter, and every
		// protocol here notices silence by itself.
		config := net.ListenConfig{KeepAlive: -1}
		// Go's default puts a second socket round the port, which every accept passes.
		config.SetMultipathTCP(false)
		if listener, err = config.Listen(ctx, "tcp", address); err != nil {
			return nil, err
		}
	}
	if listener, err = transport.Streamline(listener); err != nil {
		return nil, fmt.Errorf("setting up the port: %w", err)
	}
	if options.WrapListener != nil {
		listener = options.WrapListener(listener)
	}
	return listener, nil
}

func (s *server) run(ctx context.Context, dir *setup.Directory, options Options, open opener) (err error) {
	// The port comes before the disk, so that a second copy of a replica stops here.
	listener, err := listen(ctx, dir, options)
	if err != nil {
		return err
	}
	defer listener.Close()

	t := s.turns
	if t.alarm, err = newAlarm(); err != nil {
		return err
	}
	defer t.alarm.close() // after the node has stopped, so nothing sets it any more
	go t.keepTime()
	failed, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	t.fail, t.peers = fail, transport.NewPeers(s.identity, options.Dial, t)
	defer t.crew.stop()
	defer t.speakers.start(t.hear)()
	defer s.connections.Wait()
	defer t.peers.Close()

	t.Lock()
	logic, err := open(t, dir)
	if err == nil {
		t.node = logic
	}
	t.Unlock()
	if err != nil {
		return err
	}
	defer func() {
		t.stop()
		s.limits.arriving.evictAll() // only now, since a voter who was just admitted may still be among them
		t.Lock()                     // closing stops timers, which only a turn may touch
		err = errors.Join(err, logic.Close())
		t.Unlock()
		t.log.Info("stopped")
	}()

	api := public.NewHandler(public.Config{
		Signer: signerOf(dir), RollFile: dir.RollFile(), Source: logic, Lock: t, Dial: options.Dial,
	})
	s.web = newWeb(s.routes(api), &s.limits.http, t.log)
	var loops sync.WaitGroup
	loops.Go(func() { fail(s.web.server.Serve(s.web)) })
	loops.Go(func() { fail(s.accept(listener)) })
	loops.Go(s.usher)
	t.log.Info("serving", "address", listener.Addr().String(), "manifest", dir.Manifest.Fingerprint())

	select {
	case <-ctx.Done():
	case <-failed.Done():
		err = context.Cause(failed)
	}
	_ = listener.Close() // only to end the accept loop
	api.Close()
	s.web.stop()
	loops.Wait()
	return err
}

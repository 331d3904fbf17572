// Package publictest serves the public API of a whole federation on loopback,
// from data that a test puts together. The handlers and the TLS are the real
// ones; there is no log, no voter and no clock behind them.
package publictest

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public"
	"referendum/internal/transport"
	"referendum/record"
	"referendum/shuffle"
)

// A Network is the replicas of a federation, until the test ends.
type Network struct {
	*federationtest.Federation
	Offices []*Office

	t        testing.TB
	cutOff   sync.Map            // of offices, by index
	replicas map[string]*replica // by the manifest's address
}

type replica struct {
	server  *http.Server
	address string // on loopback
	stopped atomic.Bool

	mu      sync.Mutex
	handler http.Handler
}

// Start starts every replica of a federation, with nothing sealed.
func Start(t testing.TB, f *federationtest.Federation) *Network {
	n := &Network{Federation: f, t: t, replicas: map[string]*replica{}}
	dir := t.TempDir()
	for index, office := range f.Manifest.Offices {
		source := &Office{
			Roll: f.Rolls[index], Referenda: map[int]*Published{},
			Transcripts: map[shuffle.RunID][]byte{}, Evidence: map[shuffle.RunID][]byte{},
		}
		for _, referendum := range office.Referenda {
			source.Referenda[referendum] = &Published{Fillings: make([]record.Filling, len(office.Children))}
		}
		n.Offices = append(n.Offices, source)
		rollFile := filepath.Join(dir, office.ID)
		if office.Municipal() {
			n.check(os.WriteFile(rollFile, f.Rolls[index].Encode(), 0o600))
		}
		for i := range office.Replicas {
			n.start(public.Config{
				Signer: f.Signer(index, i), RollFile: rollFile, Source: source, Lock: source, Status: source.status, Dial: n.dialFrom(index),
			})
		}
	}
	return n
}

func (n *Network) start(config public.Config) {
	id := config.Signer.ID()
	identity, err := transport.NewIdentity(n.Manifest, id, config.Signer.Key(), nil)
	n.check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	n.check(err)
	handler := public.NewHandler(config)
	n.t.Cleanup(handler.Close)
	r := &replica{address: listener.Addr().String(), handler: handler}
	r.server = &http.Server{Handler: r, ErrorLog: log.New(io.Discard, "", 0)}
	n.replicas[n.Manifest.Replica(id).Address] = r
	go func() { _ = r.server.Serve(tls.NewListener(listener, identity.ServerTLS())) }() // which ends with the Close below
	n.t.Cleanup(func() { n.Stop(id) })
}

func (r *replica) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	handler := r.handler
	r.mu.Unlock()
	handler.ServeHTTP(w, request)
}

// Dial is a transport.DialFunc that reaches the replicas and nothing else.
func (n *Network) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	r, found := n.replicas[address]
	if !found || r.stopped.Load() {
		return nil, errors.New("connection refused")
	}
	return new(net.Dialer).DialContext(ctx, network, r.address)
}

// CutOff keeps an office from reaching any other. Clients still reach it.
func (n *Network) CutOff(office int) { n.cutOff.Store(office, true) }

func (n *Network) dialFrom(office int) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if _, cut := n.cutOff.Load(office); cut {
			return nil, errors.New("no route")
		}
		return n.Dial(ctx, network, address)
	}
}

// Client returns a client that asks each replica once.
func (n *Network) Client() *remote.Client {
	client := remote.NewClient(n.Manifest, remote.ClientConfig{Dial: n.Dial})
	n.t.Cleanup(client.Close)
	return client
}

// Stop stops a replica for good.
func (n *Network) Stop(id federation.ReplicaID) {
	r := n.replicas[n.Manifest.Replica(id).Address]
	r.stopped.Store(true)
	_ = r.server.Close() // a second Close may fail
}

// StopOffice stops all the replicas of an office.
func (n *Network) StopOffice(office int) {
	for i := range n.Manifest.Offices[office].Replicas {
		n.Stop(federation.ReplicaID{Office: office, Replica: i})
	}
}

// Wrap puts something in front of a replica's handler.
func (n *Network) Wrap(id federation.ReplicaID, wrap func(http.Handler) http.Handler) {
	r := n.replicas[n.Manifest.Replica(id).Address]
	r.mu.Lock()
	defer r.mu.Unlock()
	r.handler = wrap(r.handler)
}

func (n *Network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

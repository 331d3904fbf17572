package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/wait"
	"referendum/internal/node/annex"
	"referendum/internal/node/host"
	"referendum/internal/officials/setup"
	"referendum/internal/server/public"
	"referendum/internal/transport"
	"referendum/sig"
)

func await[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	return wait.For(t, from)
}

var eventually = wait.Until

var errBroken = errors.New("the disk is broken")

// A parrot is a node that greets each voter and repeats what it is told, apart
// from a few commands.
type parrot struct {
	public.Source
	host   host.Host
	events chan string
	status api.Status
	err    error
	panics bool // when asked for its status

	openings []host.Opening
}

func (p *parrot) note(event string) {
	select {
	case p.events <- event:
	default:
	}
}

const knock, greeting = "knock", "hello"

func (p *parrot) Connected(conn host.Conn, opening host.Opening) {
	p.openings = append(p.openings, opening)
	p.host.Reply(conn, []byte(greeting))
}

func (p *parrot) Frame(conn host.Conn, frame []byte) {
	if string(frame) == knock {
		return
	}
	p.host.Reply(conn, frame)
	switch string(frame) {
	case "hang up":
		p.host.Hangup(conn)
	case "break":
		p.err = errBroken
	}
	p.note("frame " + string(frame))
}

func (p *parrot) Status() api.Status {
	if p.panics {
		panic(errBroken)
	}
	return p.status
}

func (p *parrot) Seal(int) (federation.Statement, error) {
	p.note("asked for the seal")
	return federation.Statement{}, api.ErrNotSealed
}

func (p *parrot) Peer(_ federation.ReplicaID, _ host.Kind, body []byte) {
	p.note("peer " + string(body))
}
func (p *parrot) LinkDown(federation.ReplicaID)       { p.note("link down") }
func (p *parrot) Disconnected(host.Conn, host.Ending) { p.note("disconnected") }
func (p *parrot) OnSeal(func())                       {}
func (p *parrot) Flush()                              {}
func (p *parrot) Err() error                          { return p.err }

func (p *parrot) Close() error {
	if lock := &p.host.(*turns).mu; lock.TryLock() { // a real node stops its timers here
		lock.Unlock()
		p.note("closed outside a turn")
	}
	p.note("closed")
	return nil
}

// A cluster is a federation whose replicas all have a port on loopback.
type cluster struct {
	*federationtest.Federation
	t         testing.TB
	listeners map[federation.ReplicaID]net.Listener
}

func newCluster(t testing.TB) *cluster { return newClusterOf(t, federationtest.Flat(40)) }

func newClusterOf(t testing.TB, spec federationtest.Spec) *cluster {
	c := &cluster{t: t, listeners: map[federation.ReplicaID]net.Listener{}}
	spec.Address = func(id federation.ReplicaID) string {
		listener := must.Get((&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		c.listeners[id] = listener
		return listener.Addr().String()
	}
	c.Federation = federationtest.New(spec)
	return c
}

func (c *cluster) directory(id federation.ReplicaID) string {
	contents := setup.Contents{Manifest: c.Manifest, Secrets: c.Secrets[id.Office][id.Replica], Roll: c.Rolls[id.Office]}
	return must.Get(setup.Write(filepath.Join(c.t.TempDir(), "replica"), contents)).Path
}

// A running replica is a server around a parrot.
type running struct {
	*parrot
	cluster *cluster
	replica federation.Replica
	log     lockedBuffer
	stop    context.CancelFunc
	ended   chan error
}

func (c *cluster) start(replica, connections int, changes ...func(*Options)) *running {
	id := federation.ReplicaID{Replica: replica}
	ctx, stop := context.WithCancel(context.Background())
	r := &running{cluster: c, replica: c.Manifest.Replica(id), stop: stop, ended: make(chan error, 1)}
	options := Options{
		Dir: c.directory(id), Listener: c.listeners[id], Connections: connections, SharedProcess: true,
		Log: slog.New(slog.NewJSONHandler(&r.log, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	for _, change := range changes {
		change(&options)
	}
	opened := make(chan *parrot, 1)
	go func() {
		r.ended <- run(ctx, options, func(h host.Host, _ *setup.Directory) (node, error) {
			p := &parrot{host: h, events: make(chan string, 64), status: api.Status{Ready: true}}
			opened <- p
			return p, nil
		})
		close(r.ended)
	}()
	c.t.Cleanup(func() {
		stop()
		_ = await(c.t, r.ended)
	})
	r.parrot = await(c.t, opened)
	return r
}

// turn runs fn in a turn of the replica.
func (r *running) turn(fn func()) { r.host.(*turns).take(func(node) { fn() }) }

// dial opens a voter's connection and returns it with its first frame, which is nil if it was closed.
func (r *running) dial() (*transport.WebSocket, []byte) {
	t := r.cluster.t
	socket := must.Get(transport.Dial(t.Context(), nil, r.replica, []byte(knock)))
	t.Cleanup(func() { _ = socket.Close() })
	first, _ := socket.Receive()
	return socket, first
}

type answer struct {
	status int
	header http.Header
	body   string
}

// get makes one request on a connection of its own, which then stays open.
func (r *running) get(path string) answer {
	t := r.cluster.t
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+r.replica.Address+path, nil))
	client := transport.HTTP(r.cluster.Manifest, nil)
	t.Cleanup(client.CloseIdleConnections)
	response, err := client.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return answer{response.StatusCode, response.Header, string(must.Get(io.ReadAll(response.Body)))}
}

func (r *running) expect(events ...string) {
	t := r.cluster.t
	t.Helper()
	for _, want := range events {
		if got := await(t, r.events); got != want {
			t.Fatalf("the node saw %q, want %q", got, want)
		}
	}
}

type lockedBuffer struct {
	mu    sync.Mutex
	bytes bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes.String()
}

// parrotTime is the time on which a parrot's office has agreed.
var parrotTime = time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)

func (*parrot) Time() time.Time { return parrotTime }

func (p *parrot) Enquire(credential sig.PublicKey, reply func(annex.Ballots, error)) {
	voted, err := p.Voted(credential)
	reply(annex.Ballots{Voted: federation.Lanes(len(voted))}, err) // the office has one lane
}

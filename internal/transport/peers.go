package transport

import (
	"context"
	"crypto/tls"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/base/crew"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// A Message is what one replica sends to another.
type Message struct {
	Kind host.Kind
	Body []byte
}

// A Receiver takes what comes over the links. It is called on many goroutines.
type Receiver interface {
	// Receive takes messages that arrived together. It may keep their bodies.
	Receive(from federation.ReplicaID, messages []Message)
	// LinkDown says that a connection broke or a dial failed. No message is
	// lost without this call following, unless Peers is closed.
	LinkDown(peer federation.ReplicaID, cause error)
	// Slow says that a long message to or from another office is on its way, and is taking its
	// time. It is called about every timing.SlowMessage while the other end shows that it is there.
	Slow(peer federation.ReplicaID)
	// Queued says how long packets wait on this machine's own link, whenever that has changed. It is usually zero.
	Queued(queue time.Duration)
}

// A Flusher sends what was queued on it, without waiting for the other end.
type Flusher interface{ Flush() error }

// A route names a link. Each related replica has one, and those of the same office, its keepers and
// those that it keeps a second, for the bulk of log entries. Nothing else waits behind those, not even in the kernel.
type route struct {
	peer federation.ReplicaID
	bulk bool
}

// Peers keeps a replica's links to the others. A link is dialled when there is
// first something to say, and then serves both ways.
type Peers struct {
	identity *Identity
	dial     DialFunc
	receiver Receiver

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	writers crew.Crew
	slowFor atomic.Int32 // pulses, for which the line counts as slow

	sounding atomic.Bool

	mu    sync.Mutex
	links map[route]*link
}

// NewPeers returns the links of a replica, none of them connected yet.
func NewPeers(identity *Identity, dial DialFunc, receiver Receiver) *Peers {
	return newPeers(identity, dial.orOwn(), receiver, timing.LinkPulse)
}

func newPeers(identity *Identity, dial DialFunc, receiver Receiver, pulse time.Duration) *Peers {
	p := &Peers{identity: identity, dial: dial, receiver: receiver, links: map[route]*link{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	amended := identity.manifest.NextAmendment()
	p.running.Go(func() { p.watch(pulse, amended) })
	return p
}

// Queue adds a message to those that the result's Flush sends. Messages of one kind
// keep their order. Raft's, signatures and notes overtake others that are still waiting.
// Between offices, a long message is left out while its last copy is still on its way.
// It returns nil for a replica that has no business with this one.
func (p *Peers) Queue(to federation.ReplicaID, m Message) Flusher {
	l := p.link(route{to, m.Kind == host.KindLog || m.Kind == host.KindCopy})
	if l == nil {
		return nil
	}
	return l.queue(m)
}

// Serve reads from a peer that has called, until the connection ends. It closes
// conn, and does so at once if the caller is no peer.
func (p *Peers) Serve(conn *tls.Conn) {
	defer conn.NetConn().Close()
	if conn.HandshakeContext(p.ctx) != nil {
		return
	}
	if peer, ok := p.identity.peerOf(conn.ConnectionState()); ok {
		l := p.link(route{peer, strings.HasSuffix(conn.ConnectionState().NegotiatedProtocol, bulkSuffix)})
		l.serve(l.newConn(conn), &l.accepted)
	}
}

func (p *Peers) link(to route) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	to.bulk = to.bulk && p.identity.sharesLogWith(to.peer)
	l := p.links[to]
	if l == nil && p.identity.related(to.peer) {
		l = &link{peers: p, route: to, limits: p.identity.limitsOf(to)}
		p.links[to] = l
	}
	return l
}

// spawn runs fn on a goroutine that Close waits for, unless Close has begun.
func (p *Peers) spawn(fn func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() == nil {
		p.running.Go(fn)
	}
}

// conns lists the open connections.
func (p *Peers) conns() (conns []*peerConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		for _, c := range []*peerConn{l.accepted.Load(), l.dialled.Load()} {
			if c != nil {
				conns = append(conns, c)
			}
		}
	}
	return conns
}

// Connections counts the open connections.
func (p *Peers) Connections() int { return len(p.conns()) }

func (p *Peers) noteSlow() { p.slowFor.Store(timing.LinkPatience) }

// watch counts pulses and not time, so that a process which was itself paused
// does not wake to find all its peers overdue.
func (p *Peers) watch(pulse time.Duration, amended <-chan struct{}) {
	ticker := time.NewTicker(pulse)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-amended:
			amended = p.identity.manifest.NextAmendment()
			p.spreadAmendments()
		case <-ticker.C:
			if p.slowFor.Load() > 0 {
				p.slowFor.Add(-1)
			}
			for _, c := range p.conns() {
				c.pulse()
				c.link.checkPath(c)
			}
			p.watchQueue()
		}
	}
}

// Close ends every link, and makes every Serve return.
func (p *Peers) Close() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.running.Wait()
	p.writers.Dismiss()
}

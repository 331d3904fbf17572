package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
)

// linkLimits are in bytes: of one message, and of all that wait to be sent.
type linkLimits struct{ message, backlog int }

var (
	withinOffice   = linkLimits{message: host.MaxMessage, backlog: 2 * host.MaxMessage}
	betweenOffices = linkLimits{message: 8 << 20, backlog: 16 << 20}
)

const (
	dialTimeout = 5 * time.Second
	// The pause between two dials doubles from the first of these to the second.
	// It stays short, because a replica that has restarted waits for all its peers.
	minRedial = 25 * time.Millisecond
	maxRedial = 200 * time.Millisecond
)

var errReplaced = errors.New("the peer has connected again")

// A link is this replica's side of the way to one peer. It has two connections
// only if both ends dialled at once. It reads both and writes to the newer.
type link struct {
	peers  *Peers
	peer   federation.ReplicaID
	limits linkLimits

	accepted, dialled atomic.Pointer[peerConn] // changed under mu

	mu       sync.Mutex
	current  *peerConn
	waiting  *buffer // encoded messages, while there is no connection
	overflow bool    // some did not fit
	dialling bool
	nextDial time.Time
	redial   time.Duration
}

func (l *link) queue(m Message) Flusher {
	l.mu.Lock()
	defer l.mu.Unlock()
	head := messageHead(m)
	switch {
	case l.current != nil:
		l.current.queue(head[:], m.Body)
		return l.current
	case l.waiting.len()+len(head)+len(m.Body) > l.limits.backlog:
		l.overflow = true
	default:
		l.waiting = l.waiting.append(head[:]).append(m.Body)
	}
	return l
}

// Flush starts a dial, if messages wait for one.
func (l *link) Flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil && !l.dialling && (l.waiting != nil || l.overflow) {
		l.dialling = true
		wait := time.Until(l.nextDial)
		l.peers.spawn(func() { l.dial(wait) })
	}
	return nil
}

func (l *link) dial(wait time.Duration) {
	select {
	case <-l.peers.ctx.Done():
		return
	case <-time.After(wait):
	}
	s, err := l.open()

	l.mu.Lock()
	l.redial = min(max(2*l.redial, minRedial), maxRedial)
	l.nextDial = time.Now().Add(l.redial)
	failed := err != nil && l.current == nil // else the peer called meanwhile
	if err != nil {
		l.dialling, l.waiting, l.overflow = false, nil, false
	}
	l.mu.Unlock()

	if err == nil {
		l.serve(l.newConn(s), &l.dialled)
	} else if failed {
		l.down(err)
	}
}

func (l *link) open() (*stream, error) {
	if l.accepted.Load() != nil {
		return nil, errReplaced
	}
	ctx, cancel := context.WithTimeout(l.peers.ctx, dialTimeout)
	defer cancel()
	id := l.peers.identity
	return l.peers.dial.open(ctx, id.manifest.Replica(l.peer).Address, id.peerTLS(l.peer), func(s *stream) error {
		return s.tls.Handshake()
	})
}

// serve makes c the link's newest connection and reads it to the end.
func (l *link) serve(c *peerConn, slot *atomic.Pointer[peerConn]) {
	defer close(c.ended)
	defer context.AfterFunc(l.peers.ctx, c.socket.abort)()
	old, overflow := l.adopt(c, slot)
	if old != nil {
		// The peer would not call again if the old connection worked. The
		// receiver hears of that loss before anything that the new one brings.
		old.fail(errReplaced)
		<-old.ended
	}
	if overflow {
		l.down(ErrBacklog)
	}
	_ = c.Flush() // the read below reports a failure
	err := c.read(l.limits.message, func(messages []Message) { l.peers.receiver.Receive(l.peer, messages) })
	l.forget(c, slot)
	l.down(err)
}

func (l *link) adopt(c *peerConn, slot *atomic.Pointer[peerConn]) (old *peerConn, overflow bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting != nil {
		c.queue(nil, l.waiting.bytes)
		l.waiting.release()
	}
	if slot == &l.dialled {
		l.dialling = false
	}
	overflow = l.overflow
	l.current, l.waiting, l.overflow = c, nil, false
	return slot.Swap(c), overflow
}

func (l *link) forget(c *peerConn, slot *atomic.Pointer[peerConn]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	slot.CompareAndSwap(c, nil)
	if c.worked {
		l.redial = 0
	}
	if l.current == c {
		if l.current = l.accepted.Load(); l.current == nil {
			l.current = l.dialled.Load()
		}
	}
}

func (l *link) down(cause error) {
	if l.peers.ctx.Err() == nil {
		l.peers.receiver.LinkDown(l.peer, cause)
	}
}

package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/record"
)

// linkLimits are in bytes: of one message, and of all that wait to be sent.
type linkLimits struct{ message, backlog int }

const (
	// MaxMessage is what every link carries. It has room for the largest seal and its signatures.
	MaxMessage = record.MaxSealSize + 1<<10
	// allSeals may be on their way to a parent at once.
	allSeals = federation.MaxLanes * MaxMessage
)

var (
	// A whole batch goes in one message, to a relay and back, and then into the log.
	forBatches     = linkLimits{message: host.MaxMessage, backlog: 2 * host.MaxMessage}
	betweenOffices = linkLimits{message: MaxMessage, backlog: 16 << 20}
)

func (id *Identity) limitsOf(r route) linkLimits {
	limits, peer := betweenOffices, r.peer
	if r.bulk || peer.Office == id.self.Office || id.mixesWith(peer) {
		limits = forBatches
	}
	if peer.Office == id.manifest.Offices[id.self.Office].Parent {
		limits.backlog = max(limits.backlog, allSeals)
	}
	return limits
}

// sharesLogWith reports whether a peer is of the same office, or one of the two offices keeps the other's log.
func (id *Identity) sharesLogWith(peer federation.ReplicaID) bool {
	m := id.manifest
	return peer.Office == id.self.Office || slices.Contains(m.Offices[id.self.Office].Keepers, peer.Office) ||
		m.HasReplica(peer) && slices.Contains(m.Offices[peer.Office].Keepers, id.self.Office)
}

var errReplaced = errors.New("the peer has connected again")

// A link is this replica's side of the way to one peer. It has two connections
// only if both ends dialled at once. It reads both and writes to the newer.
type link struct {
	peers *Peers
	route
	limits linkLimits

	accepted, dialled atomic.Pointer[peerConn] // changed under mu
	trading           atomic.Bool              // see [link.tradeIfKeysDiffer]

	mu       sync.Mutex
	current  *peerConn
	waiting  []Message // while there is no connection
	backlog  int       // their bytes, and those of any that did not fit
	dialling bool
	nextDial time.Time
	redial   time.Duration
}

func (l *link) queue(m Message) Flusher {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current != nil {
		l.current.send(m)
		return l.current
	}
	if l.backlog += headSize + len(m.Body); l.backlog <= l.limits.backlog {
		l.waiting = append(l.waiting, m)
	}
	return l
}

// Flush starts a dial, if messages wait for one.
func (l *link) Flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil && !l.dialling && l.backlog > 0 {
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
	if l.accepted.Load() != nil {
		l.endDial(nil, errReplaced)
		return
	}
	l.endDial(l.openPatiently(timing.LinkDialLimit))
}

// openPatiently gives a peer's machine the limit to answer at all. One that has answered is there,
// so its handshake gets more time the longer that took. A new dial would only join the same queue.
func (l *link) openPatiently(limit time.Duration) (*tls.Conn, error) {
	ctx, cancel := context.WithCancelCause(l.peers.ctx)
	defer cancel(nil)
	began, giveUp := time.Now(), time.AfterFunc(limit, func() { cancel(errSilent) })
	defer giveUp.Stop()
	conn, err := l.open(ctx, func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := l.peers.dial.DialContext(ctx, network, address)
		giveUp.Reset(limit + (timing.LinkTrips-1)*time.Since(began))
		return conn, err
	})
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return conn, err
}

// endDial serves the connection that a dial has made, or reports its failure.
func (l *link) endDial(conn *tls.Conn, err error) {
	l.mu.Lock()
	l.redial = min(max(2*l.redial, timing.LeastRedial), timing.MostRedial)
	l.nextDial = time.Now().Add(l.redial)
	failed := err != nil && l.current == nil // else the peer called meanwhile
	if err != nil {
		l.dialling, l.waiting, l.backlog = false, nil, 0
	}
	l.mu.Unlock()

	if err == nil {
		l.serve(l.newConn(conn), &l.dialled)
	} else if failed {
		l.down(err)
	}
}

func (l *link) open(ctx context.Context, dial DialFunc) (*tls.Conn, error) {
	id := l.peers.identity
	return dial.open(ctx, id.manifest.Replica(l.peer).Address, id.peerTLS(l.peer, l.bulk))
}

// serve makes c the link's newest connection and reads it to the end.
func (l *link) serve(c *peerConn, slot *atomic.Pointer[peerConn]) {
	defer close(c.ended)
	defer context.AfterFunc(l.peers.ctx, c.abort)()
	replaced, overflow := l.adopt(c, slot)
	c.endIfReplaced() // an amendment may have come since the handshake
	l.endSibling(c)
	for _, old := range replaced {
		// The receiver hears of the loss before anything that the new connection brings.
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

// adopt also returns the connections that c replaces: the one in its slot, since nobody
// calls again while a connection works, and one that leads to another process. That is
// dead, or else a twin, which would write on, get no answer, and raise no alarm.
func (l *link) adopt(c *peerConn, slot *atomic.Pointer[peerConn]) (replaced []*peerConn, overflow bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.tellAmendments()
	for _, m := range l.waiting {
		c.send(m)
	}
	if slot == &l.dialled {
		l.dialling = false
	}
	overflow = l.backlog > l.limits.backlog
	l.current, l.waiting, l.backlog = c, nil, 0
	if old := slot.Swap(c); old != nil {
		replaced = append(replaced, old)
	}
	return append(replaced, l.strangersTo(c)...), overflow
}

// strangersTo returns the link's connections that lead to another process than c does.
func (l *link) strangersTo(c *peerConn) (others []*peerConn) {
	for _, other := range []*peerConn{l.accepted.Load(), l.dialled.Load()} {
		if other != nil && !other.process.Equal(c.process) {
			others = append(others, other)
		}
	}
	return others
}

// endSibling ends the connections that the peer's other link has to another process. A machine that
// lost power has closed none, and its successor would wait for answers that are written there.
// It does not wait for their end, as the other link may be doing the same.
func (l *link) endSibling(c *peerConn) {
	if sibling := l.peers.link(route{l.peer, !l.bulk}); sibling != l {
		for _, other := range sibling.strangersTo(c) {
			other.fail(errReplaced)
		}
	}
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
		l.tradeIfKeysDiffer(cause)
		l.peers.receiver.LinkDown(l.peer, cause)
	}
}

package transport

import (
	"context"
	"errors"
	"time"

	"referendum/internal/timing"
)

// Some tunnels drop even packets of [safeSegment] without a word. A link then works until its first long message,
// and looks like a slow one from there on. What gives it away is that a new connection opens at once while the
// old one gets nowhere. The new one takes over, with packets that such a path carries. They cost more, so the
// link's next connection is an ordinary one again.

const (
	// narrowSegment makes packets of 576 bytes, the old limit of IPv4.
	narrowSegment = 536
	// jamTimeouts in a row take the kernel at least 3 s.
	jamTimeouts = 4
)

// narrowly is the key of a context in which [OwnDialer] asks for narrowSegment.
type narrowly struct{}

var errJammed = errors.New("the path seems to lose long packets, so this link now sends shorter ones")

// A pathState is what the kernel knows of a connection's way out.
type pathState struct {
	inUse      bool // some bytes have not been acknowledged
	jammed     bool // it has sent them again and again, in packets that could be shorter
	sentLately bool // so roundTrip is not out of date

	roundTrip, shortestTrip time.Duration
	written, acknowledged   uint64 // bytes
}

// checkPath tries a narrow connection in place of a jammed one. It does so only once, and briefly,
// or the end of every outage would pass for such a path.
func (l *link) checkPath(c *peerConn) {
	if c.long == nil { // within an office a jam breaks the link, and a leader with such a path is better replaced
		return
	}
	if !c.used.Swap(false) { // most links are idle, and cannot be jammed
		return
	}
	path := pathOf(c.tls.NetConn())
	if path.inUse {
		c.used.Store(true)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.doubted = c.doubted && path.jammed; !path.jammed || c.doubted || l.dialling {
		return
	}
	c.doubted, l.dialling = true, true
	l.peers.spawn(func() {
		ctx, cancel := context.WithTimeout(context.WithValue(l.peers.ctx, narrowly{}, true), timing.NarrowDialLimit+3*path.roundTrip)
		conn, err := l.open(ctx, l.peers.dial)
		cancel()
		if err == nil {
			c.fail(errJammed)
			<-c.ended
		}
		l.endDial(conn, err)
	})
}

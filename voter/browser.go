package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/timing"
)

// ErrBlocked means that a replica answers requests, and that WebSockets to it keep failing.
// A filter on the voter's network can cause that, as can too many cookies.
var ErrBlocked = errors.New("the office answers, but the connection for voting does not get through")

const (
	// blindDials is how many WebSockets to a replica may fail in a row before it is asked first.
	blindDials = 2
	// blockedDials is how many may then fail although it has answered.
	blockedDials = 2
	// stalledDials is how many may run out in a row, at any replicas, before a request shows whether the office is there.
	stalledDials = 7
	// muteSockets is the same for those that open, and then give no frame. Each costs the voter longer than a dial.
	muteSockets = 4
)

// A Browser is a [Transport] over a browser's WebSockets. Browsers hold those back in
// ways that spare plain requests, so it finds out by a request what is worth dialling.
type Browser struct {
	Manifest *federation.Manifest
	Sockets  Transport
	Web      Web
	// Queues says that the browser opens one WebSocket to an address at a time, whatever
	// the port, as Firefox does. A dial that gets no answer then holds up all later ones.
	Queues bool

	mu       sync.Mutex
	failures map[federation.ReplicaID]int  // in a row
	fetched  map[federation.ReplicaID]bool // the browser may have kept that connection
	dials    []*browserDial                // under way, the oldest first
	opened   time.Time                     // when the last one succeeded
	stalled  int                           // dials that have run out since then
	mute     int                           // sockets that were given up since the last frame came
	held     bool                          // a request was answered in spite of either
}

// HoldsSockets reports whether the office answers requests, while WebSockets get no answer at all, or none after their handshake. Some proxies
// do that. Dial cannot say so, since its caller has given up on such a dial, and no longer listens.
func (b *Browser) HoldsSockets() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held
}

// SinceOpened returns how long ago a dial last succeeded.
func (b *Browser) SinceOpened() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.opened)
}

type browserDial struct {
	began time.Time
	end   context.CancelFunc
}

// Dial implements [Transport]. Each WebSocket that fails makes a browser delay the next
// one more, by up to a minute in Firefox. So none is spent on a replica that stays down.
func (b *Browser) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (Conn, error) {
	b.mu.Lock()
	failures := b.failures[to]
	b.mu.Unlock()
	if failures >= blindDials && !b.answers(ctx, to) {
		return nil, ErrNoReason
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	dial := &browserDial{time.Now(), end}
	if ahead := b.begin(dial); b.Queues && len(ahead) > 0 {
		go b.overtake(ctx, to, ahead)
	}
	conn, err := b.Sockets.Dial(ctx, to, first)
	if b.end(dial, to, err) {
		go b.lookBehindStalls(context.WithoutCancel(ctx), to)
	}
	if errors.Is(err, ErrNoReason) && failures+1 >= blindDials+blockedDials {
		err = fmt.Errorf("%w: %w", ErrBlocked, err)
	}
	if err != nil {
		return conn, err
	}
	return &browserConn{Conn: conn, browser: b, to: to, opened: time.Now(), ctx: context.WithoutCancel(ctx)}, nil
}

// A browserConn tells its Browser whether any frame has come.
type browserConn struct {
	Conn
	browser *Browser
	to      federation.ReplicaID
	opened  time.Time
	ctx     context.Context
	judged  bool // under the browser's lock
}

func (c *browserConn) Receive() ([]byte, error) {
	frame, err := c.Conn.Receive()
	b := c.browser
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.mute, b.held = 0, false
	} else if !c.judged && time.Since(c.opened) > timing.SlowLine {
		if b.mute++; b.mute%muteSockets == 0 {
			go b.lookBehindStalls(c.ctx, c.to)
		}
	}
	c.judged = true
	return frame, err
}

func (b *Browser) lookBehindStalls(ctx context.Context, to federation.ReplicaID) {
	ctx, cancel := context.WithTimeout(ctx, timing.LeastDial)
	defer cancel()
	answers := b.answers(ctx, to)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held = answers && b.stalled+b.mute > 0
}

func (b *Browser) answers(ctx context.Context, replica federation.ReplicaID) bool {
	_, _, err := b.Web.Fetch(ctx, replica, api.Path(b.Manifest, api.StatusName))
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.fetched == nil {
		b.fetched = map[federation.ReplicaID]bool{}
	}
	b.fetched[replica] = err == nil
	return err == nil
}

func (b *Browser) begin(dial *browserDial) (ahead []*browserDial) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ahead = slices.Clone(b.dials)
	b.dials = append(b.dials, dial)
	return ahead
}

// end reports whether a request is due. An overloaded office drops dials too, so it gets at most one
// request for every seven of them. Seven also moves the request on to another replica each time.
func (b *Browser) end(dial *browserDial, to federation.ReplicaID, err error) (look bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dials = slices.DeleteFunc(b.dials, func(other *browserDial) bool { return other == dial })
	switch {
	case err == nil:
		b.opened, b.stalled, b.held = time.Now(), 0, b.held && b.mute > 0
		clear(b.failures) // those at other replicas may have been this line's own
	case errors.Is(err, ErrNoReason):
		if b.failures == nil {
			b.failures = map[federation.ReplicaID]int{}
		}
		b.failures[to]++
	case b.failures[to] >= blindDials:
		// The replica has answered, and that took so long that the dial ran out. The next gets all its time.
		b.failures[to] = blindDials - 1
	case time.Since(dial.began) > timing.SlowLine:
		b.stalled++
		return b.stalled%stalledDials == 0
	}
	return false
}

// overtake ends the dials ahead of one, in turn, if its own replica answers a request. A slow line
// loses none of them: they began before it, and need as many round trips, or three times as many
// if the request had a connection already.
func (b *Browser) overtake(ctx context.Context, to federation.ReplicaID, ahead []*browserDial) {
	b.mu.Lock()
	asked, kept := time.Now(), b.fetched[to]
	b.mu.Unlock()
	if !b.answers(ctx, to) {
		return
	}
	need := time.Since(asked)
	if kept {
		need = min(3*need+timing.Tick, timing.LeastDial)
	}
	if pause.For(ctx, time.Until(ahead[0].began.Add(need))) != nil {
		return
	}
	turn := need + timing.Stagger
	for _, dial := range ahead {
		dial.end()
		if pause.For(ctx, turn) != nil {
			return
		}
	}
}

// Package gate keeps a server's load to what its network and its processors can carry,
// and finds that limit by itself. A window bounds the voters in hand while the network is
// full. Whatever then holds up the lobby, the gate takes only as many dials as leave it.
// The kernel drops the first packet of the others, so a refusal costs that packet and no
// work. Dials from [transport.OwnDialer] always pass. journal/gate.md has the measurements.
package gate

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"referendum/internal/timing"
	"referendum/internal/transport"
)

const (
	// tick is how often a busy gate is set anew.
	tick = 100 * time.Millisecond
	// A gate that is open looks at nothing unless wakeAfter voters come within a second.
	wakeAfter = 20
	// probesPerTick is the most new connections that are looked at for losses, probeAge later.
	probesPerTick = 12
	probeAge      = 500 * time.Millisecond
)

// A State is how things stand behind the gate.
type State struct {
	Load    int           // voters in hand, with those in their handshakes
	Passed  int64         // connections that have left the lobby for their handshakes
	Wait    time.Duration // of the first who is still in it
	Waiting int           // how many are
	Full    bool          // the lobby is, or nearly
	HasPart bool          // the server has about its whole part of the leader's line in hand
	Leads   bool          // the server leads an office whose voters spread over its doors
	Closed  bool          // no referendum is open, so voters come only to be told that
}

// Config ties a Gate to its server. The functions are called on any goroutine.
type Config struct {
	State func() State
	// Links lists the connections within the office.
	Links func() []net.Conn
	// Leads reports whether the server leads its office, of whatever size. It may be nil.
	Leads func() bool
	// Serves reports whether the server has caught up and knows a leader. It may be nil.
	Serves func() bool
	// Dropping is called again and again while dials are being dropped.
	Dropping func()
	Log      *slog.Logger
	// Grows allows [Gate.Add].
	Grows bool
	// Residents is the length of the office's roll.
	Residents int
}

// A Gate is a listener.
type Gate struct {
	*port
	called
	config Config
	most   atomic.Int64 // the governor's limit

	mu sync.Mutex
	governor
	share    float64 // of the dials, that pass
	filtered bool    // the kernel drops the others; if not, Accept does
	unable   bool    // the kernel has refused the filter, or a proxy in front rules it out
	dropped  Drops
	shutter  shutter
	queue    time.Duration // on the machine's link
	valve    valve
	opened   time.Time

	ticker *time.Timer // nil while it sleeps
	second time.Time   // the start of the one in which voters are being counted
	voters int
	watch
}

// New puts an open gate before a server's sockets.
func New(sockets []*net.TCPListener, config Config) *Gate {
	g := &Gate{port: newPort(sockets, config.Grows), config: config, share: 1, valve: newValve(config.Residents), opened: time.Now()}
	g.most.Store(math.MaxInt32)
	for _, socket := range sockets {
		keepFirstPackets(socket)
	}
	return g
}

// Add puts the gate before a further socket, which it closes with the others. The socket's
// dials are dropped like theirs from the next time that the gate is set.
func (g *Gate) Add(socket *net.TCPListener) {
	keepFirstPackets(socket)
	g.add(socket)
}

// Window returns the most voters that the server should have in hand.
func (g *Gate) Window() int { return int(g.most.Load()) }

// Left tells the gate of a voter who is no longer in hand.
func (g *Gate) Left(v Visit) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.leave(v)
}

// Accept implements net.Listener.
func (g *Gate) Accept() (net.Conn, error) {
	for {
		conn, err := g.accept()
		if err != nil {
			return nil, err
		}
		if g.admit(conn) {
			return conn, nil
		}
		transport.TurnAway(conn)
		_ = conn.Close() // there is nobody left to tell
	}
}

func (g *Gate) admit(conn *net.TCPConn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.shutter.used {
		_ = ignoreStrangers(conn, false) // it has worked for the port
	}
	if !g.filtered && rand.Float64() >= g.share && !transport.IsOwn(conn) {
		g.turnedAway++
		return false
	}
	now := time.Now()
	if now.Sub(g.opened) < longestStart && transport.IsOwn(conn) { // dozens of peers dial a new process at once, and are no crowd
		return true
	}
	if g.stir(now); g.ticker != nil {
		g.arrived(conn, now)
	}
	return true
}

// Stir tells the gate of a voter who joins on a connection that it accepted earlier.
func (g *Gate) Stir() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stir(time.Now())
}

func (g *Gate) stir(now time.Time) {
	if now.Sub(g.second) > time.Second {
		g.second, g.voters = now, 0
	}
	if g.voters++; g.voters >= wakeAfter {
		g.wake(now)
	}
}

func (g *Gate) wake(now time.Time) {
	if g.ticker == nil {
		g.watch, g.pace = watch{}, pace{}
		g.observe(g.port, g.config, now, g.share) // for the counts from which to start
		g.ticker = time.AfterFunc(tick, g.review)
	}
	g.busy = now
}

// review sets the gate by what a tick has shown.
func (g *Gate) review() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !transport.WithSocket(g.first, func(int) {}) { // the port is closed
		return
	}
	now := time.Now()
	seen := g.observe(g.port, g.config, now, g.share)
	if g.isAFollowers(seen.queue) {
		seen.symptoms = symptoms{dials: seen.dials}
	}
	share := g.take(seen)
	share = min(share, g.valve.next(seen.span, g.pace.offered, g.queue, g.isStarting(now)))
	g.most.Store(int64(min(g.limit(), math.MaxInt32)))
	g.called.review(seen, g.limit(), now)
	if seen.dropped > 0 {
		g.countDrops(seen)
		g.config.Dropping()
	}
	g.set(share)
	if share < 1 || g.queue > timing.LongQueue || g.pace.limiting || g.limit() < unlimited || seen.Wait > 0 || now.Sub(g.busy) < forgetAfter {
		g.ticker.Reset(tick)
	} else {
		g.ticker, g.watch = nil, watch{}
		g.strained.Store(false)
	}
}

func (g *Gate) set(share float64) {
	if share != g.share && !g.unable {
		err := g.filter(share)
		if g.filtered, g.unable = err == nil, err != nil; g.unable {
			g.config.Log.Warn("overloaded, and not allowed to filter dials, so it serves fewer voters than it could; "+
				"give the process CAP_NET_ADMIN, as the sample unit does", "cause", err)
		}
	}
	if g.share = share; g.unable && share < 1 {
		g.filtered = g.startBlinking()
	}
}

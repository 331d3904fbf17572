// Package hazard puts distance, and a faulty network and clock, around a replica.
// The replica is the one that the serve command runs, and knows nothing of this package.
package hazard

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// Conditions are the faults in force at one replica.
type Conditions struct {
	Isolated bool
	Cut      []string      // addresses that it cannot reach
	Delay    time.Duration // added to all that it sends, and to all that it receives
	Skew     time.Duration
}

func (c *Conditions) reaches(address string) bool {
	return !c.Isolated && !slices.Contains(c.Cut, address)
}

// spares reports whether no fault touches the way to an address.
func (c *Conditions) spares(address string) bool { return c.Delay == 0 && c.reaches(address) }

// A World is one replica's surroundings. It is safe for concurrent use.
type World struct{ now atomic.Pointer[epoch] }

// An epoch is the time for which one set of conditions holds.
type epoch struct {
	Conditions
	over chan struct{}
}

// NewWorld returns a World with the given conditions.
func NewWorld(c Conditions) *World {
	w := new(World)
	w.now.Store(&epoch{c, make(chan struct{})})
	return w
}

// Set changes the conditions, also for the connections that exist.
func (w *World) Set(c Conditions) { close(w.now.Swap(&epoch{c, make(chan struct{})}).over) }

// Wall returns the time on the replica's clock.
func (w *World) Wall() time.Time { return time.Now().Add(w.now.Load().Skew) }

// awaitRoute waits until there is a way to address, or reports false if done
// comes first. A cut is silent, as when packets are dropped.
func (w *World) awaitRoute(address string, done <-chan struct{}) bool {
	for {
		now := w.now.Load()
		if now.reaches(address) {
			return true
		}
		select {
		case <-now.over:
		case <-done:
			return false
		}
	}
}

// Dial opens a link as [DialFar] does, and subjects it to the conditions.
func (w *World) Dial(ctx context.Context, network, address string, roundTrip time.Duration) (net.Conn, error) {
	if !w.awaitRoute(address, ctx.Done()) {
		return nil, ctx.Err()
	}
	time.Sleep(2 * w.now.Load().Delay) // TCP's handshake
	socket, err := DialFar(ctx, network, address, roundTrip)
	if err != nil {
		return nil, err
	}
	if roundTrip > 0 {
		socket = withReadDeadlines(socket)
	}
	return w.wrap(socket, address), nil
}

// Listener returns a listener whose connections are subject to the conditions.
func (w *World) Listener(l net.Listener) net.Listener { return listener{l, w} }

type listener struct {
	net.Listener
	world *World
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.world.wrap(socket, ""), nil
}

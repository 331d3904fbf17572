package world

import (
	"slices"
	"time"
)

// A Gap is a time in which no packet passes between a machine and its voters,
// in one direction or both. Unlike [Machine.Isolate] it breaks no connection:
// what is lost comes again, on TCP's timers.
type Gap struct {
	Machine     *Machine
	From, Until time.Duration // on the world's clock
	In, Out     bool
	Addresses   []int   // of the only voters whom it strikes, if any are given
	Passes      float64 // the share of packets that get through all the same
}

// The waits before a lost packet is first sent again, as in Linux.
const (
	synTimeout   = time.Second
	leastTimeout = 200 * time.Millisecond // on top of the round trip
)

// through returns when a packet passes the machine's door that is first there at
// the given time, and needs the given directions.
func (l *Link) through(at, timeout time.Duration, in, out bool) time.Duration {
	w := l.machine.world
	lost := func(g Gap) bool {
		return g.Machine == l.machine && g.From <= at && at < g.Until && (in && g.In || out && g.Out) &&
			(g.Addresses == nil || slices.Contains(g.Addresses, l.client.Address)) && !w.Chance(g.Passes)
	}
	for ; slices.ContainsFunc(w.Gaps, lost); timeout *= 2 {
		at += timeout
	}
	return at
}

// arrival returns when something that is sent now gets to the link's other end,
// behind the last that was sent that way.
func (l *Link) arrival(last *time.Duration) time.Duration {
	m, trip := l.machine, l.client.RoundTrip
	now, way, timeout := m.world.now, trip/2+m.Lag, trip+max(trip, leastTimeout)
	switch {
	case last == &l.down:
		return max(*last, l.through(now, timeout, false, true)+way)
	case l.process == nil:
		return l.through(max(*last, now+way), synTimeout, true, true)
	}
	return l.through(max(*last, now+way), timeout, true, false)
}

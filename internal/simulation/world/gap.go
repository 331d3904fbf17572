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
}

// The waits before a lost packet is first sent again, as in Linux.
const (
	synTimeout   = time.Second
	leastTimeout = 200 * time.Millisecond // on top of the round trip
)

// through returns when a packet passes the machine's door that is first there at
// the given time, and needs the given directions.
func (m *Machine) through(at, timeout time.Duration, in, out bool) time.Duration {
	lost := func(g Gap) bool {
		return g.Machine == m && g.From <= at && at < g.Until && (in && g.In || out && g.Out)
	}
	for ; slices.ContainsFunc(m.world.Gaps, lost); timeout *= 2 {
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
		return max(*last, m.through(now, timeout, false, true)+way)
	case l.process == nil:
		return m.through(max(*last, now+way), synTimeout, true, true)
	}
	return m.through(max(*last, now+way), timeout, true, false)
}

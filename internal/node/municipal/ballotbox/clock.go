package ballotbox

import (
	"referendum/federation"
	"referendum/shuffle"
	"referendum/wire"
)

// A Clock is what an office must not forget of its time when its replicas restart.
type Clock struct {
	Opened federation.Lanes // they stay open whatever any clock says
}

// ClockEntry returns the entry with which a leader notes a change of its Clock.
func ClockEntry(c Clock) []byte {
	return append(wire.AppendU32(head(kindClock, shuffle.RunID{}, 5), int(c.Opened)), 0)
}

// judgeClock takes the leader's word, as the office does for its time. The entry is its own effect.
func judgeClock(entry []byte) []byte {
	if len(entry) != len(ClockEntry(Clock{})) {
		return nil
	}
	return entry
}

func (b *Box) applyClock(r *wire.Reader) Event {
	b.clock.Opened |= federation.Lanes(r.U32()) & b.own().Lanes()
	r.U8() // release 0.7.0 marked slow clocks here
	return Event{}
}

// Clock returns what the log last noted of the office's time.
func (b *Box) Clock() Clock { return b.clock }

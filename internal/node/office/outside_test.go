package office

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/wire"
)

// A farLine is a host whose neighbours answer each call after a round trip.
type farLine struct {
	host.Host
	now   time.Duration
	calls []time.Duration // that are unanswered
}

func (l *farLine) Now() time.Duration { return l.now }

func (l *farLine) Send(federation.ReplicaID, host.Kind, []byte) { l.calls = append(l.calls, l.now) }

// A busy town hears its keepers all the time, and must still find out how far away they are. The last run before a hard stop goes by that.
func TestNeighboursThatKeepTalkingAreStillTimed(t *testing.T) {
	line := &farLine{now: time.Hour}
	o := newOutside(line, federationtest.New(federationtest.Flat(40)).Manifest, 0)
	neighbour := o.contacts[0]
	for _, roundTrip := range []time.Duration{900 * time.Millisecond, 20 * time.Millisecond, 900 * time.Millisecond} {
		for end := line.now + 2*timing.Unheard; line.now < end; line.now += 10 * time.Millisecond {
			o.hear(neighbour, host.KindKeeper, nil)
			for ; len(line.calls) > 0 && line.now-line.calls[0] >= roundTrip; line.calls = line.calls[1:] {
				o.hear(neighbour, host.KindPresence, wire.AppendDuration(wire.AppendU64([]byte{pong}, uint64(line.calls[0])), time.Hour))
			}
			o.Call()
		}
		if got := o.RoundTrip(); got != roundTrip {
			t.Errorf("a round trip of %v is taken for %v", roundTrip, got)
		}
	}
}

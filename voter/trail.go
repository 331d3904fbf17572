package voter

import (
	"time"

	"referendum/protocol"
)

// laps is how often a member goes round the relays before any that is up will have to do.
const laps = 4

// A trail is a member's way along its run's relays. From it the member works
// out how the rest of its batch may be faring, and tells each relay, so that all
// end up in one bundle. The zero trail is that of a voter who has come back.
type trail struct {
	known bool
	pace  time.Duration // a round trip and a quarter of the slowest member

	server    int                   // the relay last connected to
	arrived   bool                  // at any relay
	heard     time.Duration         // from a relay that took the run, or else the invitation
	left      int                   // relays left since then
	passedOn  bool                  // by one of those
	try       int                   // relays left in all
	turnedAt  map[int]time.Duration // when each relay last passed the member on
	slowestBy time.Duration         // when the slowest will have cast at the last relay; zero at the first
	behind    time.Duration         // how much of that was still to come at heard
}

// dialTime returns how long the slowest member needs to connect: three round trips.
func (t *trail) dialTime() time.Duration { return t.pace * 12 / 5 }

// patience returns how long a relay may be silent, for a voter whose last connection took
// reach to open. A wait at a busy server must not count, or that member would leave
// later than the spread allows, and the office knows who has waited at its door.
func (t *trail) patience(reach time.Duration) time.Duration {
	if t.known {
		reach = min(reach, t.dialTime())
	}
	return protocol.RelaySilence + reach
}

func (t *trail) hear(now time.Duration) {
	t.heard, t.left, t.passedOn, t.behind = now, 0, false, t.slowestBy-now
}

func (t *trail) passOn(now time.Duration) {
	if t.turnedAt == nil {
		t.turnedAt = map[int]time.Duration{}
	}
	t.passedOn, t.turnedAt[t.server] = true, now
}

// arrive returns what to say of the batch on a new connection, which took reach to open.
func (t *trail) arrive(now, reach time.Duration, server, servers int) (watch protocol.Watch) {
	if !t.known {
		return watch
	}
	steps := (server - t.server + servers) % servers
	if steps == 0 && t.arrived {
		steps = servers
	}
	t.server, t.arrived, t.left, t.try = server, true, t.left+steps, t.try+steps
	watch.Try = t.try + 1
	// Nobody had cause to leave before the last frame was sent. A relay that has
	// since passed this member on knows of all who came to it after that.
	if t.try < laps*servers {
		watch.Since = now - max(t.heard-reach, t.turnedAt[server]) + time.Millisecond
	}
	if t.left > 0 {
		watch.Spread = t.spread(now, servers)
		t.slowestBy = now + watch.Spread
	}
	return watch
}

// spread returns how far behind the slowest member may be. It needs five round
// trips to notice, connect and cast, and three more for each relay that it waits
// for or is passed on by, which is each of them once at the most.
func (t *trail) spread(now time.Duration, servers int) time.Duration {
	spread := max(t.behind, 4*t.pace) + time.Duration(min(t.left, servers))*t.dialTime()
	switch {
	case t.left >= servers:
		spread += 2 * protocol.RelaySilence // others may have met each relay when it was dark
	case t.passedOn && t.left > 1:
		spread += protocol.RelaySilence // others may not have got through to that relay
	case t.passedOn || now-t.heard >= protocol.RelaySilence:
		// Others may be waiting out its silence, after one more sign of life.
		spread += max(protocol.RelaySilence-(now-t.heard), protocol.RelayedKeepAlive)
	}
	return max(spread, time.Millisecond)
}

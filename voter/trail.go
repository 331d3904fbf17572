package voter

import (
	"time"

	"referendum/protocol"
)

// A trail is a member's way along its run's relays. From it the member works
// out how the rest of its batch may be faring, and tells each relay, so that all
// end up in one bundle. The zero trail is that of a voter who has come back.
type trail struct {
	known bool
	pace  time.Duration // a round trip and a quarter of the slowest member

	server    int           // the relay last connected to
	arrived   bool          // at any relay
	taken     bool          // by that relay
	heard     time.Duration // from a relay that took the run, or else the invitation
	left      int           // relays left since then
	passedOn  bool          // by one of those, at its door
	slowestBy time.Duration // when the slowest will have cast at the last relay; zero at the first
	behind    time.Duration // how much of that was still to come at heard
}

func (t *trail) moved() bool { return t.slowestBy > 0 }

func (t *trail) hear(now time.Duration) {
	t.heard, t.left, t.passedOn, t.behind = now, 0, false, t.slowestBy-now
	t.taken = true
}

func (t *trail) passOn() { t.passedOn = t.passedOn || !t.taken }

// arrive returns the times for the Watch on a new connection, which took reach to open.
func (t *trail) arrive(now, reach time.Duration, server, servers int) (since, spread time.Duration) {
	if !t.known {
		return 0, 0
	}
	steps := (server - t.server + servers) % servers
	if steps == 0 && t.arrived {
		steps = servers
	}
	t.server, t.arrived, t.taken, t.left = server, true, false, t.left+steps
	// Nobody had cause to leave before the last frame was sent. Once every relay
	// has had its turn, any that is up will have to do.
	if t.left < servers {
		since = now - t.heard + reach + time.Millisecond
	}
	if t.left == 0 {
		return since, 0
	}
	// The slowest needs five round trips to notice, connect and cast, and three
	// more for each relay that it waits for or is passed on by.
	spread = max(t.behind, 4*t.pace) + time.Duration(t.left)*t.pace*12/5
	switch {
	case t.passedOn:
		spread += protocol.RelaySilence // others may have dialled that relay while it was dark
	case now-t.heard >= protocol.RelaySilence:
		spread += protocol.RelayedKeepAlive // others may have had one more sign of life
	}
	t.slowestBy = now + spread
	return since, max(spread, time.Millisecond)
}

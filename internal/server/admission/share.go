package admission

import "time"

const (
	// busyDials is the dials a second from which a leader passes some on. With fewer it has room for all.
	busyDials = 40
	// leastShare is the voters that a leader may always have in hand, in case no other door can be reached.
	leastShare = 16
)

// A divider decides which dials a leader passes on to the other doors. Only the lobby's goroutine uses it.
type divider struct {
	second        time.Duration // the one that is being counted
	dials, before int           // in that second, and in the one before it
	owed          float64       // dials that it has yet to pass on
}

// passesOn counts a dial, and reports whether to close it so that a part of all are. It asks isVoter only if it would.
// Health checks and readers may want this very replica, so a later voter is passed on in their place.
func (d *divider) passesOn(now time.Duration, part float64, isVoter func() bool) bool {
	if second := now.Truncate(time.Second); second == d.second+time.Second {
		d.second, d.dials, d.before = second, 0, d.dials
	} else if second != d.second {
		*d = divider{second: second}
	}
	if d.dials++; part == 0 || max(d.dials, d.before) < busyDials {
		return false
	}
	if d.owed = min(d.owed+part, 2); d.owed < 1 || !isVoter() {
		return false
	}
	d.owed--
	return true
}

package line

import (
	"slices"

	"referendum/federation"
	"referendum/internal/timing"
)

// Every voter's answer and ballots cross the leader's link, and a voter at the leader's own door puts over
// twice as much on it. So the leader of a large office should have half as many voters as each follower.
// Only the leader knows that it leads, and so it is the leader that keeps to that share.

// A Share tells the leader's own door how to keep to its part of the voters.
type Share struct {
	// PassOn is the part of the voters' dials that it should close at once, so that they turn to the next door.
	PassOn float64
	// Others is the most voters that any other door has in the line.
	Others int
}

// Share is of use only at a large office.
func (l *Line) Share() Share {
	var at [federation.MaxServers]int
	own := l.Signer.ID().Replica
	for s := range l.stays {
		at[s.door]++
	}
	at[own] = 0
	share := Share{Others: slices.Max(at[:])}
	switch {
	case own == 0: // voters dial it half as often as each other replica already
	case l.isAboutToClose(): // the close does not allow for a punctual voter's further dial
	case l.turns.IsCalling(): // its sheets say that it leads
	case l.doors.down&(1<<len(l.office.Replicas)-1) != 0:
		share.PassOn = 1.0 / 3 // the followers that are left have less room
	default:
		share.PassOn = 1.0 / 2
	}
	return share
}

// isAboutToClose reports whether a voter who is passed on now could reach the next door after a closing time.
func (l *Line) isAboutToClose() bool {
	for lane := range (l.office.Lanes() &^ l.Box.Closed()).All() {
		if l.Box.Closes(lane).Sub(l.now()) < timing.DialLimit {
			return true
		}
	}
	return false
}

package voter

import (
	"time"

	"referendum/internal/timing"
)

// A dial that an office drops has crossed its link already, so a crowd outside can fill that link. A voter must
// search thoroughly only when its office may be about to close, and none closes until LastCall after a punctual
// voter began. During that slack, a voter whom a large office has shut out makes thrifty rounds, of one short dial each.

// lastRounds is how long before the earliest close the rounds are thorough again. It allows for two of the longest ways back.
const lastRounds = 2 * timing.LongWait

// slack returns for how long after the start of this visit the rounds may be thrifty.
func (s *Session) slack() time.Duration {
	if !s.dialer.office.Large || s.wallet.Ticket.Lanes != 0 {
		return 0
	}
	return max(s.config.Manifest.Mixing.LastCall-lastRounds-s.used(), 0)
}

// used returns how long before this visit the voter first tried.
func (s *Session) used() (used time.Duration) {
	for _, referendum := range s.config.office().ReferendaOf(s.wanted()) {
		if tried := s.wallet.attempt(referendum).Tried; len(tried) > 0 {
			used = max(used, s.config.Began.Sub(time.UnixMilli(tried[0])).Abs())
		}
	}
	return used
}

func (d *dialer) hasSlack(now time.Duration) bool { return now < d.slackEnds }

// resume goes on from an enquiry that began some time ago, and whose dials were dropped. That was as good as a first round.
func (d *dialer) resume(now, ago time.Duration, first func() []byte) {
	d.shutOut = true
	d.beginRound(now - ago)
	if ago > timing.LeastDial+timing.DialWait {
		d.dial(now, first) // it may be the voter's own network that had failed, and has since come back
	} else {
		d.round.ranOut++
	}
}

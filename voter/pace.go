package voter

import (
	"slices"
	"time"

	"referendum/internal/timing"
)

// A pace spaces the dials of a long search, so that the longer a voter waits, the less she sends. A dial that an
// office drops or refuses has crossed its link already, so nothing but this keeps a waiting crowd from filling that link.
//
// Whenever its trouble ends, an office stays open for one [timing.WayBack], and some of its doors may stay dead. So within
// a way back of each dial that failed, the voter must dial one door more than may be dead. She makes no more dials than
// that, and spreads them evenly. For example, a small town with three replicas waits 19.2 s after a long outage.
// A join takes 1.2 s, and one door may be dead, so her dials are up to 9 s apart.
type pace struct {
	office timing.Office
	since  time.Duration   // when the search began
	dials  []time.Duration // when the latest began, as many as a way back must hold

	// slackEnds is until when the office is sure not to close, whatever it knows of the search.
	slackEnds time.Duration
	// hardStops are when it closes regardless. They rest on this device's clock, and so only ever shorten a pause.
	hardStops []time.Duration
}

// doors returns how many different doors the voter must dial to meet one that is alive.
func (p *pace) doors() int { return p.office.MayBeDead() + 1 }

// note takes the time of a dial.
func (p *pace) note(now time.Duration) {
	p.dials = append(p.dials[max(len(p.dials)+1-p.doors(), 0):], now)
}

// next returns when the dial after the last one is due. If a door has refused that, it has cost only one
// first packet, and the pause grows more slowly, so that a short outage is soon over for the voter too.
func (p *pace) next(refused bool, luck uint64) time.Duration {
	last := p.dials[len(p.dials)-1]
	grown := max((last-p.since)/3, timing.MostPause)
	spare := grown
	if p.office.Large { // whose crowd can fill any link
		spare = last - p.since
	}
	pause := max(p.promised(last), min(spare, timing.MostBackOff, p.slackEnds-last))
	if refused {
		pause = min(pause, grown)
	}
	return last + shorten(p.beforeHardStop(last, pause), luck)
}

// shorten takes up to a third off a pause, so that those who failed together return apart.
func shorten(pause time.Duration, luck uint64) time.Duration {
	return pause - time.Duration(luck%uint64(pause/3+1))
}

// beforeHardStop shortens a pause that begins at some time, so that the voter dials enough doors just before a
// hard stop, and has time to lodge. She hurries only in those last seconds, since the office may be as full as ever.
func (p *pace) beforeHardStop(from, pause time.Duration) time.Duration {
	for _, stop := range p.hardStops {
		if from+timing.MostPause < stop {
			lastTry := stop - 2*timing.Reach - time.Duration(p.doors())*timing.DialWait
			pause = min(pause, max(lastTry-from, 0)+timing.MostPause)
		}
	}
	return pause
}

// promised returns the longest pause that keeps the voter within the way back from each of her latest dials.
func (p *pace) promised(last time.Duration) time.Duration {
	pause, owed := never, time.Duration(p.doors())
	for _, failed := range slices.Backward(p.dials) {
		left := failed + timing.WayBack(failed-p.since, p.office) - timing.Reach - last
		if left <= 0 { // that dial stayed open for long, or the voter was asked to stay away
			return min(pause, timing.Gap(last-p.since))
		}
		pause, owed = min(pause, left/owed), owed-1
	}
	return max(pause, timing.Stagger/2)
}

// lastRounds is how long before the earliest close the slack ends. It allows for two of the longest ways back.
const lastRounds = 2 * timing.LongWait

// farOff bounds the time to a close, so that no sum overflows however wrong a clock is.
const farOff = 365 * 24 * time.Hour

// newPace returns the pace of this visit's searches.
func (s *Session) newPace() pace {
	c, mixing := &s.config, &s.config.Manifest.Mixing
	p := pace{office: s.dialer.office, slackEnds: s.started}
	// No office closes until LastCall after a punctual voter began, and she can time that without knowing the time of day.
	if s.wallet.Ticket.Lanes == 0 {
		p.slackEnds += max(mixing.LastCall-lastRounds-s.used(), 0)
	}
	if c.Began.IsZero() {
		return p
	}
	for _, referendum := range c.office().ReferendaOf(s.wanted()) {
		closings := []time.Time{c.Manifest.Referenda[referendum].Closes}
		if said, ok := c.heard.Closes[referendum]; ok { // the office knows of an extension, and of this clock's error
			closings = append(closings, said.Add(-c.heard.Skew))
		}
		for _, closing := range closings {
			closes := s.started + min(max(closing.Sub(c.Began), -farOff), farOff)
			// This visit may be on a second device, or have begun after last call.
			p.slackEnds, p.hardStops = min(p.slackEnds, closes-lastRounds), append(p.hardStops, closes+mixing.Overtime)
		}
	}
	return p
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

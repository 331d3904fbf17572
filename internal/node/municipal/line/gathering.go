package line

import (
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
)

// journal/gatherings.md has the measurements behind these.
const (
	// assumedTurnout is the share of the roll that is expected until voters show otherwise.
	assumedTurnout = 0.4
	// company is how many of the smallest batches a gathering is timed for. Some
	// forget to come, and some hours are quieter than those before.
	company = 3
	// leastGap is the shortest of the parts into which a day is cut.
	leastGap = 2 * timing.LongWait
)

// A calendar always has a time to give, so that nobody need keep a page open. An office
// is quiet if its smallest batch takes over timing.LongWait to fill. It then gives
// the time to everyone, and makes it a gathering: all who come within timing.Gather
// of it go together. A busy office gives it only to those who have waited long.
// A calendar has no clock.
type calendar struct {
	at    time.Time // zero if it is too late in the day
	quiet bool
	sent  bool // somebody has gone home with that time
	// away are the voters, by place on the roll, whom an earlier leader may have sent home, until they join again.
	away map[int]bool
}

// A day is what a calendar is fitted to.
type day struct {
	opens, lastCall    time.Time
	electorate, absent int
}

func (c *calendar) ends() time.Time { return c.at.Add(timing.Gather) }

// stands reports whether the time is still the one to give. A gathering stands while
// it is under way, and so does the last time of the day.
func (c *calendar) stands(lastCall, now time.Time) bool {
	if c.quiet || c.ends().Equal(lastCall) {
		return now.Before(c.ends()) && !c.ends().After(lastCall)
	}
	return now.Before(c.at) && c.ends().Before(lastCall)
}

// plan chooses the next time once the last is over, and reports whether it has named a gathering.
func (c *calendar) plan(p *policy, d day, now time.Time) bool {
	rate := assumedTurnout * float64(d.electorate) / d.lastCall.Sub(d.opens).Seconds()
	if len(p.forecast.times) == remembered {
		rate = p.forecast.rate(now)
	}
	needed := float64(p.needed())
	if c.stands(d.lastCall, now) {
		// A rush calls a gathering off, unless that is under way and may be the rush.
		c.quiet = c.quiet && (needed > rate*timing.LongWait.Seconds()/2 || !now.Before(c.at.Add(-timing.Gather)))
		return false
	}
	// The rest of the day is cut into equal parts, so that the last has company too.
	left := d.lastCall.Sub(now)
	expected := min(rate*left.Seconds(), float64(d.absent)/2)
	switch parts := min(time.Duration(expected/(company*needed)), left/leastGap); {
	case left <= timing.LongWait:
		*c = calendar{}
		return false
	case parts > 1:
		c.at = now.Add(left / parts).Truncate(time.Minute)
	default:
		c.at = d.lastCall.Add(-timing.Gather)
	}
	c.quiet, c.sent, c.away = needed > rate*timing.LongWait.Seconds(), false, nil
	return c.quiet
}

// named returns the time of the gathering that is to come or under way, or zero.
func (c *calendar) named() time.Time {
	if c.quiet {
		return c.at
	}
	return time.Time{}
}

// timeFor returns the time to give a voter who is in line since some moment, or zero if it
// is better to keep the page open. It always is if that time is too late for the voter's first last call.
func (c *calendar) timeFor(since, lastCall, now time.Time) time.Time {
	if c.ends().After(lastCall) {
		return time.Time{}
	}
	if c.quiet && now.Before(c.at) || now.Sub(since) >= timing.LongWait-2*timing.QueuedEvery {
		return c.at
	}
	return time.Time{}
}

// gather keeps a party waiting while voters come for a gathering, and ends its
// patience when they have. One that ends after its last call is another lane's.
func (c *calendar) gather(p *party, patience time.Duration, now time.Time) {
	switch {
	case !c.quiet || c.ends().After(p.lastCall) || now.Before(c.at.Add(-timing.Gather)):
	case now.Before(c.ends()):
		p.gathering = c.ends()
	default:
		p.oldest = earliest(p.oldest, now.Add(-patience))
	}
}

// expects reports whether voters who were sent home need a reserve to be kept for them. They are told to be
// back a minute early. If theirs is the last time of the day, they can be given no other.
func (c *calendar) expects(nextLastCall, now time.Time) bool {
	early := 2 * timing.Gather
	if c.ends().Equal(nextLastCall) {
		early = lastStretch
	}
	return (c.sent || len(c.away) > 0) && now.Before(c.ends()) && !now.Before(c.at.Add(-early))
}

// keepCalendar fits the calendar to the open lane whose last call is next. The log
// has each gathering, so that a new leader keeps the time that voters were given.
func (l *Line) keepCalendar(now time.Time) {
	next := -1
	for lane := range (l.hours.opened &^ l.Box.Closed()).All() {
		if l.lastCall(lane).After(now) && (next < 0 || l.lastCall(lane).Before(l.lastCall(next))) {
			next = lane
		}
	}
	if next < 0 || !l.manifest.TakesVoters() {
		l.calendar = calendar{}
		return
	}
	if l.calendar.plan(&l.policy, day{l.opens(next), l.lastCall(next), l.Box.Electorate(), l.absent(next)}, now) {
		_ = l.Log.Propose(ballotbox.GatheringEntry(l.calendar.at)) // at worst a new leader names another time
	}
	if !l.calendar.at.IsZero() {
		l.wakeBy(l.calendar.ends(), now)
	}
}

// inheritCalendar keeps the last gathering in the log, unless it is over. It needs the ledger.
func (l *Line) inheritCalendar() {
	c := calendar{at: l.Box.Gathering(), quiet: true, away: map[int]bool{}}
	if l.manifest.Mixing.Lodging || !l.now().Before(c.ends()) {
		return
	}
	for index := range l.ledger.claims {
		if l.isOwed(index) {
			c.away[index] = true
		}
	}
	l.calendar = c
}

// tellWait tells some voters how the line stands, and those in it who need one a time.
func (l *Line) tellWait(voters ...*voter) {
	var timed, others []*voter
	now := l.now()
	for _, v := range voters {
		if v.state == waiting && !l.calendar.timeFor(v.since, l.firstLastCall(v.lanes), now).IsZero() {
			timed, v.given = append(timed, v), l.calendar.at
		} else {
			others = append(others, v)
		}
	}
	queued := protocol.Queued{Waiting: l.queue.len(), Needed: l.policy.needed()}
	l.note(door.Tell, queued.Frame(), others...)
	queued.Gathering = l.calendar.at
	l.note(door.Tell, queued.Frame(), timed...)
	l.confirm(others, time.Time{})
	l.confirm(timed, l.calendar.at)
}

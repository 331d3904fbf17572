package scheduler

import (
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

const (
	// assumedTurnout is the share of the roll that is expected until voters show otherwise.
	assumedTurnout = 0.4
	// company is how many batches' worth of voters a gathering is timed for. Some
	// forget to come, and some hours are quieter than those before.
	company = 2.5
)

// A calendar names the time of the next batch at an office that will not fill one
// soon, so that voters need not keep a page open. Whoever comes within
// timing.Gather of that time goes together. It has no clock.
type calendar struct {
	at, ends time.Time // of the next gathering; zero while batches fill by themselves
	// The rate of voters is measured from when the last gathering ended.
	since time.Time
	came  int // by then
}

// A day is what a calendar is fitted to.
type day struct {
	opens, lastCall time.Time
	electorate      int
	came            int // voters who have a token or a join
	needed          int // for one batch
	// stale says that somebody has waited so long that they must be given a time,
	// whatever the rate promises.
	stale bool
}

// plan names a gathering if one is called for and none is to come.
func (c *calendar) plan(d day, now time.Time) {
	if now.Before(c.ends) {
		return
	}
	// The prior counts for half a batch, so that the first few voters do not sway the rate.
	prior := float64(d.needed) / 2
	priorTime := prior / (assumedTurnout * float64(max(d.electorate, 1))) * d.lastCall.Sub(d.opens).Seconds()
	rate := (float64(max(d.came-c.came, 0)) + prior) / (now.Sub(latest(c.since, d.opens)).Seconds() + priorTime)
	if !c.ends.IsZero() {
		*c = calendar{since: now, came: d.came}
	}
	fill, left := float64(d.needed)/rate, d.lastCall.Sub(now)
	if fill <= timing.LongWait.Seconds() && !d.stale || left <= timing.LongWait {
		return
	}
	// The rest of the day is cut into equal parts, so that the last has company too.
	parts := int(left.Seconds() / max(company*fill, 2*(timing.LongWait+timing.Gather).Seconds()))
	if parts > 1 {
		c.at = now.Add(left / time.Duration(parts)).Truncate(time.Minute)
		c.ends = c.at.Add(timing.Gather)
	} else {
		c.at, c.ends = d.lastCall.Add(-timing.Gather).Truncate(time.Minute), d.lastCall
	}
}

// next returns the time of the next gathering, or zero if a batch is near.
func (c *calendar) next(now time.Time) time.Time {
	if now.Before(c.at) {
		return c.at
	}
	return time.Time{}
}

// gathering returns the end of the gathering for which voters are coming now, or zero.
func (c *calendar) gathering(now time.Time) time.Time {
	if now.Before(c.ends) && !now.Before(c.at.Add(-timing.Gather)) {
		return c.ends
	}
	return time.Time{}
}

// keepCalendar fits the gatherings to the open lane whose last call is next.
func (s *Scheduler) keepCalendar(now time.Time) {
	var coming federation.Lanes
	for lane := range (s.hours.opened &^ s.Box.Closed()).All() {
		if s.lastCall(lane).After(now) {
			coming |= federation.Lane(lane)
		}
	}
	for lane := range coming.All() {
		if s.lastCall(lane).Equal(s.firstLastCall(coming)) {
			// Those who waited through a gathering that has just ended may be about to start.
			stale := len(s.line.voters) > 0 && now.Sub(s.line.voters[0].since) >= timing.LongWait-timing.QueuedEvery &&
				(s.calendar.ends.IsZero() || s.line.len() < s.policy.needed())
			s.calendar.plan(day{
				opens: s.opens(lane), lastCall: s.lastCall(lane), electorate: s.Box.Electorate(),
				came: int(s.Box.Tokens(lane)) + len(s.present), needed: s.policy.needed(), stale: stale,
			}, now)
			s.wakeBy(s.calendar.ends, now)
			return
		}
	}
}

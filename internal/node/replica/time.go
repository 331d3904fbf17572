package replica

import (
	"time"

	"referendum/internal/node/clock"
	"referendum/internal/timing"
)

// keeperClockAge is how long a keeper's answer says anything about the time. An idle leader has a newer one by then.
const keeperClockAge = timing.IdleKeepers + lately

// Clock returns the office's time, by which everything goes that cannot be undone. Its own clocks
// move it only with the consent of other offices' clocks, as package clock describes.
//
// It reports false if too few replicas were heard lately, or if too few keepers have answered
// since this process started or was last paused. Only a leader hears them all, and the others follow it.
func (r *Replica) Clock() (time.Time, bool) {
	now := r.steadyNow()
	poll, heard := r.pollClocks(now)
	if !heard {
		return time.Time{}, false
	}
	verdict := poll.Decide()
	isOwn := verdict.Time.Equal(poll.Own)
	if !isOwn && r.status.Leading {
		r.callKeepers(timing.Heartbeat)
	}
	if verdict.Time.IsZero() {
		return time.Time{}, false
	}
	if !isOwn {
		r.bearOut(verdict.Time)
	}
	r.agree(verdict.Time)
	// While a start waits for its keepers, the few that are up may share a time server with this office.
	r.firmTime = verdict.Firm && (r.firmTime || r.recovery == nil)
	return r.origin.Add(now), true
}

// pollClocks reports false if too few replicas were heard lately.
func (r *Replica) pollClocks(now time.Duration) (poll clock.Poll, heard bool) {
	poll = clock.Poll{Offices: len(r.panel.offices), TakesVoters: r.signer.Manifest().Offices[r.id.Office].Municipal()}
	if r.HasAgreed() {
		// This host's steady clock may run fast, so the time is still running if a majority's have carried it less far.
		poll.Running = clock.Span{Earliest: earlier(r.origin, r.carriedByMajority(r.origin)), Latest: r.origin}
		poll.Firm, poll.Gap = r.firmTime, r.gap.open
	}
	if poll.Own, heard = r.ownOrigin(now); !heard {
		return poll, false
	}
	poll.Keepers, poll.Awaited = r.rememberedClocks(now)
	return poll, true
}

// TimeInDispute says in words that a town which has started cannot tell the time, and what to do about it. It is empty if that is not so.
func (r *Replica) TimeInDispute() string {
	if r.firmTime {
		return ""
	}
	if poll, heard := r.pollClocks(r.steadyNow()); !heard || !poll.Decide().Disputed {
		return ""
	}
	return "this office has started with clocks that are behind its keepers', and cannot tell which are right. It takes no voters " +
		"until they agree, and makes that time up. Set the wrong clocks, which `referendum check` names"
}

// heardClocks is a result of [Replica.keepersClocks] that has every keeper office. Only another answer,
// a gap or the age of an answer can change such a one.
type heardClocks struct {
	keepers []clock.Keeper
	gapEnd  time.Duration
	until   time.Duration
}

// rememberedClocks is keepersClocks. A leader asks for the time in nearly every turn, and few of those bring a keeper's answer.
func (r *Replica) rememberedClocks(now time.Duration) (keepers []clock.Keeper, awaited int) {
	c := &r.panel.clocks
	if now < c.until && c.gapEnd == r.gap.end {
		return c.keepers, 0
	}
	if keepers, awaited = r.keepersClocks(now); len(keepers) < len(r.panel.offices) {
		return keepers, awaited
	}
	*c = heardClocks{keepers: keepers, gapEnd: r.gap.end, until: now + lately}
	for _, s := range r.panel.panelists {
		for _, age := range []time.Duration{lately, keeperClockAge} {
			if ends := s.heardAt + age; ends >= now {
				c.until = min(c.until, ends)
			}
		}
	}
	return keepers, 0
}

// keepersClocks returns the origins of the keeper offices of which a majority has answered, and the number of the others
// whose answers are not overdue. An answer to a question from before a gap is left out, since a leap has carried it along.
func (r *Replica) keepersClocks(now time.Duration) (keepers []clock.Keeper, awaited int) {
	answeredWithin := func(age time.Duration) func(*panelist) bool {
		return func(s *panelist) bool {
			askedAt := s.heardAt - s.latest.Sub(s.origin)
			return now-s.heardAt <= age && askedAt >= r.gap.end
		}
	}
	// An answer that was owed before a gap may have come in time, and be waiting to be read.
	mayAnswer := func(s *panelist) bool { return !s.broken && (!s.owes || now-max(s.since, r.gap.end) < overdue) }
	for place, office := range r.panel.offices {
		if span, ok := r.clocksOf(office, answeredWithin(lately)); ok {
			keepers = append(keepers, clock.Keeper{Span: span})
		} else if span, ok := r.clocksOf(office, answeredWithin(keeperClockAge)); ok {
			keepers = append(keepers, clock.Keeper{Span: span, Old: true})
		} else if r.panel.hasMajorityIn(place, r.panel.those(mayAnswer)) {
			awaited++
		}
	}
	return keepers, awaited
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

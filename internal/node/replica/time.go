package replica

import (
	"time"

	"referendum/internal/node/clock"
	"referendum/internal/node/witness"
	"referendum/internal/timing"
)

// keeperClockAge is how long a keeper's answer says anything about the time. An idle leader has a newer one by then.
const keeperClockAge = timing.IdleWitnesses + lately

// A standing is how well the office's time is founded.
type standing struct {
	firm bool // see [clock.Poll]
	// ownWon is when the office's own clocks last won the poll.
	ownWon time.Duration
}

// Clock returns the office's time, by which everything goes that cannot be undone. Its own clocks
// move it only with the consent of other offices' clocks, as package clock describes.
//
// It reports false if too few replicas were heard lately, or if no keeper has answered
// since this process started or was last paused. Only a leader hears them all, and the others follow it.
func (r *Replica) Clock() (time.Time, bool) {
	now := r.steadyNow()
	var poll clock.Poll
	if r.HasAgreed() && !r.gap.open {
		// This host's steady clock may run fast, so the time is still running if a majority's have carried it less far.
		poll.Running, poll.Firm = clock.Span{Earliest: earlier(r.origin, r.carriedByMajority(r.origin)), Latest: r.origin}, r.standing.firm
	}
	var heard bool
	if poll.Own, heard = r.ownOrigin(now); !heard {
		return time.Time{}, false
	}
	poll.Keepers = r.keepersClocks(now)
	verdict := poll.Decide()
	if !verdict.Time.Equal(poll.Own) && r.speaksForItself(poll, now) {
		verdict = clock.Verdict{Time: poll.Own, Firm: true}
	}
	if verdict.Time.Equal(poll.Own) {
		r.standing.ownWon = now
	} else if r.status.Leading {
		r.callWitnesses(timing.Heartbeat)
	}
	if verdict.Time.IsZero() {
		return time.Time{}, false
	}
	if !verdict.Time.Equal(poll.Own) {
		r.bearOut(verdict.Time)
	}
	r.agree(verdict.Time)
	r.standing.firm = verdict.Firm
	return r.origin.Add(now), true
}

// speaksForItself reports whether an office that works without any keeper may go by its own clocks.
// It has nobody to ask, so it believes a step of theirs once that has lasted.
func (r *Replica) speaksForItself(poll clock.Poll, now time.Duration) bool {
	hasLasted := poll.Running.Latest.IsZero() || now-r.standing.ownWon >= timing.LongWait
	return hasLasted && len(poll.Keepers) == 0 && r.written(func(*panelist) bool { return false }, witness.Shallow)
}

// keepersClocks returns the origins of the keeper offices of which a majority has answered.
// An answer to a question from before a gap is left out, since a leap has carried it along.
func (r *Replica) keepersClocks(now time.Duration) (keepers []clock.Keeper) {
	answeredWithin := func(age time.Duration) func(*panelist) bool {
		return func(s *panelist) bool {
			askedAt := s.heardAt - s.latest.Sub(s.origin)
			return now-s.heardAt <= age && askedAt >= r.gap.end
		}
	}
	for _, office := range r.panel.offices {
		if span, ok := r.clocksOf(office, answeredWithin(lately)); ok {
			keepers = append(keepers, clock.Keeper{Span: span})
		} else if span, ok := r.clocksOf(office, answeredWithin(keeperClockAge)); ok {
			keepers = append(keepers, clock.Keeper{Span: span, Old: true})
		}
	}
	return keepers
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

package line

import (
	"time"

	"referendum/internal/shutting"
	"referendum/internal/timing"
	"referendum/record"
)

// This file weighs signs of an outage that are too faint for missing.go. What shows that voters can reach an
// office is that it hears one. So if its last news of them is that some have gone missing, it cannot show that.

// A hush is the time since a voter was last heard. It has the weight of each who has gone missing in it, by place on the roll.
type hush struct {
	since  time.Duration // when that voter sent her frame, on the host's clock
	missed map[int]int
	weight int
	cutOff bool // it is too sudden to be a mere report
}

// A hush of this weight is an interruption. One voter who hangs up or falls silent weighs half of it, since calm evenings
// often end with such a dropout. One whose packets stop has not left by choice, and is enough.
const suspectHush = 2

// believesFaintSigns reports whether the closing time is so long after last call that no report can keep a calm office open.
// To believe a false sign then costs only a needless mark. With shorter times it would delay every total.
func (l *Line) believesFaintSigns() bool {
	return !l.evening.rule.Lenient && l.evening.rule.Closes >= timing.Doubt
}

// missInHush notes a voter who has gone missing, unless another has got through since she went.
func (l *Line) missInHush(v *voter, how ending) {
	h, weight := &l.blackout.hush, suspectHush/2
	if how == stopped {
		weight = suspectHush
	}
	if !l.believesFaintSigns() || !l.canBeMissed(v.index) || weight <= h.missed[v.index] || l.goneBy(v, how) < h.since {
		return
	}
	if h.missed == nil {
		h.missed = map[int]int{}
	}
	h.weight, h.missed[v.index], l.stale = h.weight+weight-h.missed[v.index], weight, true
	h.cutOff = h.cutOff || how == stopped && l.stoppedDead()
}

// rush is the span in which a floor of arrivals make an office busy.
const rush = 10 * time.Second

// stoppedDead reports whether the office was busy until the hush began, and that was before a last call. With a short patience
// few of its voters are in line for an outage to cut off. Those who have just got through show it in their place, and are too many to feign.
func (l *Line) stoppedDead() bool {
	spoke, arrivals := l.evening.spoke, &l.prospects.arrivals
	isBusy := arrivals.countSince(l.steadyTime().Add(spoke-rush-l.Host.Now())) >= tooManyToFeign
	return isBusy && !arrivals.ofTest && l.calledBy(l.timeOf(spoke), l.hours.opened&^l.Box.Closed()) != 0
}

// goneBy returns the latest time at which an outage can have begun that explains a loss. The office may learn of that seconds later.
func (l *Line) goneBy(v *voter, how ending) time.Duration {
	by := l.Host.Now()
	if how == stopped {
		by -= timing.Unacked - v.pace.RoundTrip - timing.Resent
	}
	if v.askedFor != 0 && v.spoke <= v.summoned {
		by = min(by, v.summoned+v.usualLodging()+l.thinLodging(v))
	}
	return by
}

// noteHush enters the interruption that the hush is, if it is one.
func (l *Line) noteHush() {
	if h := &l.blackout.hush; h.cutOff {
		l.interrupt(shutting.CutOff, l.evening.spoke)
	} else if h.weight >= suspectHush {
		l.interrupt(shutting.Reported, l.evening.spoke)
	}
}

// endHush notes that a voter has been heard.
func (l *Line) endHush(v *voter) {
	l.noteHush()
	l.blackout.hush = hush{since: max(l.blackout.hush.since, l.Host.Now()-v.pace.RoundTrip/2)}
}

// inheritHush goes on with a report or a cut that began by the last leader's last voter, and outlasted her.
func (l *Line) inheritHush(e record.Evening) {
	heardBy := e.LastVoter
	if heardBy.IsZero() { // a pulse has no voter from before the evening
		heardBy = l.watchedFrom(l.office.Lanes() &^ l.Box.Closed())
	}
	for _, i := range e.Interruptions {
		if h := &l.blackout.hush; l.believesFaintSigns() && !i.Cause.IsKnown() && !i.From.After(heardBy) && i.To.Sub(heardBy) >= shutOut {
			h.weight, h.cutOff = suspectHush, h.cutOff || i.Cause == shutting.CutOff
			l.evening.spoke = max(l.evening.spoke, min(l.steadyOf(i.From), l.Host.Now()))
		}
	}
}

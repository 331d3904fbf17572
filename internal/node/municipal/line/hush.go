package line

import (
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/shutting"
	"referendum/internal/timing"
)

// This file weighs signs of an outage that are too faint for missing.go. What shows that voters can reach an
// office is that it hears one. So if its last news of them is that some have gone missing, it cannot show that.

// A hush is the time since a voter was last heard. It has the weight of each who has gone missing in it, by place on the roll.
type hush struct {
	since     time.Duration // when that voter sent her frame, on the host's clock
	from      time.Duration // when an outage that explains it may have begun
	missed    map[int]int
	weight    int
	ofStopped int  // the part of that which is owed to stopped packets
	cutOff    bool // it is too sudden to be a mere report
}

// A hush of this weight is an interruption. One voter who hangs up or falls silent weighs half of it, since calm evenings
// often end with such a dropout. One whose packets stop has not left by choice, and is enough. So is one behind a proxy, which would hide that.
const suspectHush = 2

// suspect enters a faint sign that has lasted from some time until now. It is an interruption like any other if the closing time is so long
// after last call that no report can keep a calm office open. With shorter times a false one would delay every total, so it can only have the seal marked.
func (l *Line) suspect(by sign, cause shutting.Cause, from time.Duration) {
	e, now := &l.evening, l.Host.Now()
	if !e.rule.Lenient && e.rule.Closes >= timing.Doubt {
		l.interrupt(by, cause, from)
		return
	}
	l.enterIn(&e.faint, by, shutting.Interruption{Cause: shutting.Reported, From: min(from, now), To: now})
}

// missInHush notes a voter who has gone missing by some time, unless another has got through since.
func (l *Line) missInHush(index int, how ending, goneBy time.Duration) {
	h, weight := &l.blackout.hush, suspectHush/2
	if c := l.callers[index]; how == stopped || c != nil && c.last.proxied {
		weight = suspectHush
	}
	if !l.canBeMissed(index) || weight <= h.missed[index] || goneBy < h.since {
		return
	}
	if h.missed == nil {
		h.missed = map[int]int{}
	}
	l.addToHush(weight - h.missed[index])
	if h.missed[index] = weight; how == stopped {
		h.ofStopped, h.cutOff = h.ofStopped+weight, h.cutOff || l.stoppedDead()
		l.noteStopped()
	}
}

// takeFailedDial takes a door's word that a dial has come to nothing. Nobody knows whose it was. One that got stuck weighs
// as much as a dropout, unless a voter has got through since. Any other may be a scanner's, and counts only against a ring.
func (l *Line) takeFailedDial(note door.Note) {
	dial, err := door.ParseTrouble(note.Body, l.Host.Now())
	if err != nil {
		return
	}
	h, isStuck := &l.blackout.hush, note.Kind == door.Stuck
	if isStuck && dial.Began >= h.since && h.weight-h.ofStopped < suspectHush {
		l.addToHush(suspectHush / 2)
	}
	l.noteFailedDial(dial.Began, isStuck)
}

func (l *Line) addToHush(weight int) {
	h := &l.blackout.hush
	if h.weight == 0 {
		h.from = l.evening.spoke
	}
	if h.from == shutting.LongAgo { // an earlier leader heard that voter, and before the evening
		h.from = min(l.elected, l.steadyOf(l.watchedFrom(l.office.Lanes()&^l.Box.Closed())))
	}
	h.weight, l.stale = h.weight+weight, true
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

// noteHush enters the sign that the hush is, if it is one. An outage that is shorter than two dials keeps nobody out.
func (l *Line) noteHush() {
	switch h := l.standingHush(); {
	case h.weight < suspectHush || l.Host.Now()-h.from < shutOut:
	case h.cutOff:
		l.suspect("a rush ended with stopped packets", shutting.CutOff, h.from)
	case h.ofStopped > 0:
		l.suspect("a last voter's packets stopped", shutting.Reported, h.from)
	default:
		l.suspect("the last voters went missing", shutting.Reported, h.from)
	}
}

// endHush notes that a voter has been heard.
func (l *Line) endHush(v *voter) {
	l.noteHush()
	l.blackout.hush = hush{since: max(l.blackout.hush.since, l.Host.Now()-v.pace.RoundTrip/2)}
}

// hushedSince returns when the hush began, if it is a sign. Otherwise it returns zero.
func (l *Line) hushedSince() time.Time {
	if l.blackout.hush.weight < suspectHush {
		return time.Time{}
	}
	return l.timeOf(l.blackout.hush.from).Truncate(time.Millisecond)
}

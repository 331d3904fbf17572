package line

import (
	"slices"

	"referendum/internal/shutting"
	"referendum/internal/timing"
	"referendum/record"
)

// This file weighs signs of an outage that are too faint for missing.go. What shows that voters can reach an
// office is that it hears one. So if its last news of them is that some have gone missing, it cannot show that.

// A hush is the time since a voter was last heard. It has the weight of each who has gone missing in it, by place on the roll.
type hush struct {
	missed map[int]int
	weight int
}

// A hush of this weight is an interruption. One voter who hangs up or falls silent weighs half of it, since calm evenings
// often end with such a dropout. One whose packets stop has not left by choice, and is enough.
const suspectHush = 2

// believesFaintSigns reports whether the closing time is so long after last call that no report can keep a calm office open.
// To believe a false sign then costs only a needless mark. With shorter times it would delay every total.
func (l *Line) believesFaintSigns() bool {
	return !l.evening.rule.Lenient && l.evening.rule.Closes >= timing.Doubt
}

// missInHush notes a voter who has gone missing.
func (l *Line) missInHush(v *voter, how ending) {
	h, weight := &l.blackout.hush, suspectHush/2
	if how == stopped {
		weight = suspectHush
	}
	if !l.believesFaintSigns() || !l.canBeMissed(v.index) || weight <= h.missed[v.index] {
		return
	}
	if h.missed == nil {
		h.missed = map[int]int{}
	}
	h.weight, h.missed[v.index], l.stale = h.weight+weight-h.missed[v.index], weight, true
}

// noteHush enters the interruption that the hush is, if it is one.
func (l *Line) noteHush() {
	if l.blackout.hush.weight >= suspectHush {
		l.interrupt(shutting.Reported, l.evening.spoke)
	}
}

// endHush notes that a voter has been heard.
func (l *Line) endHush() {
	l.noteHush()
	l.blackout.hush = hush{}
}

// inheritHush goes on with a report that began by the last leader's last voter, and outlasted her.
func (l *Line) inheritHush(e record.Evening) {
	goesOn := func(i record.Interruption) bool {
		return i.Cause == shutting.Reported && !i.From.After(e.LastVoter) && i.To.Sub(e.LastVoter) >= shutOut
	}
	if l.believesFaintSigns() && slices.ContainsFunc(e.Interruptions, goesOn) {
		l.blackout.hush.weight = suspectHush
	}
}

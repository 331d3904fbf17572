package run

import (
	"slices"
	"time"

	"referendum/internal/timing"
)

// A Pace is how quickly a voter can answer a step.
type Pace struct {
	RoundTrip time.Duration // as its door measured it
	Work      time.Duration // of its device, as it states
}

func (p Pace) usual() time.Duration { return p.RoundTrip + p.Work }

// Allowed returns what an answer may take, before any slack for load.
func (p Pace) Allowed() time.Duration {
	return min(p.usual()+p.RoundTrip/4, timing.Slowest)
}

// inRun is the same in a run, whose slack serves as a voter's margin too. A whole batch waits
// for a silent member, and one who is cut only has to lodge.
func (p Pace) inRun() time.Duration { return p.Allowed() - min(p.RoundTrip/4, timing.Slack) }

// A stopwatch times the answers to one step. A step waits for each voter as long
// as that voter needs, not for a fixed time. A silent dropout with a short round
// trip then costs the batch nothing, and a voter on a bad line is not cut.
type stopwatch struct {
	began     time.Duration
	left      time.Duration   // until the hard stop, when it began
	notBefore time.Duration   // the step goes on at least until then
	late      []time.Duration // by how much each answer exceeded its usual time, ascending
}

func (w *stopwatch) answered(p Pace, now time.Duration) {
	late := max(now-w.began-p.usual(), 0)
	at, _ := slices.BinarySearch(w.late, late)
	w.late = slices.Insert(w.late, at, late)
}

// overslept allows, once, for a timer that was late. If this process was held up,
// the answers may be lying unread in its sockets.
func (w *stopwatch) overslept(now, by time.Duration) {
	if by > timing.Slack/2 && w.notBefore == 0 {
		w.notBefore = now + min(by, timing.Stall)
	}
}

// slack grows with the load, which makes everyone late alike: it is the lateness
// of nine answers in ten, and as much again as that exceeds the median. A few
// voters cannot stretch it by dawdling.
func (w *stopwatch) slack() time.Duration {
	if len(w.late) == 0 {
		return timing.Slack
	}
	return timing.Slack + 2*w.late[(len(w.late)-1)*9/10] - w.late[(len(w.late)-1)/2]
}

// deadline returns when to stop waiting for the pending, who are some of all the step's voters.
func (w *stopwatch) deadline(pending []Pace, all int) time.Duration {
	var longest time.Duration
	for _, p := range pending {
		longest = max(longest, p.inRun())
	}
	if len(pending) > all/4 {
		longest += longest + timing.Stall
	} else {
		longest = min(longest, max(w.left/2, w.left-timing.Grace)) // a few must not use up the time in which the rest can still be served
	}
	return max(w.began+min(longest+w.slack(), timing.StepLimit), w.notBefore)
}

package scheduler

import (
	"slices"
	"time"

	"referendum/internal/timing"
)

// usual returns what a voter's answer to a step should take. Most of a device's
// work is in its commit.
func (v *voter) usual(step stage) time.Duration {
	if step == commits {
		return v.roundTrip + v.work
	}
	return v.roundTrip + v.work/2
}

// allowed returns what it may take, before any slack for load.
func (v *voter) allowed(step stage) time.Duration {
	return min(v.usual(step)+v.roundTrip/4, timing.Slowest) + v.extra
}

// A stopwatch times the answers to one step. A step waits for each voter as long
// as that voter needs, not for a fixed time. A silent dropout with a short round
// trip then costs the batch nothing, and a voter on a bad line is not cut.
type stopwatch struct {
	step      stage
	began     time.Duration
	final     bool            // last call has passed, and whoever is cut may find no other batch
	notBefore time.Duration   // the step goes on at least until then
	late      []time.Duration // by how much each answer exceeded its usual time, ascending
}

func (w *stopwatch) answered(v *voter, now time.Duration) {
	late := max(now-w.began-v.usual(w.step), 0)
	at, _ := slices.BinarySearch(w.late, late)
	w.late = slices.Insert(w.late, at, late)
}

// overslept allows, once, for a timer that was late. If this process was held up,
// the answers may be lying unread in its sockets.
func (w *stopwatch) overslept(now, by time.Duration) {
	if by > timing.Slack/4 && w.notBefore == 0 {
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

// deadline returns when to stop waiting for the voters who are pending.
func (w *stopwatch) deadline(voters []*voter) time.Duration {
	var pending int
	var longest time.Duration
	for _, v := range voters {
		if v.pending {
			pending, longest = pending+1, max(longest, v.allowed(w.step))
		}
	}
	if pending > len(voters)/4 {
		longest += longest + timing.Stall
	}
	if w.final {
		longest += w.slack()
	}
	return max(w.began+longest+w.slack(), w.notBefore)
}

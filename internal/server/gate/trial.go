package gate

import "time"

const (
	// A trial measures stays over trialSpan, since voters leave in batches.
	trialSpan = 5 * time.Second
	// Each step widens the window by trialStep. One door in three then nearly doubles what
	// its office has in hand, so on a full link stays grow by more than longerStay.
	trialStep, longerStay = 3, 1.5
	// It is taken by stepPart with each calm verdict, so a link that shows that it is full stops it early.
	stepPart = 1.1
	// A step also fails by an alarm that lasts this long.
	unbrokenAlarm = 3 * time.Second
	// After a step that failed comes a rest, which doubles with each further failure.
	firstRest, longestRest = 15 * time.Second, time.Minute
)

// A trial makes a window prove that it helps. Symptoms may have another cause than the office's
// voters, such as others' traffic, and then no cut ends them. But if the link is full, more voters
// in hand make the alarm unbroken, or at least stay longer. So a window that has held voters back
// for two spans is widened step by step, and is not cut unless one of those two things happens.
type trial struct {
	floor float64       // of the window; zero between trials
	goal  float64       // of the floor, at the end of this step
	stay  time.Duration // the shortest of a span since voters have been held back, or zero
	pause time.Duration // until the next span begins
	rest  time.Duration // after the last failure
	alarm time.Duration // how long it has lasted without a break

	// Of this span.
	span, held time.Duration
	inHand     time.Duration // summed over the voters
	done       int64
}

// next returns what becomes of a window's size after a tick, in which it held voters back or not.
func (t *trial) next(seen observation, size float64, held bool) float64 {
	if t.floor < t.goal {
		return size
	}
	if t.pause > 0 {
		t.pause -= seen.span
		return size
	}
	t.span, t.done = t.span+seen.span, t.done+seen.Done
	t.inHand += time.Duration(seen.Load) * seen.span
	if held {
		t.held += seen.span
	}
	if t.span >= trialSpan {
		size = t.judge(size)
		t.span, t.held, t.inHand, t.done = 0, 0, 0, 0
	}
	return size
}

func (t *trial) judge(size float64) float64 {
	stay := t.inHand / time.Duration(max(t.done, 1))
	wideEnough := t.held < t.span/2
	switch {
	case wideEnough && t.floor == 0:
		t.stay = 0
	case wideEnough:
		t.rest = 0
	case t.stay == 0:
		t.stay = stay
	case t.floor > 0 && stay.Seconds() > longerStay*t.stay.Seconds():
		return t.fail()
	default:
		t.floor = max(size, leastWindow)
		t.goal, t.stay = trialStep*t.floor, min(t.stay, stay)
		t.pause = min(t.stay, 2*trialSpan) // those whom the step lets in leave only after a stay
	}
	return size
}

// hear takes a verdict over some span, and returns what becomes of the window's size.
func (t *trial) hear(alarming bool, span time.Duration, size float64, held bool) float64 {
	if alarming {
		t.alarm += span
	} else {
		t.alarm, t.floor = 0, min(stepPart*t.floor, t.goal)
	}
	if t.floor > 0 && held && t.alarm >= unbrokenAlarm {
		return t.fail()
	}
	return max(size, t.floor)
}

// fail ends the trial, and returns the size from before its last step.
func (t *trial) fail() float64 {
	size, rest := t.goal/trialStep, min(max(2*t.rest, firstRest), longestRest)
	*t = trial{pause: rest, rest: rest}
	return size
}

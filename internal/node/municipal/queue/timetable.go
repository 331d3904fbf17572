package queue

import (
	"time"

	"referendum/federation"
)

const (
	// MaxGrace is the longest wait for voters who asked just before last call
	// and are still connecting, which takes three and a half round trips.
	MaxGrace = 2 * time.Second
	// maxRunTime is what a run of ordinary voters takes at most, casting included.
	maxRunTime = 2700 * time.Millisecond
	// minRunTime is what one takes at least.
	minRunTime = time.Second
)

// A timetable says when an office starts batches for each of its referenda.
type timetable struct {
	windows []window
	grace   time.Duration
}

type window struct{ opens, lastCall, lastStart time.Time }

// newTimetable returns the timetable of an office.
func newTimetable(m *federation.Manifest, office int) timetable {
	t := timetable{grace: min(MaxGrace, m.Mixing.LastCall/4)}
	runTime := min(minRunTime, m.Mixing.LastCall/2)
	for _, referendum := range m.Offices[office].Referenda {
		r := &m.Referenda[referendum]
		t.windows = append(t.windows, window{r.Opens, r.Closes.Add(-m.Mixing.LastCall), r.Closes.Add(-runTime)})
	}
	return t
}

// Opened returns the referenda whose opening time has come.
func (t timetable) Opened(now time.Time) Lanes {
	return t.where(func(w window) bool { return !now.Before(w.opens) })
}

// Ended returns the referenda for which it is too late to start a batch.
func (t timetable) Ended(now time.Time) Lanes {
	return t.where(func(w window) bool { return !now.Before(w.lastStart) })
}

func (t timetable) where(holds func(window) bool) (lanes Lanes) {
	for lane, w := range t.windows {
		if holds(w) {
			lanes |= 1 << lane
		}
	}
	return lanes
}

// NextOpening returns when the next referendum opens, or the zero time.
func (t timetable) NextOpening(now time.Time) (next time.Time) {
	for _, w := range t.windows {
		if w.opens.After(now) {
			next = earlier(next, w.opens)
		}
	}
	return next
}

// NextChange returns when a lane will next open or end, or the zero time.
func (t timetable) NextChange(now time.Time) time.Time {
	next := t.NextOpening(now)
	for _, w := range t.windows {
		if w.lastStart.After(now) {
			next = earlier(next, w.lastStart)
		}
	}
	return next
}

// LastCall returns the earliest last call of some referenda.
func (t timetable) LastCall(lanes Lanes) (first time.Time) {
	for lane, w := range t.windows {
		if lanes.Has(lane) {
			first = earlier(first, w.lastCall)
		}
	}
	return first
}

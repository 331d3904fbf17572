package voter

import "time"

// A stopwatch measures a visit. It never runs backwards, and goes on while the device sleeps, as the monotonic
// clock does not on most systems. A voter who cast in time and then slept would otherwise be dated late.
type stopwatch struct {
	started time.Time
	slept   time.Duration
}

func (w *stopwatch) elapsed() time.Duration {
	now := time.Now()
	return w.read(now.Sub(w.started), now.Round(0).Sub(w.started))
}

// read takes how far the monotonic clock has moved, and how far the time of day.
func (w *stopwatch) read(awake, ofDay time.Duration) time.Duration {
	w.slept = max(w.slept, (ofDay - awake).Truncate(time.Second))
	return awake + w.slept
}

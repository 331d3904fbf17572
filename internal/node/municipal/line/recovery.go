package line

import (
	"slices"
	"time"

	"referendum/federation"
)

// This file keeps one rule: trouble of the office's own after a last call, however late, is followed by one untroubled
// way back. A hearing does not show that nobody is outside, since an outage of the voters' network may leave no
// sign. Such a voter had until the closing time to get through, and the office's trouble may have taken that from her.
//
// Until that way back is over the lane counts as not heard. So it takes voters' word, and only the hard
// stop closes it, with a mark. Package embargo keeps the other towns' counts back meanwhile.

// recovered returns when that way back is over. A step of the clocks moves no earlier trouble past a last call.
func (l *Line) recovered(call sharedCall) time.Duration {
	return l.lost.recovered(max(l.steadyOf(call.at), call.ahead))
}

// recovering returns the lanes in which it is not over.
func (l *Line) recovering() (lanes federation.Lanes) {
	for _, call := range l.hours.calls {
		if l.Host.Now() < l.recovered(call) {
			lanes |= call.lanes
		}
	}
	return lanes
}

// calmUntil returns until when the office must have been untroubled, to close a lane in which it has heard everyone.
func (l *Line) calmUntil(lane int) time.Time {
	call := slices.IndexFunc(l.hours.calls, func(c sharedCall) bool { return c.lanes.Has(lane) })
	return latest(l.Box.Closes(lane), l.timeOf(l.recovered(l.hours.calls[call])))
}

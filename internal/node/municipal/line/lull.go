package line

import (
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// This file weighs the word of voters who get through after a lull, and say that they were kept out in it.

// shutOut is the least that a voter has waited whose first two dials went unanswered.
const shutOut = 2*timing.Stagger - timing.Slack

// lullIsRecent reports whether the first whom it kept out may still be joining. Later, liars could point at any quiet moment.
func (l *Line) lullIsRecent() bool {
	return l.Host.Now() < l.blackout.lull.Ended+timing.DialWait+timing.Reach
}

// noteLull takes one that has just ended. A gap between latecomers must not hide the one that kept punctual voters out.
func (l *Line) noteLull(lull door.Trouble) {
	b, open := &l.blackout, l.office.Lanes()&^l.Box.Closed()
	if len(l.stays) > 0 {
		lull.Began = max(lull.Began, lull.Ended-timing.Unacked-timing.MostBeat) // a longer outage would have cost them their connections
	}
	if !l.lullIsRecent() || l.calledBy(l.timeOf(lull.Began), open) == l.calledBy(l.timeOf(b.lull.Began), open) {
		b.lull, b.against, b.keptOut = lull, len(l.stays), 0
	}
}

// noteNewcomer takes a voter's word for how long it has tried to get in. The first after an outage have not waited long,
// since they are those who still had a door to try. Whoever began earlier may have only dead dials left, and needs the whole way back.
func (l *Line) noteNewcomer(v *voter) {
	b, now := &l.blackout, l.Host.Now()
	waited := v.waited - v.pace.RoundTrip*7/2
	if l.inTime(v) != v.lanes {
		waited -= v.pace.RoundTrip * 3 / 2 // its door has had it join a second time
	}
	// One who began while others still got through has had trouble of its own.
	beganInLull := now-waited >= b.lull.Began-shutOut && now-waited <= b.lull.Ended-timing.Stagger
	if v.weighed || waited < shutOut || !beganInLull {
		return
	}
	// While the office owes time, its own trouble explains the wait.
	if !l.calm() || !l.lullIsRecent() || !l.lullMayBeOutage(v) {
		return
	}
	b.keptOut++
	// After a last call there is no time to wait for more of them.
	if b.keptOut > b.against && (b.keptOut >= fewestMissed || l.hours.called != 0) {
		l.lost.doubt(b.lull.Began-timing.Stagger, now) // dials that were made just before it have died in it
		l.unhear(b.lull.Began)
	}
}

// lullMayBeOutage reports whether a newcomer's word about it can count. The lull must have begun before the last call
// of each lane that was open then, and no such lane's closing time may have come, since counts can be out from then on.
func (l *Line) lullMayBeOutage(v *voter) bool {
	began, now := l.timeOf(l.blackout.lull.Began), l.now()
	for lane := range l.office.Lanes().All() {
		closes := l.Box.Closes(lane)
		if began.Before(closes) && (began.After(l.lastCall(lane)) || !now.Before(closes)) {
			return false
		}
		if v.lanes.Has(lane) && v.began.Before(l.opens(lane)) {
			return false // it has waited for the opening
		}
	}
	return true
}

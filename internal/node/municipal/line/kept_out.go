package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// This file weighs the word of newcomers that they were kept out.
//
// The first to get through after an outage have not waited long, since they are those who still had a door
// to try. Whoever began earlier may have only dead dials left, and needs the whole way back. So a short
// wait is a sign too, if it falls in a span in which the office heard nobody.

// shutOut is the least that a voter has waited whose first two dials went unanswered.
const shutOut = 2*timing.Stagger - timing.Slack

// A lull is a span in which no voter spoke. It may have been a blackout.
type lull struct {
	door.Trouble
	line    int // how many were connected in it
	keptOut int // how many say that they could not be
}

// over returns when the first whom it kept out have joined. Later, liars could point at any quiet moment.
func (u lull) over() time.Duration { return u.Ended + timing.DialWait + timing.Reach }

// noteLull notes the one that a voter's frame has just ended, if any.
func (l *Line) noteLull() {
	b, now := &l.blackout, l.Host.Now()
	next := lull{Trouble: door.Trouble{Began: max(b.spoke, b.elected), Ended: now}, line: max(b.line, len(l.stays))}
	if b.line = 0; now-next.Began < shutOut {
		return
	}
	if len(l.stays) < witnesses && now-b.manned >= shutOut {
		next.Began, next.line = max(next.Began, b.manned), len(l.stays)
	}
	if next.line > 0 {
		next.Began = max(next.Began, now-timing.Unacked-timing.MostBeat) // a longer one would have cost the line its connections
	}
	// A gap between latecomers must not hide the one that kept punctual voters out.
	open := l.office.Lanes() &^ l.Box.Closed()
	if now >= b.lull.over() || l.calledBy(l.timeOf(next.Began), open) == l.calledBy(l.timeOf(b.lull.Began), open) {
		b.lull = next
	}
}

// hearNewcomer takes the word of a voter who was admitted before the closing time for how long it tried to get in.
func (l *Line) hearNewcomer(v *voter) {
	lanes := v.lanes &^ l.hours.overdue
	if lanes == 0 {
		return
	}
	waited := v.waited - v.pace.RoundTrip*5/2
	if l.inTime(v) != v.lanes {
		waited -= v.pace.RoundTrip * 3 / 2 // its door has had it join a second time
	}
	if slices.ContainsFunc(slices.Collect(v.lanes.All()), func(lane int) bool { return v.began.Before(l.opens(lane)) }) {
		waited = 0 // it came before the opening
	}
	if l.explainLull(waited, lanes); l.inTime(v)&lanes != 0 {
		l.hearRumour(waited)
	}
}

// explainLull has the office wait for the others once a few say that they were kept out in the last lull. It
// goes on taking a voter's word after the closing time only if they outnumber its line, and so it cannot know better.
func (l *Line) explainLull(waited time.Duration, lanes federation.Lanes) {
	u, now := &l.blackout.lull, l.Host.Now()
	if waited < shutOut || now-waited > u.Ended-timing.Stagger || now >= u.over() || !l.madeUp() {
		return
	}
	u.keptOut++
	// After a last call there is no time to wait for more of them.
	believed := u.keptOut > u.line && (u.keptOut >= witnesses || l.hours.called != 0)
	began, open := l.timeOf(u.Began), l.office.Lanes()&^l.Box.Closed()
	since := u.Began - timing.Stagger // for dials that were made just before it, and died in it
	if (believed || u.keptOut == witnesses) && l.calledBy(began, lanes) != 0 {
		l.spreadRumour(since)
	}
	if believed && l.calledBy(began, open) == open { // time is made up in every lane, whichever they want
		l.doubtHearing(began)
		l.makeUp(since)
	}
}

// hearRumour has the office wait for the others if a few in a row were kept out for long, lull or not.
func (l *Line) hearRumour(waited time.Duration) {
	b := &l.blackout
	if waited < timing.DialWait || !l.calm() {
		b.keptOut = b.keptOut[:0]
	} else if b.keptOut = append(b.keptOut, l.Host.Now()-waited); len(b.keptOut) == witnesses {
		l.spreadRumour(slices.Min(b.keptOut))
	}
}

func (l *Line) spreadRumour(since time.Duration) {
	b := &l.blackout
	b.keptOut = b.keptOut[:0]
	b.rumour.Add(door.Trouble{Began: since, Ended: l.Host.Now()}, l.breadth())
	l.expect(timing.Regather)
}

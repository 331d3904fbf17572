package line

import (
	"time"

	"referendum/internal/shutting"
	"referendum/internal/timing"
)

// This file weighs the word of voters who get through after a lull, and say that they were kept out in it.

// shutOut is the least that a voter has waited whose first two dials went unanswered.
const shutOut = 2*timing.Stagger - timing.Slack

// firstBack is how long after an outage the first whom it kept out have joined.
const firstBack = timing.DialWait + timing.Reach

// lullIsRecent reports whether the first whom it kept out may still be joining. Later, liars could point at any quiet moment.
func (l *Line) lullIsRecent() bool {
	return l.Host.Now() < l.blackout.lull.To+firstBack
}

// noteLull takes one that has just ended. A gap between latecomers must not hide the one that kept punctual voters out.
func (l *Line) noteLull(now time.Duration) {
	b, open := &l.blackout, l.office.Lanes()&^l.Box.Closed()
	lull := shutting.Interruption{From: l.evening.spoke - b.onItsWay, To: now}
	if len(l.stays) > 0 {
		lull.From = max(lull.From, lull.To-timing.Unacked-timing.MostBeat) // a longer outage would have cost them their connections
	}
	if !l.lullIsRecent() || l.calledBy(l.timeOf(max(lull.From, l.evening.spoke)), open) == l.calledBy(l.timeOf(b.lull.From), open) {
		b.lull, b.against, b.keptOut = lull, len(l.stays), 0
		b.believed.SetInt64(0)
	}
}

// noteRedial takes back a connection that only seemed to outlive the lull: its voter has had to make another.
func (l *Line) noteRedial(v *voter) {
	b, c := &l.blackout, l.callers[v.index]
	if c == nil || !l.lullIsRecent() {
		return
	}
	if old := c.last; !old.replaced && old.joined < b.lull.To && l.connected(old) && old.request != v.request {
		old.replaced = true
		if b.against--; b.keptOut > 0 {
			l.judgeLull()
		}
	}
}

// noteNewcomer takes a voter's word for how long it has tried to get in. The first after an outage have not waited long,
// since they are those who still had a door to try. Whoever began earlier may have only dead dials left, and needs the whole way back.
func (l *Line) noteNewcomer(v *voter) {
	b, now, waited := &l.blackout, l.Host.Now(), l.keptOutFor(v)
	// A dead door explains a short wait, and one who began while others still got through may have had trouble of its own.
	isFaint := waited < shutOut || now-waited < b.lull.From-shutOut
	if v.weighed || now-waited > b.lull.To-timing.Stagger || isFaint && !l.believesFaintSigns() {
		return
	}
	if l.troubleExplainsLull() || !l.lullIsRecent() || !l.lullMayBeOutage(v) || b.believed.Bit(v.index) != 0 {
		return
	}
	b.believed.SetBit(&b.believed, v.index, 1)
	b.keptOut++
	l.judgeLull()
}

// noteAskingAgain takes that word from a voter who comes after a lull for an answer that she has missed. She is no newcomer to the line.
func (l *Line) noteAskingAgain(v *voter) {
	if l.lullIsRecent() && v.lanes&l.Box.Spent(v.index) != 0 && !v.weighed {
		l.noteNewcomer(v)
		v.weighed = true
	}
}

// judgeLull takes it for an outage if more say so than have outlived it. After the closing time, it takes as many as show any other outage.
func (l *Line) judgeLull() {
	isOverdue := l.office.Lanes()&^(l.Box.Closed()|l.hours.overdue) == 0
	if b := &l.blackout; b.keptOut > b.against && (!isOverdue || b.keptOut >= fewestMissed) {
		// Dials that were made just before it have died in it. Nobody knows how much of a longer lull was an outage.
		evening := l.steadyOf(l.watchedFrom(l.office.Lanes() &^ l.Box.Closed()))
		l.interrupt(shutting.Reported, max(b.lull.From-timing.Stagger, evening))
	}
}

// troubleExplainsLull reports whether it has ended with trouble that the office is still making up.
func (l *Line) troubleExplainsLull() bool {
	return !l.calm() && (!l.troubles.known || l.blackout.lull.To-firstBack < l.lastOutage().To)
}

// lullMayBeOutage reports whether a newcomer's word about it can count. That takes a lane whose doors
// are open, and the lull must have begun before the last call of each such lane.
func (l *Line) lullMayBeOutage(v *voter) bool {
	ahead := l.office.Lanes() &^ (l.Box.Closed() | l.barred())
	return v.lanes&ahead != 0 && l.calledBy(l.timeOf(l.blackout.lull.From), ahead) == ahead && !l.awaitedOpening(v)
}

// awaitedOpening reports whether that explains a voter's wait.
func (l *Line) awaitedOpening(v *voter) bool {
	return v.lanes&l.manifest.UnopenedAt(l.Signer.ID().Office, v.began) != 0
}

// keptOutFor returns for how much longer a newcomer has tried to get in, by its word, than its line explains.
func (l *Line) keptOutFor(v *voter) time.Duration {
	dating := v.dating
	if l.inTime(v) != v.lanes {
		dating = max(dating, v.pace.RoundTrip*3/2) // its door has had it join a second time
	}
	return v.waited - v.pace.RoundTrip*7/2 - dating
}

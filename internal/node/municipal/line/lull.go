package line

import (
	"math/big"
	"time"

	"referendum/internal/shutting"
	"referendum/internal/timing"
)

// This file weighs the word of voters who get through after a lull, and say that they were kept out in it.

// shutOut is the least that a voter has waited whose first two dials went unanswered.
const shutOut = 2*timing.Stagger - timing.Slack

// firstBack is how long after an outage the first whom it kept out have joined.
const firstBack = timing.DialWait + timing.Reach

// witnesses are voters who say the same. None counts twice.
type witnesses struct {
	places big.Int // a bit for each place on the roll
	count  int
}

// add reports whether a voter is new among them.
func (w *witnesses) add(index int) bool {
	if w.places.Bit(index) != 0 {
		return false
	}
	w.places.SetBit(&w.places, index, 1)
	w.count++
	return true
}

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
		b.lull, b.against, b.keptOut, b.delayed = lull, len(l.stays), witnesses{}, witnesses{}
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
		b.against--
		l.judgeLull(&b.delayed, l.suspect)
		l.judgeLull(&b.keptOut, l.interrupt)
	}
}

// noteNewcomer takes a voter's word for how long it has tried to get in. The first after an outage have not waited long,
// since they are those who still had a door to try. Whoever began earlier may have only dead dials left, and needs the whole way back.
func (l *Line) noteNewcomer(v *voter) {
	b, now, waited := &l.blackout, l.Host.Now(), l.keptOutFor(v)
	whole := waited + min(v.pace.RoundTrip, timing.Stagger/3) // keptOutFor leaves a round trip to spare, which must not hide a dial
	// On a slow line a short wait shows nothing, since one more round trip takes as long as a lost dial.
	if v.weighed || now-whole > b.lull.To-timing.Stagger+timing.Slack || whole < min(v.pace.RoundTrip, shutOut) {
		return
	}
	// One who began while others still got through may have had trouble of her own, or be on her way back from an earlier report.
	isEarly := now-waited < b.lull.From-timing.DialWait
	if isEarly && now < l.backFrom(l.last(shutting.Reported)) {
		return
	}
	isFaint := isEarly || whole < shutOut // a dead door explains a short wait
	if l.troubleExplainsLull() || !l.lullIsRecent() || !l.lullMayBeOutage(v, isFaint) {
		return
	}
	if b.delayed.add(v.index) {
		l.judgeLull(&b.delayed, l.suspect)
	}
	if !isFaint && b.keptOut.add(v.index) {
		l.judgeLull(&b.keptOut, l.interrupt)
	}
}

// noteAskingAgain takes that word from a voter who is no newcomer to the line. She comes after a
// lull for an answer that she has missed, or has been away for longer than a failed door explains.
func (l *Line) noteAskingAgain(v *voter) {
	c := l.callers[v.index]
	wasAway := c != nil && !l.connected(c.last) && l.Host.Now()-c.last.spoke > l.wayBack(v)
	if l.lullIsRecent() && (wasAway || v.lanes&l.Box.Spent(v.index) != 0) && !v.weighed {
		l.noteNewcomer(v)
		v.weighed = true
	}
}

// judgeLull takes it for an outage if more say so than have outlived it. After the closing time, it takes as many as show any other outage.
func (l *Line) judgeLull(by *witnesses, enter func(sign, shutting.Cause, time.Duration)) {
	b, open := &l.blackout, l.office.Lanes()&^l.Box.Closed()
	if by.count > max(b.against, fewestMissed)+tooManyToFeign {
		return // with so many back the outage is over, and those behind them are only on their way back
	}
	if isOverdue := open&^l.hours.overdue == 0; by.count > max(b.against, 0) && (!isOverdue || by.count >= fewestMissed) {
		// Dials that were made just before it have died in it. Nobody knows how much of a longer lull was an outage.
		enter("voters tell of a lull", shutting.Reported, max(b.lull.From-timing.Stagger, l.steadyOf(l.watchedFrom(open))))
	}
}

// troubleExplainsLull reports whether it has ended with trouble that the office is still making up.
func (l *Line) troubleExplainsLull() bool {
	return !l.calm() && (!l.troubles.known || l.blackout.lull.To-firstBack < l.lastOutage().To)
}

// lullMayBeOutage reports whether a newcomer's word about it can count. That takes a lane whose doors
// are open, and the outage must have begun before the last call of each such lane. It has if the lull did, or if it has kept out a
// newcomer who began in time for that lane. A slow voter's last frames can still arrive when new dials already fail.
func (l *Line) lullMayBeOutage(v *voter, isFaint bool) bool {
	ahead := l.office.Lanes() &^ (l.Box.Closed() | l.barred())
	inTime := l.calledBy(l.timeOf(l.blackout.lull.From), ahead)
	if !isFaint {
		inTime |= l.calledBy(v.began, v.lanes&ahead)
	}
	return v.lanes&ahead != 0 && inTime == ahead && !l.awaitedOpening(v)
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

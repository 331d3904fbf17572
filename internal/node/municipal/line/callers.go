package line

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file remembers who has asked in time and has no ballot in the log. A close waits for
// those who may be on their way back, and lists the rest. The next leader has only the requests
// that waiters.go has logged. Whoever stays asks it again, or leaves a notice if it has closed.

// A caller is a credential that is connected, held, or owed a lane.
type caller struct {
	joins   []*voter         // those that a close must list. There are several only if devices ask for different lanes
	last    *voter           // the one that it is taken to be using
	met     federation.Lanes // in which it came while a voter's word was taken
	logged  federation.Lanes // for which the log has a request that is known to be genuine
	excuses int              // how often it has been waited for after a last call
}

// maxJoins is how many are kept of a credential, and maxExcuses how often a close waits for it.
const maxJoins, maxExcuses = 4, 8

func (l *Line) callerOf(v *voter) *caller {
	if l.callers[v.index] == nil {
		l.callers[v.index] = &caller{last: v}
	}
	return l.callers[v.index]
}

// register notes a new join. It takes the place of those that it covers.
func (l *Line) register(v *voter) {
	v.checked = l.callers[v.index] != nil
	c := l.callerOf(v)
	isTwin := l.connected(c.last) && c.last.request == v.request // a slow voter dials several doors, and keeps the first
	if l.present[v.index] == nil && !isTwin {
		c.last = v
	}
	c.met |= l.office.Lanes()&^l.barred() | l.Box.Waited(v.index) | l.undated[v.index].lanes
	delete(l.undated, v.index)
	c.joins = slices.DeleteFunc(c.joins, func(earlier *voter) bool { return l.unlisted(earlier)&^l.unlisted(v) == 0 })
	c.joins = append(c.joins[:min(len(c.joins), maxJoins-1)], v)
}

// met returns the lanes in which a voter came while its word was taken.
func (l *Line) met(v *voter) federation.Lanes {
	if c := l.callers[v.index]; c != nil {
		return c.met
	}
	return 0
}

// mayCast returns the lanes in which a place on the roll can still get a ballot into the log.
func (l *Line) mayCast(index int) federation.Lanes {
	if l.Box.Cheated(index) {
		return 0
	}
	return l.Box.EntitledIn(index) &^ l.Box.Settled(index)
}

// unlisted returns the lanes in which a join is still to be served or listed.
func (l *Line) unlisted(v *voter) federation.Lanes {
	return l.inTimeFor(v, v.claims) & l.mayCast(v.index)
}

// owed returns the lanes that stay open for a voter.
func (l *Line) owed(v *voter) federation.Lanes {
	if l.unreliable(v) {
		return 0
	}
	return l.inTime(v) & l.met(v) & l.mayCast(v.index) &^ v.tardy
}

// outstayed returns the lanes that have had timing.Doubt since their closing time, and since they made up all lost time.
// A join that comes then is served if the lane is still open, but does not keep it so, or credentials could do that in turn.
func (l *Line) outstayed() (lanes federation.Lanes) {
	for lane := range l.hours.overdue.All() {
		if l.Host.Now()-timing.Doubt >= max(l.steadyOf(l.Box.Closes(lane)), l.ledger.owedUntil(timing.SlowLine)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// release notes that a voter has gone. It has no claim to a lane that has yet to open.
func (l *Line) release(v *voter) {
	v.claims, v.offer = v.claims&l.hours.opened, nil
	c := l.callers[v.index]
	if c == nil {
		return
	}
	c.joins = slices.DeleteFunc(c.joins, func(join *voter) bool { return l.unlisted(join) == 0 })
	if len(c.joins) > 0 {
		l.waiters.left = append(l.waiters.left, v.index)
	}
	if len(c.joins) == 0 && (c.last == v || c.last.state == gone) {
		delete(l.callers, v.index)
	}
}

// unserved returns the requests of each voter who asked any leader for a lane in time and has no token in it:
// several, if a door may have forged one. Their order is one that a simulation can replay.
func (l *Line) unserved(lane int) (requests []federation.Request) {
	byPlace := l.Box.Waiters(lane)
	for index, c := range l.callers {
		for _, v := range c.joins {
			switch {
			case !l.unlisted(v).Has(lane):
			case v.checked:
				byPlace[index] = []federation.Request{v.request}
			case !slices.Contains(byPlace[index], v.request):
				byPlace[index] = append(byPlace[index], v.request)
			}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(byPlace)) {
		if l.mayCast(index).Has(lane) {
			requests = append(requests, byPlace[index]...)
		}
	}
	return requests
}

// An absence is a voter who may be on the way back for some lanes, until some time.
type absence struct {
	lanes federation.Lanes
	until time.Duration
}

// hearDating takes a door's word that it has a voter whose date is in doubt. That voter counts as met from now on,
// so the time that its door takes to make sure costs it nothing.
func (l *Line) hearDating(body []byte) {
	r := wire.NewReader(body)
	index, now := r.U32(), l.now()
	if r.Done() != nil || index >= l.Roll.Len() || l.timeIsOld() {
		return
	}
	l.keepTime(now)
	l.undated[index] = absence{l.undated[index].lanes | l.office.Lanes()&^l.barred(), l.Host.Now() + timing.Reach}
}

// awaitsDate reports whether a door still has such a voter for a lane.
func (l *Line) awaitsDate(lane int) bool {
	for index, a := range l.undated {
		if l.Host.Now() < a.until && (a.lanes & l.mayCast(index) &^ l.outstayed()).Has(lane) {
			return true
		}
	}
	return false
}

// wayBack returns how long a voter takes to notice that its door has failed, and to join by another.
func (l *Line) wayBack(v *voter) time.Duration {
	return timing.WayBack(timing.Unnoticed, l.ledger.breadth) + timing.Detour(v.pace.RoundTrip)
}

// await keeps a close waiting for a voter whose stay has ended, for so long.
func (l *Line) await(v *voter, wait time.Duration) {
	owed := l.owed(v)
	if !l.nearsLastCall(owed) || l.callers[v.index].excuses == maxExcuses {
		return
	}
	if owed&l.hours.called != 0 {
		l.callers[v.index].excuses++
	}
	a := l.awaited[v.index]
	l.awaited[v.index] = absence{a.lanes | owed, max(a.until, l.Host.Now()+wait)}
}

// hasStayed reports whether a voter has been here since last call, as a page is through a reload, and not everyone is heard yet.
func (l *Line) hasStayed(v *voter) bool {
	stayed := l.calledBy(v.began.Add(-timing.Slow), v.lanes)
	if v.page {
		stayed = l.inTime(v)
	}
	return stayed&^l.heard() != 0
}

// excuse is await where the fault may be the voter's. The whole wait is only for one who has
// stayed. Otherwise every busy office would close late for a last dropout.
func (l *Line) excuse(v *voter, wait time.Duration) {
	l.excuseUntil(v, wait, v.spoke+timing.MostSilence)
}

// excuseSilent is the same for a voter who has left a call unanswered. If it is there, it joins again as it is told to. If its
// connection has died, it dials once it has missed a beat. That takes the longest only after earlier silences, and a visit that has just begun has had none.
func (l *Line) excuseSilent(v *voter, wait time.Duration) {
	back := v.spoke + timing.MostSilence
	if visit := v.waited + v.called - v.joined; l.cameBackLate(v) {
		patience := timing.Silence(visit)
		if v.waited >= timing.Silence(0) {
			patience += visit
		}
		back = min(back, v.called+patience+4*v.pace.RoundTrip+timing.Slack)
	}
	l.excuseUntil(v, wait, back)
}

// cameBackLate reports whether a voter is in time only by the ticket of an earlier visit.
func (l *Line) cameBackLate(v *voter) bool {
	return l.inTime(v) == v.lanes && l.calledBy(v.began.Add(-timing.Slow), v.lanes) == 0
}

// isUnbidden reports whether a new join is of a voter who has come back after the closing
// time, and for whom nobody was waiting. It finds its lanes open only for the sake of others.
func (l *Line) isUnbidden(v *voter) bool {
	awaited := l.Host.Now() < max(l.awaited[v.index].until, l.housemateBy)
	return l.hours.overdue != 0 && v.lanes&^l.barred() == 0 && l.cameBackLate(v) && !awaited && l.present[v.index] == nil
}

// excuseUntil is excuse for a voter who is back by some time, if it has only lost its connection.
func (l *Line) excuseUntil(v *voter, wait, back time.Duration) {
	if v.unbidden { // or each dropout whom the wait for another has let in could begin the next wait
		back = 0
	}
	if !l.hasStayed(v) {
		wait = max(back-l.Host.Now(), v.pace.Allowed()+timing.Resent) + timing.Detour(v.pace.RoundTrip)
	}
	l.await(v, wait)
}

// busy reports whether a voter who is owed a lane is connected or awaited.
func (l *Line) busy(lane int) bool {
	for _, v := range l.stays {
		if l.inTime(v).Has(lane) && l.owed(v).Has(lane) {
			return true
		}
	}
	// Nobody's time runs out while the office may be keeping it out, or another vote of its page may be ahead of it.
	now := l.Host.Now()
	if now >= max(l.ledger.due(l.steadyOf(l.lastCall(lane)), 0), l.housemateBy) {
		maps.DeleteFunc(l.awaited, func(_ int, a absence) bool { return now >= a.until })
	}
	for index, a := range l.awaited {
		if (a.lanes & l.mayCast(index)).Has(lane) {
			return true
		}
	}
	return false
}

// awaitHousemate notes that another vote of a page may be behind one that has been admitted, since a browser
// connects them one after another. Only if the office has kept that page out is the word of one that it has not met still taken.
func (l *Line) awaitHousemate(v *voter) {
	owed := l.owed(v)
	if !v.shared || !l.nearsLastCall(owed) {
		return
	}
	g := &l.ledger
	l.housemateBy = max(l.housemateBy, l.Host.Now()+timing.Housemate(v.pace.RoundTrip, g.breadth))
	if owed&^l.heard() != 0 && g.owedUntil(timing.SlowLine) > l.steadyOf(l.firstLastCall(owed)) {
		g.doubtedBefore = max(g.doubtedBefore, l.housemateBy)
	}
}

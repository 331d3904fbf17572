package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// This file sees to it that a voter loses nothing by the time that its door takes to be sure of its date. From its first
// join on it counts as met, keeps its lanes open, and can show an outage.

// An undated voter has been asked by its door for another join.
type undated struct {
	first *voter           // its first join, which is in no line
	met   federation.Lanes // in which a voter's word was taken when it came
	seen  time.Duration    // when a door last said that it has the voter
}

// takeDating takes a door's word that it still has such a voter.
func (l *Line) takeDating(from int, body []byte) {
	a, err := door.ParseArrival(body)
	now := l.now()
	if err != nil || l.timeIsOld() || !l.genuine(from, &a) {
		return
	}
	if l.present[a.Voter] != nil {
		return // a slow voter dials several doors, and another has dated it
	}
	l.keepTime(now)
	u := l.undated[a.Voter]
	if u == nil {
		u = &undated{first: l.newVoter(stay{door: from}, &a), met: l.office.Lanes() &^ l.barred()}
		l.undated[a.Voter], l.stale = u, true
		u.first.lanes &= u.met
		l.weighEarly(u.first)
	}
	u.first.door, u.seen = from, l.Host.Now()
}

// weighEarly takes a first join's word on a lull. One that seems late may not tell of all its wait, so the next counts.
func (l *Line) weighEarly(v *voter) {
	over := l.Box.Closed() | l.hours.overdue&^l.inTime(v)
	v.lanes &= l.mayCast(v.index) &^ over
	if v.lanes != 0 && l.inTime(v) == v.lanes && l.seen.Bit(v.index) == 0 {
		l.noteVoter(v)
		l.noteNewcomer(v)
		v.weighed = true
	}
}

// endDating hands that standing over to a voter's dated join.
func (l *Line) endDating(v *voter, c *caller) {
	if u := l.undated[v.index]; u != nil {
		c.met, v.weighed = c.met|u.met, u.first.weighed
		if v.joined < u.seen+timing.Reach { // or else it has been away meanwhile
			v.dating = v.joined - u.first.joined
		}
		delete(l.undated, v.index)
	}
}

// loseUndated counts such a voter as missing, once a door says that its packets have stopped.
func (l *Line) loseUndated(from, index int) {
	if u := l.undated[index]; u != nil && u.first.door == from && u.first.lanes&l.mayCast(index) != 0 {
		l.miss(index, loss{ending: stopped, door: from, company: len(l.stays) + 1}, max(l.Host.Now()-noticing, u.first.joined))
	}
}

// awaitedDate reports whether at some time, or since, a door had such a voter for a lane, or one who seemed punctual may have been on the way back.
func (l *Line) awaitedDate(lane int, since time.Duration) bool {
	for index, u := range l.undated {
		wait := timing.Reach
		if l.inTime(u.first).Has(lane) {
			wait = l.wayBack(u.first)
		}
		if since < u.seen+wait && (u.met & l.mayCast(index) &^ l.outstayed()).Has(lane) {
			return true
		}
	}
	return false
}

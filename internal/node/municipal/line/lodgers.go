package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
)

// This file takes a voter from being asked to lodge until the log has its lodgements. The
// voter is present all that time, so no run seats its credential, and no lodgement voids a run.

// lodgers are those whose lodgements are on their way into the log. One entry is at a time.
type lodgers struct {
	next     []*voter // wait for an entry
	entering []*voter // are in the one that is being checked or has been proposed
	pacer    pacer
	behind   []*voter    // are to hear what the log makes of an earlier join's lodgements
	asks     map[int]int // by place on the roll: how often it has been asked since it last lodged
}

// freeAsks is how often a voter may be asked in vain, and still be waited for.
const freeAsks = 4

// unreliable reports whether a voter has been asked in vain more often than that.
func (l *Line) unreliable(v *voter) bool { return l.lodgers.asks[v.index] > freeAsks }

// forgive gives a voter all its chances again who is back by last call after a long time. Trouble in the morning must not cost the wait at the close.
func (l *Line) forgive(v *voter) {
	if c := l.callers[v.index]; c != nil && v.joined-v.waited-c.last.joined > timing.LongWait && l.calledBy(v.began, v.lanes) != 0 {
		delete(l.lodgers.asks, v.index)
	}
}

// ask tells a waiting voter to lodge in those of some lanes that it wants, if there are any.
func (l *Line) ask(v *voter, open federation.Lanes) {
	if v.lanes&open == 0 {
		return
	}
	l.become(v, asked)
	v.lodges, v.askedFor, v.summoned, v.company = true, v.lanes&open, l.Host.Now(), len(l.stays)
	l.note(door.Tell, protocol.Lodge{Lanes: v.askedFor, Withdrawn: l.Box.Refused(v.index)}.Frame(), v)
	wait := l.lodgingTime(v)
	if short := l.timeAtClose(v); short < wait {
		wait, l.pastOf(v).hurried = short, true
	} else {
		l.lodgers.asks[v.index]++
	}
	l.awaitLodgements(v, wait, l.Host.Now()+timing.Forgotten)
}

// timeAtClose returns a shorter time for a voter who has left before, and whose silence would hold up the totals. It is no loss to
// one who is only slow, or whose frame was lost: that voter joins again, and then has its whole time and all its chances.
func (l *Line) timeAtClose(v *voter) time.Duration {
	if p := l.pasts[v.index]; !l.cameBackLate(v) || p != nil && p.hurried {
		return never
	}
	closes := l.firstLastCall(v.askedFor).Add(l.manifest.Mixing.LastCall)
	// A thin line can use the time that is allowed for a lost packet, now and for the next join.
	needed := v.usualLodging() + max(l.thinLodging(v)-2*timing.Resent, 0)
	return max(needed, closes.Sub(l.now())-v.pace.Allowed()-timing.Resent)
}

// usualLodging returns how long a voter takes for its lodgements if at most a packet is lost.
func (v *voter) usualLodging() time.Duration {
	const answersWork = 5 // a device computes no longer for a lodgement than for so many answers
	return v.pace.Allowed() + time.Duration(answersWork*v.askedFor.Len())*v.pace.Work + timing.Resent
}

// lodgingTime returns how long a voter has for its lodgements. It holds nobody else up, so it is taken
// to have the thinnest line, and it gets more each time.
func (l *Line) lodgingTime(v *voter) time.Duration {
	return v.pace.Allowed() + l.thinLodging(v) + timing.Stall<<min(l.lodgers.asks[v.index], freeAsks)
}

// thinLodging returns how long a voter's lodgements take on that line.
func (l *Line) thinLodging(v *voter) time.Duration {
	size := 0
	for _, referendum := range l.office.ReferendaOf(v.askedFor) {
		size += federation.RequestSize + lodging.DepositSize(record.Choices(l.manifest, referendum))
	}
	return time.Duration(size) * time.Second / timing.ThinnestLine
}

// awaitLodgements gives a voter so long. While the office itself is in trouble it gives more, up to a
// limit: the lodgements may be lying unread, and to have them sent again would add to its load.
func (l *Line) awaitLodgements(v *voter, wait, limit time.Duration) {
	due := l.Host.Now() + wait
	v.stopAsking = l.Host.After(wait, func() {
		now := l.Host.Now()
		if inTrouble := !l.calm() || now-due >= timing.Tick; inTrouble && now < limit {
			l.awaitLodgements(v, timing.Stall, limit)
		} else {
			l.giveUpAsking(v)
		}
	})
}

// giveUpAsking has a voter join again whose lodgements have not come. A frame may have been lost.
func (l *Line) giveUpAsking(v *voter) {
	l.excuseSilent(v, l.wayBack(v))
	l.endStay(door.Restart, nil, v)
	l.stale = true
}

// coming counts the lodgements that a lane's pool can expect. One who has failed before, or is late, is not relied on.
func (l *Line) coming(lane int) (lodgements int) {
	for _, v := range l.present {
		expected := v.state == asked && l.lodgers.asks[v.index] == 1 && l.Host.Now() < v.summoned+v.usualLodging()
		if v.askedFor.Has(lane) && (v.state == handedIn || expected) {
			lodgements++
		}
	}
	return lodgements
}

// handIn takes the frame of a voter who has been asked. Its lodgements are checked with the next entry's.
func (l *Line) handIn(v *voter, frame []byte) {
	kind, body := protocol.Split(frame)
	if kind != protocol.KindLodgements {
		return // a link has repeated its answer to a run
	}
	sent, err := protocol.ParseLodgements(body)
	foreign := slices.ContainsFunc(sent.Each, func(g lodging.Lodgement) bool { return g.Credential != v.request.Credential })
	if err != nil || foreign || sent.Lanes&^v.askedFor != 0 {
		l.dismiss(v, protocol.Refusal{Code: protocol.Malformed})
		return
	}
	l.noteVoter(v)
	l.keepTime(l.now())
	v.lanes &^= v.askedFor &^ sent.Lanes
	v.unsure, v.lodgements, l.stale = true, nil, true
	for i, lane := range slices.Collect(sent.Lanes.All()) {
		if l.taking().Has(lane) {
			v.lodgements = append(v.lodgements, ballotbox.Lodgement{Lane: lane, Lodgement: sent.Each[i]})
		}
	}
	v.askedFor = sent.Lanes & l.taking()
	if v.askedFor == 0 {
		l.readmit([]*voter{v})
		return
	}
	l.become(v, handedIn)
	l.lodgers.next = append(l.lodgers.next, v)
	l.lodgers.pacer.add(v.entryDue(), l.Host.Now())
}

// entryDue returns by when the entry must begin that gives a lodger its receipts in time.
func (v *voter) entryDue() time.Duration {
	wayBack := v.pace.RoundTrip/2 + time.Duration(v.askedFor.Len())*v.pace.Work
	return v.joined - v.waited + timing.LodgeWithin - wayBack
}

// handedIn returns the lanes in which the lodgements of a place on the roll are on their way into the log.
func (l *Line) handedIn(index int) federation.Lanes {
	if v := l.present[index]; v != nil && v.state == handedIn {
		return v.askedFor
	}
	return 0
}

// enterLodgements begins an entry if one is due. Its lodgements are checked outside the turn, so that false ones take no room in the log.
func (l *Line) enterLodgements() {
	g := &l.lodgers
	if len(g.next) == 0 || len(g.entering) > 0 {
		return
	}
	// A pool's floor, a backlog and a close are each worth an entry at once.
	hurry := l.completesFloor() || len(g.next) >= l.manifest.Mixing.Batch || l.hours.overdue != 0
	if wait := g.pacer.next() - l.Host.Now(); wait > 0 && !hurry {
		l.wakeIn(wait)
		return
	}
	var lodgements []ballotbox.Lodgement
	for len(g.next) > 0 && len(lodgements)+len(g.next[0].lodgements) <= ballotbox.MaxLodgements {
		lodgements = append(lodgements, g.next[0].lodgements...)
		g.entering, g.next = append(g.entering, g.next[0]), g.next[1:]
	}
	g.pacer.began(len(g.entering), l.Host.Now())
	for _, v := range g.next {
		g.pacer.add(v.entryDue(), l.Host.Now())
	}
	var isTrue []bool
	l.Host.Check(func() { isTrue = l.Box.CheckLodgements(lodgements) }, func() { l.proposeLodgements(isTrue) })
}

// completesFloor reports whether the next entry would bring a pool to its floor, for which all its held voters wait.
func (l *Line) completesFloor() bool {
	belowFloor := l.Box.BelowFloor()
	if belowFloor == 0 {
		return false
	}
	var next census
	for _, v := range l.lodgers.next {
		next.add(v.askedFor, 1)
	}
	for lane := range belowFloor.All() {
		if l.Box.Pool(lane).Held+next[lane] >= l.manifest.Mixing.Floor {
			return true
		}
	}
	return false
}

// proposeLodgements proposes those of the voters whose lodgements are all true, and refuses the others.
func (l *Line) proposeLodgements(isTrue []bool) {
	var honest []*voter
	var lodgements []ballotbox.Lodgement
	for _, v := range l.lodgers.entering {
		own := isTrue[:len(v.lodgements)]
		isTrue = isTrue[len(own):]
		if slices.Contains(own, false) {
			l.dismiss(v, protocol.Refusal{Code: protocol.Malformed})
			l.become(v, gone)
		} else {
			honest, lodgements = append(honest, v), append(lodgements, v.lodgements...)
		}
		v.lodgements = nil
	}
	l.lodgers.entering = honest
	if len(honest) == 0 {
		l.Lodged(nil)
		return
	}
	entry := ballotbox.LodgeEntry(lodgements)
	l.Box.TrustLodgements(entry)
	l.propose(entry)
}

// Lodged says that the log has the entry of lodgements that was on its way, with this docket or none.
// Its voters are admitted anew, and so hear what the log says of them.
func (l *Line) Lodged(docket *ballotbox.Docket) {
	g := &l.lodgers
	voters := slices.Concat(g.entering, g.behind)
	for _, v := range g.entering {
		delete(g.asks, v.index)
		l.noteLed(v)
	}
	g.entering, g.behind = nil, nil
	if docket != nil {
		l.signDocket(docket, true)
	}
	l.readmit(voters)
	l.wakeHeld()
}

// isLodging reports whether a lane's close would cut off a lodgement: one on its way into the log
// or, before the hard stop, one that a voter has been asked for.
func (l *Line) isLodging(lane int) bool {
	for _, v := range l.present {
		awaited := v.state == asked && !(l.hours.stopped | v.tardy).Has(lane) && !l.unreliable(v)
		if v.askedFor.Has(lane) && (v.state == handedIn || awaited) {
			return true
		}
	}
	return false
}

package line

import (
	"maps"
	"slices"
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file finds the outages that no replica suffers: those of the way from the voters to the office.
// Either voters go missing together, or those who get through after a lull say that they were kept out.

// A blackout is what a leader knows of that way. All times are on the host's clock.
type blackout struct {
	elected time.Duration
	missing missing
	named   []int // those whom the other replicas were last told to expect
	namedAt time.Duration

	spoke   time.Duration // when a voter last did
	lull    door.Trouble  // the last span in which none did
	against int           // how many connections have outlived it
	keptOut int           // how many newcomers say that they could make none in it
}

// hearVoter notes a frame from a voter.
func (l *Line) hearVoter(v *voter) {
	b, now := &l.blackout, l.Host.Now()
	l.noteOutage()
	b.missing.hear(v.index)
	if b.missing.certain && b.missing.judgeAt == 0 {
		b.missing.judgeAt = now + timing.Tick
	}
	if now-b.spoke >= shutOut {
		l.noteLull(door.Trouble{Began: b.spoke, Ended: now})
	}
	b.spoke, v.spoke = now, now
}

// lose counts a voter as missing, unless it has come back already or has no reason to.
func (l *Line) lose(v *voter, how ending) {
	c, now := l.callers[v.index], l.Host.Now()
	if c == nil || c.last != v || !l.hasReasonToReturn(v, how) {
		return
	}
	noticing := timing.Unacked + timing.MostBeat
	if how == unseen {
		noticing += timing.Unheard // a link is slower to break than a voter's connection
	}
	lost := loss{ending: how, door: v.door, company: max(v.company, len(l.stays), 1), served: v.state == answered && v.heldIn == 0}
	l.miss(v.index, lost, max(now-noticing, v.spoke))
}

// hasReasonToReturn reports whether a voter whose connection has ended lacks an answer, or was staying for a floor.
// To hang up promptly on an answer is as good as a goodbye, which a reset can overtake. In trouble nothing is prompt.
func (l *Line) hasReasonToReturn(v *voter, how ending) bool {
	if v.state != answered {
		return v.lanes&^l.Box.Closed() != 0
	}
	took, m := l.Host.Now()-v.answeredAt, &l.blackout.missing
	// One who seems to have gone before the answer could arrive counts only beside another, since whose loss nobody has spoken.
	tooSoon := took < v.pace.RoundTrip*3/4 && len(m.lost) > 0 && len(m.heard) == 0
	prompt := !tooSoon && took < v.pace.Allowed()+timing.Leeway
	if v.heldIn == 0 {
		return how == stopped || how == hungUp && !prompt && l.calm()
	}
	return !prompt
}

// miss has a loss judged soon. Those who are unseen first get the time to come back by another door.
func (l *Line) miss(index int, how loss, fell time.Duration) {
	m, now := &l.blackout.missing, l.Host.Now()
	if how.ending == unseen && m.outUntil == never {
		return // their return would pass for that of the others
	}
	m.lose(index, how, fell, now)
	if how.ending == unseen && m.judgeAt <= now+timing.Tick {
		m.judgeAt = now + timing.WayBack(timing.Unnoticed, l.ledger.breadth)
	} else if m.judgeAt == 0 && len(m.lost) >= fewestStopped {
		m.judgeAt = now + timing.Tick // in an overload thousands go, and they are not counted anew for each
	}
}

// hearLost takes a door's word that a voter has gone whom it had told to join again. If that
// was for being too slow, only packets that stop say more than the leader knows.
func (l *Line) hearLost(from int, body []byte) {
	r := wire.NewReader(body)
	index, hasStopped := r.U32(), r.Bool()
	switch c, p := l.callers[index], l.pasts[index]; {
	case r.Done() != nil || c == nil || c.last.door != from || l.connected(c.last):
	case hasStopped:
		l.lose(c.last, stopped)
	case p != nil && p.rerun:
		l.lose(c.last, hungUp)
	}
}

// watchTheWay judges the missing when that is due.
func (l *Line) watchTheWay() {
	switch m, now := &l.blackout.missing, l.Host.Now(); {
	case m.judgeAt > now:
		l.wakeIn(m.judgeAt - now)
	case m.judgeAt != 0:
		m.judge(l.Signer.ID().Replica)
		l.stale = true
	}
	l.noteOutage()
}

// noteOutage enters in the ledger an outage that the missing still show.
func (l *Line) noteOutage() {
	m, now := &l.blackout.missing, l.Host.Now()
	if now >= m.outUntil {
		return
	}
	l.unhear(m.fell)
	switch {
	case m.cutOff >= tooManyToFeign:
		l.ledger.owe(m.fell, now)
	case m.certain:
		l.ledger.oweOnWord(m.fell, now)
	default:
		l.ledger.doubt(m.fell, now)
	}
}

// mayShowOutage reports whether enough are missing who have yet to be judged.
func (m *missing) mayShowOutage() bool { return m.judgeAt != 0 && len(m.lost) >= fewestMissed }

// sample returns a few of some places on the roll, or none if they are too few to show an outage.
func sample(places []int) []int {
	slices.Sort(places)
	if places = slices.Compact(places); len(places) < fewestMissed {
		return nil
	}
	return places[:min(len(places), ballotbox.MaxMissed)]
}

// nameLine tells the other replicas whom the next leader should expect. The voters' network may fail
// together with this leader, and then only their staying away shows it. It is no entry, since a line changes all the time.
func (l *Line) nameLine() {
	b, now := &l.blackout, l.Host.Now()
	if now-b.namedAt < timing.Pulse {
		return
	}
	var places []int
	switch {
	case b.missing.outUntil == never:
		places = slices.Collect(maps.Keys(b.missing.lost))
	case l.nearsLastCall(l.office.Lanes() &^ (l.Box.Closed() | l.hearing.settled)):
		for index, lost := range b.missing.lost {
			if lost.ending != hungUp || now < b.missing.outUntil {
				places = append(places, index)
			}
		}
		for _, v := range l.stays {
			if v.state.isPresent() || v.heldIn != 0 && now-v.answeredAt >= timing.Pulse {
				places = append(places, v.index)
			}
		}
	}
	places, b.namedAt = sample(places), now
	if !slices.Equal(places, b.named) {
		b.named = places
		for to := range l.office.Replicas {
			l.Outbox.Add(to, door.Note{Kind: door.Expect, Body: wire.AppendList(nil, places, wire.AppendU32)})
		}
	}
}

// hearExpected takes from a door what the last leader told it.
func (l *Line) hearExpected(from int, body []byte) {
	if from < len(l.office.Replicas) && l.Host.Now()-l.blackout.elected < timing.Unheard {
		l.inheritMissing(wire.ReadList(wire.NewReader(body), ballotbox.MaxMissed, (*wire.Reader).U32), unseen)
	}
}

// inheritMissing misses those of an earlier leader's voters who have not come back. Of those who were only
// connected, some have been served since and will not.
func (l *Line) inheritMissing(places []int, how ending) {
	fell := l.Host.Now() - timing.MostBackOff
	if l.hearing.settled != 0 {
		fell = max(fell, l.steadyOf(l.hearing.at)+timing.Tick) // that leader had missed nobody by then
	}
	for _, index := range places {
		if index >= l.Roll.Len() || l.callers[index] != nil {
			continue
		}
		if how == stopped || l.Box.Held(index)&^l.Box.Closed() != 0 || l.Box.Spent(index) == 0 {
			l.miss(index, loss{ending: how, door: l.Signer.ID().Replica, company: len(places)}, fell)
		}
	}
}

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

// hearNewcomer takes a voter's word for how long it has tried to get in. The first after an outage have not waited long,
// since they are those who still had a door to try. Whoever began earlier may have only dead dials left, and needs the whole way back.
func (l *Line) hearNewcomer(v *voter) {
	b, now := &l.blackout, l.Host.Now()
	waited := v.waited - v.pace.RoundTrip*5/2
	if l.inTime(v) != v.lanes {
		waited -= v.pace.RoundTrip * 3 / 2 // its door has had it join a second time
	}
	// One who began while others still got through has had trouble of its own.
	beganInLull := now-waited >= b.lull.Began-shutOut && now-waited <= b.lull.Ended-timing.Stagger
	if waited < shutOut || !beganInLull || !l.lullIsRecent() || !l.calm() || !l.lullMayBeOutage(v) {
		return
	}
	b.keptOut++
	// After a last call there is no time to wait for more of them.
	if b.keptOut > b.against && (b.keptOut >= fewestMissed || l.hours.called != 0) {
		l.ledger.doubt(b.lull.Began-timing.Stagger, now) // dials that were made just before it have died in it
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

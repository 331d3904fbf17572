package line

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file finds the outages that no replica suffers: those of the way from the voters to the office.
// Their sign is that voters go missing together. lull.go has the other sign.

// A blackout is what a leader knows of that way. All times are on the host's clock.
type blackout struct {
	elected time.Duration
	missing missing
	named   []int // those whom the other replicas were last told to expect
	namedAt time.Duration
	forgot  smallset.Set // the replicas that have restarted since an earlier leader could name any

	spoke   time.Duration // when a voter last did
	lull    door.Trouble  // the last span in which none did
	against int           // how many connections have outlived it
	keptOut int           // how many newcomers say that they could make none in it
}

// noteVoter notes a frame from a voter.
func (l *Line) noteVoter(v *voter) {
	b, now := &l.blackout, l.Host.Now()
	l.noteOutage()
	b.missing.noteThrough(v.index)
	if b.missing.certain && b.missing.judgeAt == 0 {
		b.missing.judgeAt = now + timing.Tick
	}
	if now-b.spoke >= shutOut {
		l.noteLull(door.Trouble{Began: b.spoke, Ended: now})
	}
	b.spoke, v.spoke = now, now
}

// noticing is the longest that a door takes to notice that packets have stopped.
const noticing = timing.Unacked + timing.MostBeat

// lose counts a voter as missing, unless it has come back already or has no reason to.
func (l *Line) lose(v *voter, how ending) {
	c, now := l.callers[v.index], l.Host.Now()
	if c == nil || c.last != v || !l.hasReasonToReturn(v, how) {
		return
	}
	fell := now - noticing
	if how == unseen {
		fell -= timing.Unheard // a link is slower to break than a voter's connection
	}
	lost := loss{ending: how, door: v.door, company: max(v.company, len(l.stays), 1), served: v.state == answered && v.heldIn == 0}
	l.miss(v.index, lost, max(fell, v.spoke))
}

// hasReasonToReturn reports whether a voter whose connection has ended lacks an answer, or was staying for a floor.
// To hang up promptly on an answer is as good as a goodbye, which a reset can overtake. In trouble nothing is prompt.
func (l *Line) hasReasonToReturn(v *voter, how ending) bool {
	if v.state != answered {
		return v.lanes&^l.Box.Closed() != 0
	}
	took, m := l.Host.Now()-v.answeredAt, &l.blackout.missing
	// One who seems to have gone before the answer could arrive counts only beside another, since whose loss nobody has spoken.
	tooSoon := took < v.pace.RoundTrip*3/4 && len(m.lost) > 0 && len(m.through) == 0
	prompt := !tooSoon && took < v.pace.Allowed()+timing.Leeway
	switch {
	case v.heldIn != 0:
		return !prompt
	case how == hungUp:
		return !prompt && l.calm()
	}
	return how == stopped
}

// miss has a loss judged soon. Those who are unseen first get the time to come back by another door.
func (l *Line) miss(index int, how loss, fell time.Duration) {
	m, now := &l.blackout.missing, l.Host.Now()
	if l.office.IsTestCode(index) {
		return // its holder may have no vote, and must not be able to hold the office open
	}
	if how.ending == unseen && m.outUntil == never {
		return // their return would pass for that of the others
	}
	m.lose(index, how, fell, now)
	if how.ending == unseen && m.judgeAt <= now+timing.Tick {
		m.judgeAt = now + timing.WayBack(timing.Unnoticed, l.lost.breadth)
	} else if m.judgeAt == 0 && len(m.lost) >= fewestStopped {
		m.judgeAt = now + timing.Tick // in an overload thousands go, and they are not counted anew for each
	}
}

// takeLost takes a door's word that a voter has gone whom it had told to join again. If that
// was for being too slow, only packets that stop say more than the leader knows.
func (l *Line) takeLost(from int, body []byte) {
	r := wire.NewReader(body)
	index, hasStopped := r.U32(), r.Bool()
	c := l.callers[index]
	if r.Done() != nil {
		return
	}
	if hasStopped {
		l.loseUndated(from, index)
	}
	switch p := l.pasts[index]; {
	case c == nil:
	case c.last.door != from || l.connected(c.last): // it has joined again since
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

// noteOutage counts as lost time an outage that the missing still show.
func (l *Line) noteOutage() {
	m, now := &l.blackout.missing, l.Host.Now()
	if now >= m.outUntil {
		return
	}
	l.unhear(m.fell)
	switch {
	case m.cutOff >= tooManyToFeign:
		l.lost.owe(m.fell, now)
	case m.certain:
		l.lost.oweOnWord(m.fell, now)
	default:
		l.lost.doubt(m.fell, now)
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

// takeExpected takes from a door what the last leader told it.
func (l *Line) takeExpected(from int, body []byte) {
	if l.mayHandOn(from) {
		l.inheritMissing(wire.ReadList(wire.NewReader(body), ballotbox.MaxMissed, (*wire.Reader).U32), loss{ending: unseen})
	}
}

func (l *Line) mayHandOn(from int) bool {
	return from < len(l.office.Replicas) && l.Host.Now()-l.blackout.elected < timing.Unheard
}

// takeForgotten takes a door's word that it has restarted. If a majority has, the names may be lost, and the log must stand in for them.
func (l *Line) takeForgotten(from int) {
	b := &l.blackout
	if !l.mayHandOn(from) || b.forgot.Has(from) {
		return
	}
	b.forgot = b.forgot.With(from, true)
	for lane := range (l.office.Lanes() &^ (l.Box.Closed() | l.hearing.settled)).All() {
		if b.forgot.Len() == l.office.Majority() && l.nearsLastCall(federation.Lane(lane)) {
			l.inheritMissing(sample(l.Box.LastWaiting(lane)), loss{ending: unseen, guessed: true})
		}
	}
}

// inheritMissing misses those of an earlier leader's voters who have not come back. Of those who were only
// connected, some have been served since and will not.
func (l *Line) inheritMissing(places []int, how loss) {
	how.door, how.company = l.Signer.ID().Replica, len(places)
	fell := l.Host.Now() - timing.MostBackOff
	if l.hearing.settled != 0 {
		fell = max(fell, l.steadyOf(l.hearing.at)+timing.Tick) // that leader had missed nobody by then
	}
	for _, index := range places {
		if index >= l.Roll.Len() || l.callers[index] != nil {
			continue
		}
		if how.ending == stopped || l.Box.Held(index)&^l.Box.Closed() != 0 || l.Box.Spent(index) == 0 {
			l.miss(index, how, fell)
		}
	}
}

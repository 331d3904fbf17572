package line

import (
	"slices"
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file finds the outages that no replica suffers: those of the way from the voters to the
// office. There are three signs of one. Most of the line's connections die together, nothing
// outside the office answers, or voters who get through say that they were kept out.

// Outside is the rest of the federation.
type Outside interface {
	// Call asks for a sign of life if one is due, and returns when the last came.
	Call() time.Duration
}

// witnesses is how many voters it takes to show an outage.
const witnesses = 3

// together is the longest gap between the deaths of two connections that have one cause.
const together = 2*timing.Unacked + timing.MostBeat

// A blackout is what a leader knows of the way to its office. All times are on the host's clock.
type blackout struct {
	elected  time.Duration
	spoke    time.Duration // when a voter last did
	answered time.Duration // and when one last answered a run

	// lost has the voters, by place, who are gone unbidden since one answered a run, each soon after
	// the last. It is true for those whose packets have stopped.
	lost        map[int]bool
	first, last time.Duration // of those
	fresh       bool          // one has gone in this turn
	severed     time.Duration // until when nobody is taken to get through, unless one does; or zero
	missing     time.Duration // when the last leader's line should be back, or zero once anyone is
	excused     map[int]int   // how often a close has waited for each voter whose connection broke
	watched     time.Duration // since when the outside has been called, or never
	over        time.Duration // when everyone whom the last one kept out has joined

	emptied time.Duration   // when the line last lost a voter
	lull    door.Trouble    // the last long span in which it had none
	keptOut []time.Duration // when the last few newcomers began, if each says that it was kept out
	rumour  door.Trouble    // trouble for which there is only their word
}

// inheritBlackout goes on from what the log says, with the longest way back.
func (l *Line) inheritBlackout() {
	now, long := l.Host.Now(), timing.MostBackOff
	l.blackout = blackout{elected: now, lost: map[int]bool{}, excused: map[int]int{}, spoke: now - long, watched: never, emptied: now, rumour: door.Trouble{Began: now - 4*long, Ended: now - 4*long}}
	if reach := l.Box.RollCall().Reach; reach == ballotbox.Occupied {
		l.blackout.missing = now + timing.WayBack(timing.Unnoticed, l.breadth())
	} else if reach != ballotbox.Reached {
		if reach == ballotbox.Severed {
			l.blackout.severed, l.blackout.first = never, now-long
		}
		l.makeUp(now - long)
	}
}

// makeUp notes that no voter may have got through since some time.
func (l *Line) makeUp(since time.Duration) {
	l.loseTime(since)
	l.blackout.over = door.Trouble{Began: since, Ended: l.Host.Now()}.Over(l.breadth())
}

func (l *Line) timeOf(d time.Duration) time.Time { return l.now().Add(d - l.Host.Now()) }

// fell returns when the way to the office may have failed, by the connections that died.
func (b *blackout) fell() time.Duration { return max(b.first-timing.Unacked-timing.MostBeat, b.spoke) }

func (l *Line) reach() ballotbox.Reach {
	switch b := &l.blackout; {
	case b.severed == never:
		return ballotbox.Severed
	case l.Host.Now() < b.over:
		l.wakeIn(b.over - l.Host.Now())
		return ballotbox.Mended
	case b.missing != 0 || len(l.present) >= witnesses && l.nearsLastCall():
		return ballotbox.Occupied
	}
	return ballotbox.Reached
}

// nearsLastCall reports whether an outage now could keep out a punctual voter whom the office has not heard.
func (l *Line) nearsLastCall() bool {
	lanes := l.office.Lanes() &^ (l.Box.Closed() | l.heard())
	return lanes != 0 && l.firstLastCall(lanes).Sub(l.now()) < timing.LongWait
}

// hearVoter notes a frame from a voter, which ends a blackout.
func (l *Line) hearVoter(v *voter) {
	b, now := &l.blackout, l.Host.Now()
	if now < b.severed {
		l.makeUp(b.fell())
	}
	if now < b.over && now-b.spoke >= timing.DialWait {
		l.expect(timing.Regather)
	}
	if len(l.stays) == 0 && now-b.emptied >= timing.DialWait {
		b.lull = door.Trouble{Began: b.emptied, Ended: now}
	}
	if delete(b.lost, v.index); v.bound {
		clear(b.lost)
		b.answered = now
	}
	b.spoke, b.severed, b.missing, b.emptied = now, 0, 0, now
}

// mostExcuses is how often a close waits for one voter whose connection has broken.
const mostExcuses = 2

// lose notes a voter who is gone unbidden, unless it has left unanswered a run that most have answered.
func (l *Line) lose(v *voter) {
	b, owed := &l.blackout, l.inTime(v)&^(l.Box.Closed()|l.Box.Spent(v.index))
	if owed == 0 || v.quit || l.sentHome(v) || v.state == seated && !v.bound && v.batch.mostlyAnswered() {
		return
	}
	l.countLoss(v.index, false)
	wayBack := timing.WayBack(timing.Unnoticed, l.breadth()) + timing.Detour(v.pace.RoundTrip)
	if b.excused[v.index] == mostExcuses || l.firstLastCall(owed).Sub(l.now()) > wayBack {
		return
	}
	b.excused[v.index]++
	for i := range l.ledger.claims[v.index] {
		l.ledger.claims[v.index][i].lost = l.Host.Now() + wayBack
	}
	if v.state == waiting && l.stayed(v) != 0 {
		l.await(v, wayBack)
	}
}

// hearLost takes a door's word that a voter's packets have stopped. No voter leaves in that way by choice.
func (l *Line) hearLost(body []byte) {
	index := wire.NewReader(body).U32()
	if v := l.present[index]; v != nil && l.connected(v) {
		return // it is back by another door
	}
	if slices.ContainsFunc(l.ledger.claims[index], func(c claim) bool { return l.due(index, c) != 0 }) {
		l.countLoss(index, true)
	}
}

func (l *Line) countLoss(index int, silent bool) {
	b, now := &l.blackout, l.Host.Now()
	if now >= b.severed && (len(b.lost) == 0 || now-b.last > together) {
		clear(b.lost)
		b.first = now
	}
	b.lost[index], b.last, b.fresh, l.stale = b.lost[index] || silent, now, true, true
}

// weighLosses takes it for trouble if half of the line has been lost together, and for a blackout if nearly all has.
func (l *Line) weighLosses() {
	b, now := &l.blackout, l.Host.Now()
	lost, left := len(b.lost), len(l.stays)
	if lost < max(witnesses, left) || lost+left < l.manifest.Mixing.Floor && !l.awaitsNewcomers() {
		return
	}
	l.doubtHearing(l.timeOf(b.fell()))
	if l.makeUp(b.fell()); lost < 4*left || b.last <= b.spoke {
		return
	}
	// Connections that were closed may have been a failing proxy's, or those of voters who are gone for good.
	b.severed = max(b.severed, now+timing.DialLimit)
	silent := 0
	for _, stopped := range b.lost {
		if stopped {
			silent++
		}
	}
	if silent >= witnesses {
		b.severed = never
	}
}

// awaitsNewcomers reports whether the losses may have begun before an open lane's last call, and no run
// has been answered since that. Later ones matter only if they make a batch.
func (l *Line) awaitsNewcomers() bool {
	b := &l.blackout
	return l.calledBy(l.timeOf(max(b.first-timing.Unacked-timing.MostBeat, b.answered)), l.office.Lanes()&^l.Box.Closed()) != 0
}

func (b *batch) mostlyAnswered() bool {
	answered := 0
	for _, v := range b.voters {
		if v.batch == b && v.bound {
			answered++
		}
	}
	return 2*answered > len(b.voters)
}

// watchTheWay notes a blackout at the end of each turn in which it lasts.
func (l *Line) watchTheWay() {
	b, now := &l.blackout, l.Host.Now()
	open := l.office.Lanes() &^ l.Box.Closed()
	if b.fresh {
		b.fresh = false
		l.weighLosses()
	}
	if b.missing != 0 && now >= b.missing {
		b.severed, b.first, b.missing, l.stale = never, b.emptied, 0, true
	} else if b.missing != 0 {
		l.wakeIn(b.missing - now)
	}
	if now < b.severed {
		l.makeUp(b.fell())
	}
	// An outage that ends over a way back before last call keeps nobody out.
	from := l.firstLastCall(open).Add(-timing.LongWait)
	if l.Outside == nil || open == 0 || l.now().Before(from) {
		if b.watched = never; l.now().Before(from) {
			l.wakeBy(from, l.now())
		}
		return
	}
	b.watched = min(b.watched, now)
	l.wakeIn(timing.Heartbeat)
	since := max(l.Outside.Call(), b.watched)
	switch {
	case now-since < timing.Unheard:
	case len(l.stays) < witnesses || len(b.lost) >= witnesses:
		l.makeUp(since)
	case now-b.elected < timing.DialLimit: // its witnesses have just answered, and on a slow line its links take this long to open
	default:
		// The line is whole. Either the other offices have failed, or the uplink has and these voters are on the office's
		// own network. The first voter who was kept out will tell, so the office waits for a dial.
		l.troubles.hush = door.Trouble{Began: since, Ended: now}
		l.troubles.reckon(l.breadth())
	}
}

// hearNewcomer takes the word of a voter who was admitted in time for how long it tried to get in.
// That has the office wait for others. Only if it had no voter then, and so cannot know better,
// does it go on taking their word after the closing time.
func (l *Line) hearNewcomer(v *voter) {
	b, now, lanes := &l.blackout, l.Host.Now(), l.inTime(v)&^l.hours.overdue
	if hush := l.troubles.hush; now < l.troubles.hushOver() && l.inTime(v) != 0 && v.waited >= timing.DialWait && now-v.waited >= hush.Began-timing.Unheard {
		l.makeUp(hush.Began)
	}
	if lanes == 0 {
		return
	}
	early := slices.ContainsFunc(slices.Collect(v.lanes.All()), func(lane int) bool { return v.began.Before(l.opens(lane)) })
	if v.waited < timing.DialWait+3*v.pace.RoundTrip || early || !l.calm() {
		b.keptOut = b.keptOut[:0]
		return
	}
	if b.keptOut = append(b.keptOut, now-v.waited); len(b.keptOut) < witnesses {
		return
	}
	since := slices.Min(b.keptOut)
	b.keptOut, b.rumour = b.keptOut[:0], door.Trouble{Began: since, Ended: now}
	l.expect(timing.Regather)
	if since = max(since, b.lull.Began); now-b.lull.Ended < timing.DialWait+timing.Reach && since < b.lull.Ended && !l.timeOf(since).After(l.firstLastCall(lanes)) {
		l.doubtHearing(l.timeOf(since))
		l.makeUp(since)
	}
}

package line

import (
	"math"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
)

const never = time.Duration(math.MaxInt64)

// troubles is what a leader knows of the time that its office has lost. The office is serving
// while its leader and a majority of its doors are, and it is calm once it has been serving
// for the whole of a voter's way back. All times are on the host's clock.
type troubles struct {
	own      door.Trouble
	doors    [federation.MaxServers]*door.Trouble // nil until it has reported in this term
	calmAt   time.Duration                        // for ordinary lines
	ended    time.Duration                        // the trouble that it goes by
	farthest time.Duration                        // the longest round trip of a join in this term
	detoured time.Duration                        // when those who were at a door that failed, or dialling it, have joined
	asked    time.Duration                        // when the doors were last asked to report
	flushed  time.Duration                        // when the last turn ended
	caughtUp time.Duration                        // when it has, after a standstill
	broken   [federation.MaxServers]time.Duration // until when each link counts as just broken
}

func (l *Line) breadth() timing.Office { return protocol.Breadth(l.office) }

// calm reports whether everyone who is trying to join has done so.
func (l *Line) calm() bool { return l.madeUp() && !l.rumoured() }

// madeUp is calm, but for the voters' word.
func (l *Line) madeUp() bool { return l.served() && !l.blackout.isSilent() }

// served is madeUp, if a silence that is going on turns out to be the other offices' fault.
func (l *Line) served() bool { return l.passed(l.troubles.calmAt) && !l.blackout.missing.inherited() }

func (l *Line) rumoured() bool { return !l.passed(l.blackout.rumour.Over(l.breadth())) }

// rumourHolds reports whether the voters' word keeps a lane open. What they say after its closing time does not.
func (l *Line) rumourHolds(lane int) bool {
	return l.rumoured() && l.timeOf(l.blackout.rumour.Ended).Before(l.Box.Closes(lane))
}

// passed reports whether the end of a way back has come, also for voters on slow lines.
func (l *Line) passed(end time.Duration) bool {
	return l.Host.Now()-timing.Detour(l.troubles.farthest) >= end
}

// slowLinesAreBack allows for one that the office has never seen. The longest way back is not made
// longer: it has most of that time to spare, unless doors are dead as well.
func (l *Line) slowLinesAreBack() bool {
	t, now := &l.troubles, l.Host.Now()
	return now-timing.Detour(timing.SlowLine) >= t.calmAt || now-t.ended >= timing.WayBack(timing.MostBackOff, l.breadth())
}

// addedDoorsTurnAway reports whether one may be keeping out a voter who began by a last call. Each
// search comes to the replicas, so whatever such a door says, that ends with the longest way back.
func (l *Line) addedDoorsTurnAway(lastCall time.Time) bool {
	return slices.ContainsFunc(l.troubles.doors[len(l.office.Replicas):], func(d *door.Trouble) bool {
		return d != nil && !l.passed(door.Trouble{Began: max(d.Began, d.Ended-timing.Unnoticed), Ended: d.Ended}.Over(l.breadth()))
	}) && l.now().Before(lastCall.Add(timing.WayBack(timing.MostBackOff, l.breadth())))
}

// hearRoundTrip takes that of a join, unless the office's own trouble may have stretched it.
func (l *Line) hearRoundTrip(d time.Duration) {
	if t := &l.troubles; l.Host.Now()-d >= t.own.Ended-timing.Slack {
		t.farthest = max(t.farthest, d)
	}
}

// disturb notes that since some time voters may have been unable to join, by this leader's fault.
func (l *Line) disturb(since time.Duration) {
	l.loseTime(since)
	l.expect(timing.Regather)
}

// loseTime is disturb for trouble that may go on, and so must hold no batch.
func (l *Line) loseTime(since time.Duration) {
	l.troubles.own.Add(door.Trouble{Began: since, Ended: l.Host.Now()}, l.breadth())
	l.troubles.reckon(l.breadth())
}

// expect keeps short batches waiting for voters who will be back within d.
func (l *Line) expect(d time.Duration) {
	l.policy.regather = latest(l.policy.regather, l.now().Add(d))
	l.prospects.regathered = max(l.prospects.regathered, l.Host.Now()+d)
}

// hearTrouble takes a door's report.
func (l *Line) hearTrouble(from int, body []byte) {
	if trouble, err := door.ParseTrouble(body, l.Host.Now()); err == nil {
		l.troubles.doors[from], l.stale = &trouble, true
		l.troubles.reckon(l.breadth())
	}
}

// reckon works out when the office is calm. Its doors' trouble ended when a majority was serving
// again. It began when the last of them failed, since one door is enough to end a search.
func (t *troubles) reckon(breadth timing.Office) {
	replicas := breadth.Replicas
	var ends []time.Duration
	for _, d := range t.doors[:replicas] {
		if d != nil {
			ends = append(ends, d.Ended)
		}
	}
	if len(ends) <= replicas/2 {
		t.calmAt = never
		return
	}
	slices.Sort(ends)
	doors := door.Trouble{Began: -never, Ended: ends[replicas/2]}
	for _, d := range t.doors[:replicas] {
		if d != nil && d.Began <= doors.Ended {
			doors.Began = max(doors.Began, d.Began)
		}
	}
	t.calmAt, t.ended = max(doors.Over(breadth), t.own.Over(breadth)), max(doors.Ended, t.own.Ended)
}

// watch notes this leader's own trouble at the end of a turn, and asks for reports that are missing.
func (l *Line) watch() {
	t, now := &l.troubles, l.Host.Now()
	l.noticeStall()
	if l.Box.Keys() == nil && l.manifest.TakesVoters() && l.hours.opened != 0 {
		l.disturb(t.flushed) // nobody can join without them
	}
	t.flushed = now
	l.orphanSilent()
	l.watchTheWay()
	if t.calmAt != never {
		return
	}
	l.wakeIn(timing.Tick)
	if now-t.asked >= timing.Tick {
		t.asked = now
		l.tellDoors(door.Note{Kind: door.Report})
	}
}

// noticeStall takes a late timer to show that this process stood still for so long that
// its voters have turned away.
func (l *Line) noticeStall() {
	t, now := &l.troubles, l.Host.Now()
	if l.stopWake == nil || now-l.wakeAt < timing.Regather {
		return
	}
	if l.disturb(t.flushed); now-l.wakeAt >= timing.Standstill && l.wakeAt >= t.caughtUp {
		t.caughtUp = now + timing.CatchUp
	}
}

func (l *Line) tellDoors(note door.Note) {
	for to := range len(l.office.Replicas) + len(l.office.Doors) {
		l.Outbox.Add(to, note)
	}
}

// LinkDown gives up on the voters at a door whose link has broken. They will be back by another.
func (l *Line) LinkDown(peer federation.ReplicaID) {
	if peer.Office != l.Signer.ID().Office {
		return
	}
	now := l.Host.Now()
	l.drained(peer.Replica, l.hours.call())
	if l.hours.down&(1<<peer.Replica) == 0 {
		detour := timing.Unheard + timing.Reach // a replica that is only cut off may be holding joins
		if l.manifest.IsDoor(peer) {
			detour = timing.WayBack(0, l.breadth()) // those who are dialling it have further to go
		}
		l.troubles.detoured = max(l.troubles.detoured, now+detour)
	}
	l.hours.down |= 1 << peer.Replica
	l.orphan(peer.Replica)
	l.troubles.broken[peer.Replica] = now + timing.RetryAfter
	linked := 0
	for _, until := range l.troubles.broken[:len(l.office.Replicas)] {
		if until == 0 || now >= until {
			linked++
		}
	}
	if linked <= len(l.office.Replicas)/2 {
		l.cutOff(now)
	}
}

// cutOff deals with a leader that has not heard a majority since some time. Once last call
// has passed it sends its voters away, since the others may have a new leader who will close.
func (l *Line) cutOff(since time.Duration) {
	l.disturb(since)
	if !l.pastLastCall() {
		return
	}
	if l.Host.Now() < l.troubles.caughtUp {
		// It may yet hear one, so those keep their connections whom a new join, of two round trips, does not hold for long.
		l.endStay(door.Restart, nil, slices.DeleteFunc(l.connectedVoters(), func(v *voter) bool { return 2*v.pace.RoundTrip > timing.CatchUp })...)
	}
	refusal := protocol.Refusal{Code: protocol.Unavailable, RetryAfter: timing.RetryAfter}
	if voters := l.connectedVoters(); len(voters) > 0 {
		l.endStay(door.Dismiss, refusal.Frame(l.Signer), voters...)
	}
}

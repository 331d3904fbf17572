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
	farthest time.Duration                        // the longest round trip of a join in this term
	keptOut  []time.Duration                      // when the last few newcomers began, if each says that it was kept out
	believed int                                  // how often they have been taken for trouble
	asked    time.Duration                        // when the doors were last asked to report
	flushed  time.Duration                        // when the last turn ended
	broken   [federation.MaxServers]time.Duration // until when each link counts as just broken
}

func (l *Line) breadth() timing.Office { return protocol.Breadth(l.office) }

// calm reports whether everyone who is trying to join has done so.
func (l *Line) calm() bool {
	return l.Host.Now()-timing.Detour(l.troubles.farthest) >= l.troubles.calmAt
}

// hearRoundTrip takes that of a join, unless the office's own trouble may have stretched it.
func (l *Line) hearRoundTrip(d time.Duration) {
	if t := &l.troubles; l.Host.Now()-d >= t.own.Ended-timing.Slack {
		t.farthest = max(t.farthest, d)
	}
}

// disturb notes that since some time voters may have been unable to join, by this leader's fault.
func (l *Line) disturb(since time.Duration) {
	l.troubles.own.Add(door.Trouble{Began: since, Ended: l.Host.Now()}, l.breadth())
	l.troubles.reckon(l.breadth())
	l.expect(timing.Regather)
}

// expect keeps short batches waiting for voters who will be back within d.
func (l *Line) expect(d time.Duration) {
	l.policy.regather = latest(l.policy.regather, l.now().Add(d))
}

// hearTrouble takes a door's report.
func (l *Line) hearTrouble(from int, body []byte) {
	if trouble, err := door.ParseTrouble(body, l.Host.Now()); err == nil {
		l.troubles.doors[from], l.stale = &trouble, true
		l.troubles.reckon(l.breadth())
	}
}

// It takes so many newcomers in a row to show trouble that no replica has seen. Since they
// may be lying, a leader believes that only so often.
const witnesses, mostBelieved = 3, 2

// hearNewcomer takes a voter's word for how long it has tried to get in. If the fault was
// in the network between the office and its voters, there is no other sign of it.
func (l *Line) hearNewcomer(v *voter, waited time.Duration) {
	t, early := &l.troubles, false
	for lane := range v.lanes.All() {
		early = early || v.began.Before(l.opens(lane))
	}
	if waited < timing.DialWait+3*v.pace.RoundTrip || early || !l.calm() || t.believed == mostBelieved {
		t.keptOut = t.keptOut[:0]
		return
	}
	t.keptOut = append(t.keptOut, l.Host.Now()-waited)
	if len(t.keptOut) == witnesses {
		t.believed++
		l.disturb(slices.Min(t.keptOut))
		t.keptOut = t.keptOut[:0]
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
	t.calmAt = max(doors.Over(breadth), t.own.Over(breadth))
	// An added door in trouble may have held voters up. It starts no long search, since each round reaches the replicas.
	for _, d := range t.doors[replicas:] {
		if d != nil {
			t.calmAt = max(t.calmAt, door.Trouble{Began: max(d.Began, d.Ended-timing.Unnoticed), Ended: d.Ended}.Over(breadth))
		}
	}
}

// watch notes this leader's own trouble at the end of a turn, and asks for reports that are missing.
func (l *Line) watch() {
	t, now := &l.troubles, l.Host.Now()
	l.noticeStall()
	if l.Box.Keys() == nil && l.manifest.TakesVoters() && l.hours.opened != 0 {
		l.disturb(t.flushed) // nobody can join without them
	}
	t.flushed = now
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
	if l.stopWake != nil && l.Host.Now()-l.wakeAt >= timing.Regather {
		l.disturb(l.troubles.flushed)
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
	if l.manifest.IsDoor(peer) { // those who are dialling it have further to go
		l.hearTrouble(peer.Replica, door.Trouble{}.Encode(0))
	}
	for _, v := range l.connectedVoters() {
		if v.door == peer.Replica {
			l.expect(timing.Regather)
			l.await(v, timing.WayBack(timing.Unnoticed, l.breadth()))
			l.note(door.Restart, nil, v) // in case the door is alive after all
			l.leave(v)
		}
	}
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
	if l.firstLastCall(l.office.Lanes()&^l.Box.Closed()).After(l.now()) || l.Box.Closed() == l.office.Lanes() {
		return
	}
	refusal := protocol.Refusal{Code: protocol.Unavailable, RetryAfter: timing.RetryAfter}
	if voters := l.connectedVoters(); len(voters) > 0 {
		l.endStay(door.Dismiss, refusal.Frame(l.Signer), voters...)
	}
}

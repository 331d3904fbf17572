package line

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/wire"
)

// hours says where each lane stands in its day. It is a polling station's: anyone
// may join until the closing time, and whoever asked by last call is served even
// after that, until the hard stop.
type hours struct {
	opened   federation.Lanes // they stay so even if the clock steps back
	called   federation.Lanes // past last call
	complete federation.Lanes // all who began by then have joined, for all that the office has seen
	settled  federation.Lanes // that, and nobody is expected by anyone's word either
	sure     federation.Lanes // settled, or so near the hard stop that nobody can be waited for
	final    federation.Lanes // sure, or likely enough to be settled that the final batch starts
	overdue  federation.Lanes // past the closing time
	stopped  federation.Lanes // past the hard stop
	amended  bool             // the line has yet to be swept after an order
	closing  federation.Lanes // their close has been proposed

	// filled is when a final batch that lacks its margin first had its floor, since the lane's last run. No rejoin renews it.
	filled [federation.MaxLanes]time.Time

	calls  []sharedCall    // as the log has them
	logged ballotbox.Clock // as last proposed

	silent   [federation.MaxServers]time.Duration // since when each door has owed an answer and sent no note, or zero
	dialling time.Duration                        // when a door last said that a slow voter is on its way, or zero

	drainedFor time.Time // the moment about which the doors were last asked
	drainedTo  time.Time // the latest about which all have answered, and whoever a failing door had turned away has joined
	unheard    int       // a bit for each door that has yet to answer
	down       int       // and for each whose link has broken since its last note
	dead       int       // the most replicas that have seemed so at once since a last call
}

// A sharedCall is the last call of some lanes. Most have the same, and a long line is often asked who made it.
type sharedCall struct {
	at    time.Time
	lanes federation.Lanes
}

func (l *Line) sharedCalls() (calls []sharedCall) {
	for lane := range l.office.Lanes().All() {
		at := l.lastCall(lane)
		if i := slices.IndexFunc(calls, func(c sharedCall) bool { return c.at.Equal(at) }); i >= 0 {
			calls[i].lanes |= federation.Lane(lane)
		} else {
			calls = append(calls, sharedCall{at, federation.Lane(lane)})
		}
	}
	return calls
}

func (l *Line) opens(lane int) time.Time {
	return l.manifest.Referenda[l.office.Referenda[lane]].Opens
}

func (l *Line) lastCall(lane int) time.Time {
	return l.Box.Closes(lane).Add(-l.manifest.Mixing.LastCall)
}
func (l *Line) hardStop(lane int) time.Time {
	return l.Box.Closes(lane).Add(l.manifest.Mixing.Overtime)
}

// runTime returns how long before a hard stop the last run must start. It takes several round trips to a relay.
func (l *Line) runTime() time.Duration { return timing.LastRun + l.relayDetour() }

// relayDetour returns how much longer things take because the relays are far.
func (l *Line) relayDetour() time.Duration {
	if l.Outside == nil {
		return 0
	}
	return timing.Detour(l.Outside.RoundTrip())
}

// safeRunTime is runTime, with room for a failover first.
func (l *Line) safeRunTime() time.Duration {
	return l.runTime() + timing.WayBack(timing.Unnoticed, l.breadth())
}

func (l *Line) firstLastCall(lanes federation.Lanes) (first time.Time) {
	for lane := range lanes.All() {
		first = earliest(first, l.lastCall(lane))
	}
	return first
}

// pastLastCall reports whether an open lane is.
func (l *Line) pastLastCall() bool {
	open := l.office.Lanes() &^ l.Box.Closed()
	return open != 0 && !l.firstLastCall(open).After(l.now())
}

// logClock keeps in the log what a restart must not undo: the opening.
func (l *Line) logClock() {
	h := &l.hours
	if clock := (ballotbox.Clock{Opened: h.opened}); clock != h.logged && l.Log.Propose(ballotbox.ClockEntry(clock)) == nil {
		h.logged = clock
	}
}

// reached reports whether a time has come, and makes sure of a Flush when it does.
func (l *Line) reached(t, now time.Time) bool {
	if now.Before(t) {
		l.wakeBy(t, now)
	}
	return !now.Before(t)
}

// keepTime moves the lanes on as the time says. That is all that a join needs.
func (l *Line) keepTime(now time.Time) {
	h, overdue := &l.hours, l.hours.overdue
	h.called, h.overdue, h.stopped = 0, 0, 0
	for lane := range (l.office.Lanes() &^ l.Box.Closed()).All() {
		bit := federation.Lane(lane)
		if l.reached(l.opens(lane), now) && !l.timeIsOld() { // an opening is for good
			h.opened |= bit
		}
		if !l.reached(l.lastCall(lane), now) {
			continue
		}
		h.called |= bit
		if l.reached(l.Box.Closes(lane), now) {
			h.overdue |= bit
		}
		if l.reached(l.hardStop(lane), now) {
			h.stopped |= bit
		}
	}
	if h.overdue&^overdue != 0 {
		l.askLatecomers(h.overdue&^overdue, now)
		l.sweep(now)
	}
}

// keepHours also finds out for whom the lanes still wait. A whole line may be awaited, so that is
// done once for all lanes, and not for each join.
func (l *Line) keepHours(now time.Time) {
	l.keepTime(now)
	h := &l.hours
	if h.complete, h.settled, h.sure, h.final = 0, 0, 0, 0; h.called == 0 {
		h.dead = 0
		return
	}
	h.dead = max(h.dead, l.deadReplicas())
	l.wakeIn(timing.Tick) // which also shows at once if this process is held up
	reached := func(t time.Time) bool { return l.reached(t, now) }
	awaited := l.awaits()
	start, wait := l.dialTimes()
	for lane := range h.called.All() {
		bit := federation.Lane(lane)
		// All who are here would lose their batch to one failover, so it waits no longer for the few who are away.
		pressed := reached(l.hardStop(lane).Add(-l.safeRunTime()))
		if l.settle(l.lastCall(lane), start, reached) && l.madeUp() && !l.rumourHolds(lane) && (pressed || !awaited.Has(lane)) {
			h.final |= bit
		}
		if l.settle(l.lastCall(lane), wait, reached) && l.served() && !l.awaitsSlow(lane, now) {
			h.complete |= bit
		}
		if h.complete.Has(lane) && l.madeUp() && !l.rumourHolds(lane) && !awaited.Has(lane) {
			h.settled |= bit
		}
		if h.settled.Has(lane) || reached(latest(l.hardStop(lane).Add(-l.runTime()), l.lastCall(lane).Add(timing.Grace))) {
			h.sure, h.final = h.sure|bit, h.final|bit
		}
	}
}

// dialTimes returns how long after last call the doors are asked who is still connecting: for the
// final batch to start, and for its entry. Whoever comes between the two has it run again.
func (l *Line) dialTimes() (start, entry time.Duration) {
	return timing.DialTime, max(min(l.slowDialTime(), l.manifest.Mixing.LastCall), timing.DialTime)
}

// slowDialTime allows for a voter who tries the dead replicas first.
func (l *Line) slowDialTime() time.Duration {
	return timing.SlowDialTime + time.Duration(l.hours.dead)*timing.Stagger
}

// deadReplicas counts those that are down or slow to answer, up to as many as a serving office can lack.
func (l *Line) deadReplicas() (dead int) {
	for at, since := range l.hours.silent[:len(l.office.Replicas)] {
		if l.hours.down&(1<<at) != 0 || since != 0 && l.Host.Now()-since >= timing.Stall {
			dead++
		}
	}
	return min(dead, len(l.office.Replicas)/2)
}

// awaitsSlow reports whether a voter whom a door had seen by the second of those times is still connecting.
func (l *Line) awaitsSlow(lane int, now time.Time) bool {
	return l.hours.dialling != 0 && l.Host.Now()-l.hours.dialling < 2*timing.Tick &&
		now.Sub(l.lastCall(lane)) < l.slowDialTime()+door.SlowJoin(l.manifest, l.Signer.ID().Office)
}

// settle reports whether all whom a door had seen some time after a last call have joined. It asks
// the doors, since at most offices nobody is still connecting and the final batch need not wait.
func (l *Line) settle(lastCall time.Time, after time.Duration, reached func(time.Time) bool) bool {
	h := &l.hours
	if l.addedDoorsTurnAway(lastCall) {
		return false
	}
	if reached(lastCall.Add(max(time.Duration(1+min(len(l.office.Doors), timing.DoorsTried))*timing.Unheard, after) + timing.Reach)) {
		return true // a door that is silent or cut off has lost its voters to the others
	}
	// One that is known to be down will not answer, and holds a voter up no longer than a silent one.
	answered := h.unheard == 0 || h.unheard&^h.down == 0 && reached(h.drainedFor.Add(timing.Unheard))
	if answered && l.Host.Now() >= l.troubles.detoured {
		h.drainedTo = h.drainedFor // a door that fails later has none of those voters
	}
	by := lastCall.Add(after)
	if reached(by) && by.After(h.drainedFor) {
		h.drainedFor, h.unheard = by, 1<<(len(l.office.Replicas)+len(l.office.Doors))-1
		call := door.Note{Kind: door.Drain, Body: h.call()}
		if after == 0 {
			call.Kind = door.Glance
		}
		l.tellDoors(call)
		for at := range len(l.office.Replicas) + len(l.office.Doors) {
			h.silent[at] = cmp.Or(h.silent[at], l.Host.Now())
		}
	}
	if h.down>>len(l.office.Replicas) != 0 && !reached(by.Add(timing.WayBack(0, l.breadth()))) {
		return false // some are still dialling an added door that is down
	}
	return !by.After(h.drainedTo)
}

func (h *hours) call() []byte { return wire.AppendU64(nil, uint64(h.drainedFor.UnixMilli())) }

func (l *Line) drained(replica int, call []byte) {
	if bytes.Equal(call, l.hours.call()) {
		l.hours.unheard &^= 1 << replica
		l.stale = true
	}
}

// inTime returns the lanes whose last call a voter made.
func (l *Line) inTime(v *voter) federation.Lanes {
	return l.calledBy(v.asked, v.lanes)
}

// calledBy returns those of some lanes whose last call had not passed at a time.
func (l *Line) calledBy(at time.Time, lanes federation.Lanes) federation.Lanes {
	for _, call := range l.hours.calls {
		if lanes&call.lanes != 0 && at.After(call.at) {
			lanes &^= call.lanes
		}
	}
	return lanes
}

// sweep tells the voters in the line of the lanes that are over for them.
func (l *Line) sweep(now time.Time) {
	for _, v := range l.queue.all() {
		l.become(v, joining)
		if l.narrow(v, now) {
			l.become(v, waiting)
		}
	}
}

// narrow takes from a voter, with a refusal, each lane in which it can get no token.
// If no open one is left it dismisses the voter, and reports false.
func (l *Line) narrow(v *voter, now time.Time) bool {
	var refusals []protocol.Refusal
	refuse := func(lanes federation.Lanes, refusal protocol.Refusal) {
		if lanes &= v.lanes; lanes != 0 {
			refusal.Referenda = l.office.ReferendaOf(lanes)
			v.lanes, refusals = v.lanes&^lanes, append(refusals, refusal)
		}
	}
	closed := l.Box.Closed()
	if l.Box.Cancellation(v.index) != nil {
		refuse(v.lanes, protocol.Refusal{Code: protocol.Cancelled})
	} else if !l.Box.Entitled(v.index) {
		refuse(v.lanes, protocol.Refusal{Code: protocol.NotOnRoll})
	}
	refuse(l.Box.Spent(v.index), protocol.Refusal{Code: protocol.Served})
	if !l.manifest.TakesVoters() {
		refuse(v.lanes, protocol.Refusal{Code: protocol.Closed})
	}
	refuse(closed&l.Box.Held(v.index), protocol.Refusal{Code: protocol.Stranded})
	refuse((closed|l.hours.overdue)&^l.inTime(v), protocol.Refusal{Code: protocol.Closed})
	refuse(l.barred()&^l.ledger.met[v.index], protocol.Refusal{Code: protocol.Unheard})
	var lost [len(losings)]federation.Lanes
	for lane := range (closed & v.lanes).All() {
		lost[slices.Index(losings[:], l.whyLost(v, lane))] |= federation.Lane(lane)
	}
	for i, code := range losings {
		refuse(lost[i], protocol.Refusal{Code: code})
	}
	if v.lanes&l.hours.opened != 0 {
		l.inform(v, refusals...)
		return true
	}
	var opens time.Time
	for lane := range v.lanes.All() {
		opens = earliest(opens, l.opens(lane))
	}
	refuse(v.lanes, protocol.Refusal{Code: protocol.NotOpen, RetryAfter: opens.Sub(now)})
	l.dismiss(v, refusals...)
	return false
}

// losings are the reasons for which a voter who asked in time gets no token.
var losings = [...]protocol.Code{protocol.NoRelay, protocol.HardStop, protocol.Stranded, protocol.Unheard, protocol.Closed}

// whyLost returns the reason of a closed lane. A close also counts those who might have
// come back, so before the hard stop even a long list does not mean that a batch was waiting.
func (l *Line) whyLost(v *voter, lane int) protocol.Code {
	switch end := l.Box.End(lane); {
	case !end.Uncounted && !l.Box.Listed(v.index).Has(lane):
		return protocol.Unheard
	case l.manifest.Mixing.Lodging:
		return l.whyNotLodged(lane)
	case l.ledger.missed[v.index].Has(lane) && l.Box.Tokens(lane) > 0: // it was away while others were served
		return protocol.Closed
	case end.NoRelay:
		return protocol.NoRelay
	case !end.At.Before(l.hardStop(lane)) && (end.Uncounted || end.Left >= l.manifest.Mixing.Floor):
		return protocol.HardStop
	}
	return protocol.Stranded
}

// whyNotLodged is whyLost where voters can lodge. A lane that closes before its hard stop has served all who stayed.
func (l *Line) whyNotLodged(lane int) protocol.Code {
	switch {
	case !l.Box.End(lane).At.Before(l.hardStop(lane)):
		return protocol.HardStop
	case l.Box.BelowFloor().Has(lane):
		return protocol.Stranded
	}
	return protocol.Closed
}

package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// startBatches starts every batch that is due, for as long as there are keys and room.
func (l *Line) startBatches(now time.Time) {
	l.policy.opening = l.Box.Keys() == nil || l.policy.opening && !l.calm()
	l.callSlow(now)
	if l.queue.len() < l.manifest.Mixing.Floor {
		return
	}
	open := l.hours.opened &^ (l.hours.stopped | l.hours.closing | l.Box.Closed())
	l.Runs.StockUp()
	if !l.Runs.Ready() || l.Box.Keys() == nil {
		l.wakeIn(timing.Tick)
		return
	}
	for l.hasRoom() && !l.Runs.Full() && l.Runs.Ready() {
		next := l.nextBatch(open, now)
		if next.voters == nil {
			return
		}
		l.start(next.voters, next.lanes, now)
		for lane := range next.lanes.All() {
			l.hours.filled[lane] = time.Time{}
		}
	}
}

// callSlow ends the sitting out of the slow, once they are due or a lane has had its last call.
func (l *Line) callSlow(now time.Time) {
	first, found := l.queue.aside.Min()
	if !found {
		return
	}
	due := l.policy.due(first.since, l.firstLastCall(first.lanes))
	if l.hours.called == 0 && now.Before(due) && l.queue.aside.Len() < l.manifest.Mixing.Batch {
		l.wakeBy(due, now)
	} else {
		l.queue.callSlow()
	}
}

func (l *Line) hasRoom() bool {
	var running, backlog int
	for _, b := range l.batches {
		running += b.lanes.Len()
		if b.collected {
			backlog += b.lanes.Len()
		}
	}
	return running < maxBusy || running < maxRunning && backlog < busyBacklog
}

// nextBatch returns the plan of a batch, if one is due. A lane whose final batch may start goes
// first. Then the most wanted does, so that voters who have only that one left go along with the rest.
func (l *Line) nextBatch(open federation.Lanes, now time.Time) plan {
	floor, final := l.manifest.Mixing.Floor, open&l.hours.final
	mostWanted := func(lanes federation.Lanes) []int {
		return slices.SortedStableFunc(lanes.All(), func(a, b int) int { return l.queue.wanting[b] - l.queue.wanting[a] })
	}
	punctual := l.punctual(final, floor)
	for _, lane := range append(mostWanted(final), mostWanted(l.queue.wanting.atLeast(floor, open&^final))...) {
		p := l.party(lane, now)
		p.latecomers = p.final && punctual[lane] == 0
		take, again := l.policy.take(p, now)
		if take == 0 {
			l.wakeBy(again, now)
		} else if next := l.choose(lane, take, open, now); next.voters != nil {
			return next
		}
		if p.returning {
			l.wakeIn(timing.Tick)
		}
		if punctual[lane] >= floor && l.hardStop(lane).Sub(now) > l.runTime() {
			break // its voters are coming out of other runs, and no new one is to take the rest away
		}
	}
	return plan{}
}

// lastStretch is from when before last call a batch waits for all who are on their way back from
// a fault. Earlier in the day those whom it misses have time to find another.
const lastStretch = 6 * timing.LongWait

// party describes those who wait for a lane.
func (l *Line) party(lane int, now time.Time) party {
	p := l.queue.party(lane)
	p.scattered, p.absent = !l.calm() || l.hours.called.Has(lane), l.absent(lane)
	p.lastCall, p.closes, p.final = l.lastCall(lane), l.Box.Closes(lane), l.hours.final.Has(lane)
	keptOut := p.oldest.Before(l.policy.regather) || l.Host.Now() < l.blackout.over
	p.returning = !l.calm() && !l.policy.opening && keptOut && p.lastCall.Sub(now) < lastStretch
	if p.absent == 0 {
		p.absent = l.absentExactly(lane)
	}
	if stop := l.hardStop(lane); p.final && p.waiting >= l.manifest.Mixing.Floor && p.waiting < l.policy.needed() && stop.Sub(now) < l.safeRunTime() {
		l.hours.filled[lane] = earliest(l.hours.filled[lane], l.timeOf(l.queue.nthJoin(lane, l.manifest.Mixing.Floor)))
		p.filling = earliest(l.hours.filled[lane].Add(timing.Regather), stop.Add(-timing.Slow))
	}
	p.expected = l.calendar.expects(l.firstLastCall(l.hours.opened&^(l.hours.called|l.Box.Closed())), now)
	l.calendar.gather(&p, l.manifest.Mixing.Patience, now)
	return p
}

// choose plans a run of about n voters, for a lane whose batch is due.
func (l *Line) choose(lead, n int, open federation.Lanes, now time.Time) plan {
	mixing, reserve := l.manifest.Mixing, l.policy.reserve()
	if l.queue.wanting[lead] < n+reserve {
		l.queue.callSlow() // too few would stay behind with them
	}
	p := planner{Line: l, lead: lead, least: min(n, l.policy.needed()), open: l.queue.wanting.atLeast(mixing.Floor, open)}
	p.punctual = l.punctual(p.open, mixing.Largest+2*reserve)
	awaited := l.awaits()
	for lane := range p.open.All() {
		v, share := l.party(lane, now), min(float64(l.queue.wanting[lane])/float64(l.queue.wanting[lead]), 1)
		// A final batch does not send its voters home for a lane that closes long after.
		goesAlong := l.hours.final.Has(lead) && v.lastCall.Sub(now) > timing.LongWait
		p.margins[lane] = margin{reserve, v.final || !awaited.Has(lane) && (goesAlong || l.policy.mayEmpty(v, share, now))}
	}
	if !l.hours.final.Has(lead) {
		next := p.best(n)
		if next.omitted != 0 && n < mixing.Batch && l.firstLastCall(next.omitted).Sub(now) < mixing.Patience {
			return plan{} // one run will soon serve them in all their lanes
		}
		return next
	}
	p.least = mixing.Floor
	next := p.best(n)
	if next.voters == nil && (l.queue.wanting[lead] > mixing.Largest || l.hardStop(lead).Sub(now) <= l.runTime()) {
		p.margins[lead].reserve = 0 // the line is too short for two good batches and too long for one, or time is up
		next = p.best(n)
	}
	return next
}

// absent returns about how many on the roll have neither a token in a lane nor a join. It is never too many.
func (l *Line) absent(lane int) int {
	return max(l.Box.Electorate()-int(l.Box.Tokens(lane))-len(l.present), 0)
}

// absentExactly allows for those who are here for another lane, with a token in this one or without.
func (l *Line) absentExactly(lane int) int {
	absent := l.Box.Electorate() - int(l.Box.Tokens(lane)) - len(l.present)
	for index, v := range l.present {
		if !(v.lanes &^ l.Box.Spent(index)).Has(lane) {
			absent++
		}
	}
	return max(absent, 0)
}

// allHaveCome reports whether everyone on the roll has a token in a lane or a join for it.
func (l *Line) allHaveCome(lane int) bool { return l.absent(lane) == 0 && l.absentExactly(lane) == 0 }

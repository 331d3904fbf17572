package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// startBatches starts every batch that is due, for as long as there are keys and room.
func (l *Line) startBatches(now time.Time) {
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
	for l.hasRoom() && l.Runs.Ready() {
		voters := l.nextBatch(open, now)
		if voters == nil {
			return
		}
		l.start(voters, l.crowded(voters)&open, now)
	}
}

func (l *Line) callSlow(now time.Time) {
	first, found := l.queue.aside.Min()
	if !found {
		return
	}
	due := l.policy.due(first.since, l.firstLastCall(first.lanes))
	if now.Before(due) && l.queue.aside.Len() < l.manifest.Mixing.Batch {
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
	return running < maxRunning && backlog < maxBacklog
}

// nextBatch returns the voters of a batch, if one is due. A lane whose final batch may start goes
// first, or another lane's cushion would leave too few for it. Then the most wanted does,
// so that voters who have only that one left go along with the rest.
func (l *Line) nextBatch(open federation.Lanes, now time.Time) []*voter {
	var wanted federation.Lanes
	for lane := range open.All() {
		if l.queue.wanting[lane] > 0 {
			wanted |= federation.Lane(lane)
		}
	}
	mostWanted := func(lanes federation.Lanes) []int {
		return slices.SortedStableFunc(lanes.All(), func(a, b int) int { return l.queue.wanting[b] - l.queue.wanting[a] })
	}
	lanes := append(mostWanted(wanted&l.hours.final), mostWanted(wanted&^l.hours.final)...)
	for _, lane := range lanes {
		p := l.queue.party(lane)
		p.scattered, p.absent = !l.calm() || l.hours.called.Has(lane), l.absent(lane)
		p.closes = l.Box.Closes(lane)
		l.calendar.gather(&p, l.manifest.Mixing.Patience, now)
		p.lastCall, p.final, p.cushionFor = l.lastCall(lane), l.hours.final.Has(lane), l.firstLastCall(wanted&^l.hours.final)
		take, again := l.policy.take(p, now)
		if take > 0 {
			l.policy.held = false
			return l.queue.first(lane, take)
		}
		l.wakeBy(again, now)
	}
	return nil
}

// absent returns the number on the roll who have neither a token in a lane nor a join.
func (l *Line) absent(lane int) int {
	return max(l.Box.Electorate()-int(l.Box.Tokens(lane))-len(l.present), 0)
}

// crowded returns the lanes that at least the floor of a batch wants.
func (l *Line) crowded(batch []*voter) (lanes federation.Lanes) {
	var wanting [federation.MaxLanes]int
	for _, v := range batch {
		for lane := range v.lanes.All() {
			if wanting[lane]++; wanting[lane] == l.manifest.Mixing.Floor {
				lanes |= federation.Lane(lane)
			}
		}
	}
	return lanes
}

package scheduler

import (
	"slices"
	"time"

	"referendum/federation"
)

// startBatches starts every batch that is due, for as long as there are keys and room.
func (s *Scheduler) startBatches(now time.Time) {
	s.callSlow(now)
	if s.line.len() < s.manifest.Mixing.Floor {
		return
	}
	open := s.hours.opened &^ (s.hours.stopped | s.hours.closing | s.Box.Closed())
	s.stockUp()
	for s.hasRoom() && s.stockedRelay() >= 0 {
		batch := s.nextBatch(open, now)
		if batch == nil {
			return
		}
		s.start(batch, s.crowded(batch)&open)
	}
}

func (s *Scheduler) callSlow(now time.Time) {
	if len(s.line.aside) == 0 {
		return
	}
	first := s.line.aside[0]
	due := s.policy.due(first.since, s.firstLastCall(first.lanes))
	if now.Before(due) && len(s.line.aside) < s.manifest.Mixing.Batch {
		s.wakeBy(due, now)
	} else {
		s.line.callSlow()
	}
}

func (s *Scheduler) hasRoom() bool {
	var running, backlog int
	for _, h := range s.Box.Holds() {
		backlog += h.Lanes.Len()
	}
	for _, r := range s.runs {
		if running += r.lanes.Len(); r.stage >= mixing {
			backlog += r.lanes.Len()
		}
	}
	return running < maxRunning && backlog < maxBacklog
}

// nextBatch takes a batch out of the line if one is due. The most wanted lane goes
// first, so that voters who have only that one left go along with the rest.
func (s *Scheduler) nextBatch(open federation.Lanes, now time.Time) []*voter {
	var wanted federation.Lanes
	for lane := range open.All() {
		if s.line.wanting[lane] > 0 {
			wanted |= federation.Lane(lane)
		}
	}
	lanes := slices.SortedStableFunc(wanted.All(), func(a, b int) int { return s.line.wanting[b] - s.line.wanting[a] })
	for _, lane := range lanes {
		p := s.line.party(lane)
		p.scattered, p.absent = !s.calm(), s.absent(lane)
		s.calendar.gather(&p, s.manifest.Mixing.Patience, now)
		if p.lastCall = s.lastCall(lane); !s.hours.settled.Has(lane) {
			p.reserveFor = s.firstLastCall(wanted &^ s.hours.settled)
		}
		take, again := s.policy.take(p, now)
		if take > 0 {
			s.policy.held = false
			return s.line.cut(lane, take)
		}
		s.wakeBy(again, now)
	}
	return nil
}

// absent returns the number on the roll who have neither a token in a lane nor a join.
func (s *Scheduler) absent(lane int) int {
	return max(s.Box.Electorate()-int(s.Box.Tokens(lane))-len(s.present), 0)
}

// crowded returns the lanes that at least the floor of a batch wants.
func (s *Scheduler) crowded(batch []*voter) (lanes federation.Lanes) {
	var wanting [federation.MaxLanes]int
	for _, v := range batch {
		for lane := range v.lanes.All() {
			if wanting[lane]++; wanting[lane] == s.manifest.Mixing.Floor {
				lanes |= federation.Lane(lane)
			}
		}
	}
	return lanes
}

package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// This file keeps one invariant: to meet a deadline, an office takes on at most mostToMix of work.
// A lodgement is quickly taken, but it has yet to be mixed, and that costs about twice what a run would.
// A long line that lodged at once would delay the total in proportion to its length, and
// take the processors from its own runs. So whoever finds no room to lodge goes on waiting for a run.

// mostToMix counts batches of one lane. It is what the pools of the office with the most lanes may hold at any close.
const mostToMix = federation.MaxLanes

// lodging returns how many voters have been asked to lodge, and are not in the log yet.
func (l *Line) lodging() int {
	voters := len(l.present) - l.queue.len()
	for _, b := range l.batches {
		voters -= b.seated
	}
	return voters
}

// roomToMix returns how many more voters may lodge in some open lanes, although they could shuffle.
// It leaves out the floor that each pool keeps, so there is room again once all cuts are mixed.
func (l *Line) roomToMix(open federation.Lanes) int {
	mixing := l.manifest.Mixing
	ballots := mostToMix * mixing.Batch
	for lane := range l.office.Lanes().All() {
		pool := l.Box.Pool(lane)
		ballots -= max(pool.Saved-pool.Mixed-mixing.Floor, 0)
	}
	return ballots/max(open.Len(), 1) - l.lodging()
}

// askBeforeHardStop has the front of the line lodge in the lanes where a run might not end in time.
func (l *Line) askBeforeHardStop(shuffling, open federation.Lanes, now time.Time) {
	var ending federation.Lanes
	for lane := range shuffling.All() {
		if l.reached(l.hardStop(lane).Add(-l.runTime()), now) {
			ending |= federation.Lane(lane)
		}
	}
	if ending != 0 {
		l.askFirst(ending, l.roomToMix(open), open)
	}
}

// askLatecomers sees to those who joined after last call, and are still waiting as the closing time of some lanes comes. They
// lodge if there is room for them all, and otherwise keep their places, behind those who came before them.
// A leader that notices this late does neither, since other offices' counts may be out by then.
func (l *Line) askLatecomers(lanes federation.Lanes, now time.Time) {
	if l.Box.Keys() == nil || now.Sub(l.firstLastCall(lanes)) > l.manifest.Mixing.LastCall+timing.Tick {
		return
	}
	var latecomers []*voter
	for _, v := range l.queue.all() {
		if v.lanes&lanes&^l.inTime(v) != 0 {
			latecomers = append(latecomers, v)
		}
	}
	hasRoom := len(latecomers) <= l.roomToMix(l.taking())
	for _, v := range latecomers {
		if hasRoom {
			l.ask(v, l.taking())
		} else {
			v.kept |= lanes
		}
	}
}

// keepsLatecomers reports whether any of those still waits for a lane.
func (l *Line) keepsLatecomers(lane int) bool {
	for _, v := range l.present {
		if v.state == waiting && (v.kept & v.lanes).Has(lane) {
			return true
		}
	}
	return false
}

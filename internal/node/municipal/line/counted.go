package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// This file decides whether a seal says that the office could not count who was waiting. That speaks of a whole
// roll, so it takes two things that no voter can feign: the office owes time for trouble of its own, and it has had
// no quiet spell since the last punctual voter came. A few who are slower than such a spell leave notices.

// counted reports whether the office has no reason to think that voters are still being kept out of a lane.
func (l *Line) counted(lane int) bool {
	if !l.manifest.TakesVoters() {
		return false // no client even asks under an earlier release's manifest
	}
	if l.heard().Has(lane) || l.heardAt(l.hearing.quiet).Has(lane) {
		return true
	}
	return l.troubles.silent.IsZero() && l.Host.Now() >= l.ledger.atFaultUntil()
}

// quietSpell returns how long the office must serve without a punctual voter coming. Those whom it has kept out
// return all along their way back, so a quarter of the longest does not pass without one unless they are few.
func (l *Line) quietSpell() time.Duration {
	return max(timing.Hearing, timing.WayBack(timing.MostBackOff, l.ledger.breadth)/4)
}

// noticeQuiet notes such a spell, in the lanes that a calm office would have heard before it began.
func (l *Line) noticeQuiet(now time.Time) {
	h := &l.hearing
	if l.hours.called&^h.settled == 0 || !l.troubles.silent.IsZero() {
		return
	}
	if spell := l.quietSpell(); l.Host.Now()-spell >= max(h.lastCame, l.ledger.servingSince()) {
		h.quiet = latest(h.quiet, now.Add(-spell))
	}
}

// breakQuiet notes a join that is owed some lanes. In those that are past their last call, others may be behind it.
func (l *Line) breakQuiet(owed federation.Lanes) {
	h := &l.hearing
	for lane := range (owed & l.hours.called).All() {
		h.lastCame = l.Host.Now()
		if by := l.heardBy(lane); !h.quiet.Before(by) {
			h.quiet = by.Add(-time.Millisecond)
		}
	}
}

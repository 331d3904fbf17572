package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// This file decides whether a seal says that the office could not count who was waiting. That speaks of a whole
// roll, so it takes two things: the office owes time for trouble of its own or for a grave blackout, and it has had
// no quiet spell since the last punctual voter came. A few who are slower than such a spell leave notices.

// Voters who stop their own packets show an office just what a blackout does. So one is grave only if it has
// cut off severalCutOff and nobody gets through, or manyCutOff, who could be a batch by themselves.
const severalCutOff, manyCutOff = 5, federation.MinFloor

// counted reports whether the office has no reason to think that voters are still being kept out of a lane.
func (l *Line) counted(lane int) bool {
	if !l.manifest.TakesVoters() {
		return false // no client even asks under an earlier release's manifest
	}
	if l.heard().Has(lane) || l.heardAt(l.hearing.quiet).Has(lane) {
		return true
	}
	return l.troubles.silent.IsZero() && l.Host.Now() >= l.ledger.atFaultUntil() && !l.owesForDark()
}

// isDark reports whether the missing show a grave blackout that still goes on.
func (l *Line) isDark() bool {
	cutOff := l.blackout.missing.cutOff
	return cutOff >= manyCutOff || cutOff >= severalCutOff && l.heardAt(l.lastReached()) == 0
}

// lastReached returns when a voter last got through to this leader, or zero.
func (l *Line) lastReached() time.Time {
	b := &l.blackout
	if b.spoke == b.elected {
		return time.Time{}
	}
	return l.timeOf(b.spoke)
}

// owesForDark reports whether such a blackout may still keep voters out. It has not ended, but has turned
// out not to be grave, if others have got through while all the missing stay away.
func (l *Line) owesForDark() bool {
	m := &l.blackout.missing
	refuted := m.cutOff >= severalCutOff && !m.anyBack && !l.isDark()
	return l.Host.Now() < l.ledger.darkUntil() && !refuted
}

// quietSpell returns how long the office must serve without a punctual voter coming. Those whom it has kept out
// return all along their way back, so a quarter of the longest does not pass without one unless they are few.
func (l *Line) quietSpell() time.Duration {
	return max(timing.Hearing, timing.WayBack(timing.MostBackOff, l.ledger.breadth)/4)
}

// noticeQuiet notes such a spell, in the lanes that a calm office would have heard before it began.
func (l *Line) noticeQuiet(now time.Time) {
	h, m := &l.hearing, &l.blackout.missing
	if l.hours.called&^h.settled == 0 || !l.troubles.silent.IsZero() || m.mayShowOutage() {
		return
	}
	spell := l.quietSpell()
	if l.Host.Now()-spell < max(h.lastCame, l.ledger.servingSince()) {
		return
	}
	began := now.Add(-spell)
	if m.cutOff >= severalCutOff && l.lastReached().Before(began) {
		began = l.lastReached() // the blackout may yet be grave for a lane with a later last call
	}
	h.quiet = latest(h.quiet, began)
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

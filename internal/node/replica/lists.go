package replica

import (
	"referendum/internal/base/smallset"
	"referendum/internal/node/keeping"
	"referendum/internal/timing"
)

// settleLists has a leader propose the next [keeping.List], if one is due.
func (r *Replica) settleLists() {
	t := &r.consent
	lastHasCounted := r.appliedTerm == t.term && t.keptIndex >= r.log.lists.Last().Index
	if !lastHasCounted || r.needsNoList() {
		return
	}
	seen := r.attendance()
	seen.Present |= r.panel.those(r.mayBeReached)
	next, step := r.panel.members.NextList(r.log.lists, seen)
	if step == keeping.KeepList {
		return
	}
	// The rest must have shown that they are there, or the list could leave out one that the office needs.
	if step == keeping.ChangeList && !r.rule().CanWriteList(next, r.panel.those(r.hasJustAnswered), r.depthNow()) {
		r.callKeepers(timing.Heartbeat)
		return
	}
	if err := r.node.Propose(next.Entry(r.certified.Certificate)); err == nil {
		r.handleReady()
		r.writeLog()
	}
}

func (r *Replica) attendance() keeping.Attendance {
	return keeping.Attendance{
		Answered:         r.panel.those(r.holdsClaim),
		Current:          r.panel.those(r.isUpToDate),
		Present:          r.panel.those(r.answersWithin(r.patience(timing.LeaveOutKeeper))),
		PresentForOffice: r.panel.those(r.keepsItsOfficeListed),
		Ordered:          r.orders.offices,
		DoubtsLists:      r.panel.doubtsLists,
	}
}

// needsNoList is a quick test for the usual state: the first list is written, nobody is left out, and no keeper is late.
func (r *Replica) needsNoList() bool {
	if !r.log.lists.FirstHasCounted() || r.log.lists.LeftOut().InEither != (keeping.Absence{}) {
		return false
	}
	punctual := r.panel.those(r.answersWithin(min(timing.LeaveOutKeeper, timing.LeaveOutOffice)))
	return punctual&^r.panel.those(r.isLate) == r.panel.all()
}

// keepsItsOfficeListed holds for a late keeper too, unless there is an order. Its office may be needed as soon as another fails.
func (r *Replica) keepsItsOfficeListed(s *panelist) bool {
	return r.answersWithin(r.patience(timing.LeaveOutOffice))(s) && (!r.isLate(s) || !r.orders.offices.Has(s.office))
}

// silentKeepers returns the keepers that have owed an answer for so long that their office may be spared.
func (r *Replica) silentKeepers() smallset.Set {
	return r.panel.all() &^ r.panel.those(r.answersWithin(r.patience(timing.LeaveOutOffice)))
}

// isUpToDate is false while a keeper is being refilled. If it were taken back then, entries might have to wait for that.
func (r *Replica) isUpToDate(s *panelist) bool {
	return !s.owes && !r.isLate(s) && r.holdsClaim(s) && s.holds.Index >= r.log.lists.Last().Index
}

func (r *Replica) hasJustAnswered(s *panelist) bool {
	return s.answered && !s.broken && r.host.Now()-s.heardAt < timing.PeerDoubt
}

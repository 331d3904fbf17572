package replica

import (
	"time"

	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
	"referendum/internal/timing"
)

// A keeper on a thin line answers every call, and still holds up the office. So one that
// takes far longer over an entry than another office has is late, until it keeps up again. The status names it, and an order can leave it out.

// arrears are the entries that a keeper has been sent and lacks, although a majority of some office has them.
type arrears struct {
	upTo disklog.Position // or zero, if there are none
	due  time.Duration
	late bool // with these, or with those before them
}

// isLate reports whether a keeper does not keep up with this leader.
func (r *Replica) isLate(s *panelist) bool {
	now := r.election.role
	return s.arrears.late && s.holds.Compare(r.feeder.Goal(s.place).Note.Position) < 0 && now.leader == r.id.Replica && now.term == s.arrears.upTo.Term
}

// timeArrears is called at each of a leader's heartbeats.
func (r *Replica) timeArrears() {
	now := r.host.Now()
	front, took := r.panel.front()
	// If the thin line is this office's own, the copies cross it one after another.
	limit := max(r.patience(timing.LeaveOutOffice), time.Duration(len(r.panel.offices))*took)
	for _, s := range r.panel.panelists {
		a, owed := &s.arrears, r.feeder.Goal(s.place).Note.Position
		if front.Compare(owed) < 0 {
			owed = front
		}
		switch isTimed := a.upTo.Term == owed.Term; {
		case s.holds.Compare(owed) >= 0:
			*a = arrears{}
		case isTimed && s.holds.Compare(a.upTo) < 0:
			if !a.late && now >= a.due {
				a.late = true
				r.host.Log().Warn("a keeper does not keep up", "keeper", r.signer.Manifest().ReplicaName(s.id))
			}
		default:
			*a = arrears{upTo: owed, due: now + limit, late: isTimed && a.late && now >= a.due}
		}
	}
}

// front returns the furthest note that a majority of some office holds, and how long the slowest of those took over its last.
func (p *panel) front() (front disklog.Position, took time.Duration) {
	var holders smallset.Set
	for _, s := range p.panelists {
		asFar := p.those(func(peer *panelist) bool { return peer.office == s.office && peer.holds.Compare(s.holds) >= 0 })
		if s.holds.Compare(front) > 0 && p.hasMajorityIn(s.office, asFar) {
			front, holders = s.holds, asFar
		}
	}
	for _, s := range p.panelists {
		if holders.Has(s.place) {
			took = max(took, s.took)
		}
	}
	return front, took
}

package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// In Raft any one replica can end a term, and an honest one sometimes must. A liar could do so without end.
// So that word is rationed once it has been used too often. All that happens here is that messages
// are dropped, as a network might, so nothing here bears on safety.

const (
	// A peer may unseat so many working leaders at once. Then it must rest for a second, and twice as long each time.
	freeUnseatings, mostUnseatings = 3, 12
	unseatingFades                 = 10 * time.Minute

	// After so many terms the office is restless, and each replica in turn sits out of the elections.
	restlessTerms, mostTerms = 12, 24
	termFades                = 10 * time.Second
	// A turn outlasts a leader's silence and an election. Some are nobody's, for elections that slow disks prolong.
	turnLength, turns = 4 * time.Second, 8

	// lastResort is how long an office must lack a leader before a caught forker gets votes. A liar can frame an honest replica.
	lastResort = (turns + 2) * turnLength
)

type unrest struct {
	terms fading
	since time.Duration // it has had this leader, or none
}

// A repute is what a peer has done lately, in any of its processes.
type repute struct {
	unseatings              fading
	restsUntil, caughtUntil time.Duration
}

// A fading counts events, and forgets one in each period.
type fading struct{ goneAt time.Duration }

func (f *fading) add(now, period time.Duration, most int) {
	f.goneAt = min(max(f.goneAt, now)+period, now+time.Duration(most)*period)
}

func (f *fading) count(now, period time.Duration) int {
	return int(max(0, f.goneAt-now+period-1) / period)
}

func (r *Replica) noteUnrest(was, is role) {
	if is.term != was.term {
		r.unrest.terms.add(r.host.Now(), termFades, mostTerms)
	}
	if is.leader != was.leader {
		r.unrest.since = r.host.Now()
	}
}

// heeds reports whether a peer's message of Raft is to have any effect.
func (r *Replica) heeds(from int, m *pb.Message) bool {
	is, now := r.role(), r.host.Now()
	isPreVote := m.GetType() == pb.MsgPreVote || m.GetType() == pb.MsgPreVoteResp && !m.GetReject()
	endsTerm := m.GetTerm() > is.term && !isPreVote
	switch {
	case asksForVote(m): // Raft itself refuses that while there is a leader
		isCaught := now < r.peers[from].repute.caughtUntil && now-r.unrest.since < lastResort
		return !isCaught && !r.sitsOut(from)
	case endsTerm && r.isLed() && from != is.leader:
		return r.mayUnseat(from)
	case endsTerm || isFromLeader(m):
		return !r.sitsOut(from)
	default:
		return true
	}
}

// isLed reports whether this replica's leader has had an entry count. Anybody can merely say that it leads.
func (r *Replica) isLed() bool {
	is := r.role()
	return is.leader != NoLeader && r.appliedTerm == is.term
}

// sitsOut reports whether a peer may only answer. In a liar's turn, the others elect a leader undisturbed.
func (r *Replica) sitsOut(peer int) bool {
	if r.unrest.terms.count(r.host.Now(), termFades) < restlessTerms || r.isLed() {
		return false
	}
	return r.host.Wall().UnixMilli()/turnLength.Milliseconds()%turns == int64(peer)
}

// mayUnseat reports whether a peer may end a working leader's term now, and counts that.
func (r *Replica) mayUnseat(peer int) bool {
	its, now := &r.peers[peer].repute, r.host.Now()
	if r.role().leader == r.id.Replica && !r.leadsWithout(peer) {
		return true
	}
	if now < its.restsUntil {
		return false
	}
	its.unseatings.add(now, unseatingFades, mostUnseatings)
	if beyond := its.unseatings.count(now, unseatingFades) - freeUnseatings; beyond > 0 {
		rest := time.Second << (beyond - 1)
		its.restsUntil = now + rest
		r.host.Log().Warn("a peer keeps unseating leaders, and must now wait to do so again", "replica", peer, "wait", rest)
	}
	return true
}

// leadsWithout reports whether this leader does not need a peer. That one may be honest, and in a later term on a liar's word.
func (r *Replica) leadsWithout(peer int) bool {
	heard := 1
	for i := range r.peers {
		if r.isPeer(i) && i != peer && !r.isMissing(i) {
			heard++
		}
	}
	return heard >= r.majority() && r.host.Now()-max(r.handover.agreedAt, r.unrest.since) < overdue
}

package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"referendum/internal/base/smallset"
	"referendum/internal/node/keeping"
	"referendum/internal/node/uplink"
	"referendum/internal/timing"
)

// A refill sends old entries to a keeper or a replica that has been away. While the office can work without that one, the
// refill gets only what the links have to spare; see [uplink.Budget]. Once the office needs it, nothing holds it back.

// A refill is that of a log, between this replica and one peer, in either direction.
type refill struct {
	budget      uplink.Budget
	sentTo      uint64        // the last old entry that this leader has sent
	copiesUntil time.Duration // the peer is recovering, and a piece of this log may be on its way to it
}

// noteQueues follows each of a peer's messages, which says whether its link has a queue, and each change of this machine's.
func (r *Replica) noteQueues(p *peer) {
	p.refill.budget.SetQueued(r.host.Now(), r.handover.queue > 0 || !p.reaches.Has(needSpare))
}

// canSpareKeepers returns a test of whether a note would now count without some keepers.
func (r *Replica) canSpareKeepers() func(keepers smallset.Set) bool {
	isPunctual := r.answersWithin(r.patience(timing.KeeperSilence))
	working, rule, depth := r.panel.those(func(s *panelist) bool { return !s.broken && isPunctual(s) }), r.rule(), r.depthNow()
	if r.host.Now() < r.telling.strictUntil && rule.IsWritten(working, keeping.Deep) { // so that it waits for no slow follower
		depth = keeping.Deep
	}
	return func(keepers smallset.Set) bool { return rule.IsWritten(working&^keepers, depth) }
}

// canSpareFollower reports whether a leader has a majority that keeps up without one of its followers, and the keepers that a majority needs.
func (r *Replica) canSpareFollower(follower int) bool {
	working := 1
	for i := range r.peers {
		if r.isPeer(i) && i != follower && !r.isMissing(i) && !r.peers[i].aside && r.consent.synced[i] >= max(r.panel.told.Index, r.applied) {
			working++
		}
	}
	return working >= r.majority() && (r.lineIsFull() || r.written(r.answersWithin(timing.KeeperSilence), keeping.Deep))
}

// canBeSpared reports whether a recovering replica hears a peer that is in touch with a sure majority without it,
// and none which says that the keepers are too few for a mere majority.
func (r *Replica) canBeSpared() bool {
	var sure smallset.Set
	for i := range r.peers {
		if r.isPeer(i) && !r.isMissing(i) && r.peers[i].lacks.Has(needDepth) {
			return false
		}
		sure = sure.With(i, r.isPeer(i) && r.peers[i].sure && !r.peers[i].aside)
	}
	for i := range r.peers {
		if sure.Has(i) && !r.isMissing(i) && (r.peers[i].hears.With(i, true)&sure).Len() >= r.majority() {
			return true
		}
	}
	return false
}

// copyBudget returns the size of the next piece that a recovering replica asks its source for, and how long that must wait.
func (r *Replica) copyBudget() (bytes int, wait time.Duration) {
	if !r.canBeSpared() {
		return fetchBytes, 0
	}
	b, now := &r.peers[r.recovery.source].refill.budget, r.host.Now()
	return min(b.Piece(now), fetchBytes), b.Wait(now)
}

// paceAppend shortens an append to a follower that lacks more than one append can carry, and reports whether it may leave.
// One that may not counts as lost, so that Raft offers it again after each heartbeat.
func (r *Replica) paceAppend(to int, m *pb.Message) bool {
	entries := m.GetEntries()
	if len(entries) == 0 {
		return true
	}
	if p := r.progressOf(to); p.State == tracker.StateProbe && m.GetIndex() >= p.Next { // it follows one that was held back
		return false
	}
	if m.GetIndex() >= r.applied { // it has only live entries
		return true
	}
	b, now, isFarBehind := &r.peers[to].refill.budget, r.host.Now(), entries[len(entries)-1].GetIndex() < r.applied
	if room := b.Piece(now); room != uplink.Unlimited && isFarBehind && r.canSpareFollower(to) {
		if r.node.ReportUnreachable(raftID(to)); b.Wait(now) > 0 {
			return false
		}
		for i, e := range entries {
			if room -= len(e.GetData()); room < 0 {
				m.Entries = entries[:max(i, 1)]
				break
			}
		}
	}
	b.Sent(now)
	r.peers[to].refill.sentTo = m.GetIndex() + uint64(len(m.GetEntries()))
	return true
}

// isRefilling reports whether a piece of this office's log may be crossing a leader's link for a refill.
// The copies that it keeps for others do not count. Those go on whoever leads, and a busy machine always has one that lags.
func (r *Replica) isRefilling() bool {
	for i := range r.peers {
		if f := &r.peers[i].refill; r.isPeer(i) && !r.isMissing(i) && (r.progressOf(i).Match < f.sentTo || r.host.Now() < f.copiesUntil) {
			return true
		}
	}
	return r.feeder.IsRefilling()
}

// progressOf returns what a leader's Raft knows of a follower.
func (r *Replica) progressOf(follower int) (found tracker.Progress) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == raftID(follower) {
			found = progress
		}
	})
	return found
}

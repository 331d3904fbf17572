package replica

import (
	"go.etcd.io/raft/v3"

	"referendum/internal/base/smallset"
	"referendum/internal/timing"
)

// A replica is stranded if it runs, and its route to the leader is broken in either direction. The leader can do without it, but
// clients may not: those that reach only it and one follower of three never get the same answer from a majority.
//
// So a stranded replica that clients keep asking says that it lacks links. The lead then moves to a follower that belongs with it to a majority
// whose members all hear each other. Every message says whom its sender hears. Followers usually have nothing to tell each other,
// so they greet their peers meanwhile. A broken route that no client minds unseats nobody.

// Wanted says that a client needs an answer from this replica's log. It sends nothing, so any reader may call it.
func (r *Replica) Wanted() { r.handover.wantedUntil = r.host.Now() + timing.Wanted }

// isStranded reports whether clients ask a replica that may have no route to the leader, by its own word.
func (r *Replica) isStranded(replica int) bool {
	if replica != r.id.Replica {
		return r.peers[replica].lacks.Has(needLinks) && replica != r.election.role.leader
	}
	leader := r.election.role.leader
	return r.host.Now() < r.handover.wantedUntil && leader != replica && (leader == NoLeader || !r.areLinked(replica, leader))
}

// areLinked reports whether two replicas hear each other, as far as this one knows.
func (r *Replica) areLinked(a, b int) bool { return r.heardBy(a).Has(b) && r.heardBy(b).Has(a) }

func (r *Replica) heardBy(replica int) smallset.Set {
	switch {
	case replica == r.id.Replica:
		return r.running()
	case r.isMissing(replica):
		return 0
	}
	return r.peers[replica].hears
}

// isDeaf reports whether a leader hears a peer that does not hear it. That one takes no entries, and is as good as missing.
func (r *Replica) isDeaf(peer int) bool {
	return r.election.role.state == raft.StateLeader && !r.peers[peer].hears.Has(r.id.Replica)
}

// noteStranded looks at a peer's message for a sign that the peer is stranded, or this replica itself.
func (r *Replica) noteStranded(from int) {
	h, now, leader := &r.handover, r.host.Now(), r.election.role.leader
	if r.node == nil || !r.isPeer(leader) || now-h.greetedAt < timing.Heartbeat/2 {
		return
	}
	if from == leader {
		from = r.id.Replica
	}
	if r.isStranded(from) {
		h.greetedAt = now
		r.sendAll(kindTicket)
		r.tryFor(smallset.Set(0).With(needLinks, r.canUnite()))
	}
}

// canUnite reports whether this follower and a stranded replica are in a majority whose members all hear each other.
func (r *Replica) canUnite() bool {
	self, leader := r.id.Replica, r.election.role.leader
	if !r.isPeer(leader) || !r.areLinked(self, leader) {
		return false
	}
	for group := range smallset.Set(1) << len(r.peers) {
		isWhole, hasStranded := group.Has(self) && !group.Has(leader) && group.Len() == r.majority(), false
		for a := 0; isWhole && a < len(r.peers); a++ {
			for b := range a {
				isWhole = isWhole && (!group.Has(a) || !group.Has(b) || r.areLinked(a, b))
			}
			hasStranded = hasStranded || group.Has(a) && r.isStranded(a) && !r.areLinked(a, leader)
		}
		if isWhole && hasStranded {
			return true
		}
	}
	return false
}

// uniter returns the follower to which a leader should hand over for a stranded replica's sake, or NoLeader.
// It is called at each heartbeat, with what any successor must reach.
func (r *Replica) uniter(needs smallset.Set) int {
	h, now, best, lacksPeer := &r.handover, r.host.Now(), NoLeader, false
	needs = needs.With(needLinks, true).With(needRelays, r.relays != nil)
	for i, p := range r.peers {
		if !r.isPeer(i) {
			continue
		}
		lacksPeer = lacksPeer || !r.areLinked(i, r.id.Replica)
		if r.couldSucceed(i, needs) && (best == NoLeader || p.hears.Len() > r.peers[best].hears.Len()) {
			best = i
		}
	}
	if best == NoLeader || !lacksPeer || r.role().state != raft.StateLeader || now < h.busyUntil || h.queue > 0 {
		h.unitedAt = now
	}
	if now-h.unitedAt < timing.Stranded {
		return NoLeader
	}
	return best
}

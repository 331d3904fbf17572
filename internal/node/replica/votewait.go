package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"referendum/internal/base/smallset"
	"referendum/internal/timing"
)

// A vote is sent only once it is synced, and no fixed wait is long enough for every disk. So a replica without
// a leader tells its peers while it syncs, and no term is given up while a disk that it needs is still at work.
// Another term would need that disk too.

// beginVoteWait gives the election of this term its time, at the candidate and at a voter alike.
func (r *Replica) beginVoteWait() {
	e := &r.election
	e.waitEnds = r.host.Now() + 2*r.longestAllowance() + r.jitter(timing.VoteWait+backOff(2*timing.CampaignRetry, e.tries, 5))
	r.setAlarm(timing.VoteWait, r.awaitVotes)
}

func (r *Replica) awaitVotes() {
	switch left := r.election.waitEnds - r.host.Now(); {
	case r.isClaiming():
		r.wake()
	case r.awaitsLastVotes():
		r.sendAll(kindBeat)
		r.waitOn()
	case r.awaitedDisks() != 0:
		r.sendAll(kindTicket) // so that quick replicas find out when they make a majority by themselves
		r.waitOn()
	case left > 0:
		r.setAlarm(min(left, timing.VoteWait), r.awaitVotes)
	default:
		r.wake()
	}
}

// waitOn begins the wait anew. A candidate may need a fence once its votes have come, and must then know which keepers are there.
func (r *Replica) waitOn() {
	if r.role().state == raft.StateCandidate {
		r.callKeepers(timing.PeerDoubt)
	}
	r.beginVoteWait()
}

// awaitsLastVotes reports whether a candidate, which reaches too few keepers to make do with its majority,
// lacks only the votes of replicas that are syncing.
func (r *Replica) awaitsLastVotes() bool {
	if !r.hasMajority() {
		return false
	}
	for i, vote := range r.consent.votes {
		if vote == nil && !r.isSyncing(i) {
			return false
		}
	}
	return slices.Contains(r.consent.votes, nil)
}

// awaitedDisks returns the replicas that are syncing, unless this one can make a majority without them.
func (r *Replica) awaitedDisks() (syncing smallset.Set) {
	var quick smallset.Set
	for i := range r.peers {
		switch {
		case r.isSyncing(i):
			syncing = syncing.With(i, true)
		case i == r.id.Replica, r.heardWithin(i, timing.Heartbeat):
			quick = quick.With(i, true)
		}
	}
	if quick.Has(r.id.Replica) && quick.Len() >= r.majority() {
		return 0
	}
	return syncing
}

// isSyncing reports whether a replica is known to be in a write that is not quick.
func (r *Replica) isSyncing(replica int) bool {
	if replica == r.id.Replica {
		return r.watch.looks > 0
	}
	return r.host.Now() < r.peers[replica].syncsUntil
}

// describeAwaitedDisk names a stuck disk for which the office is without a leader, if there is one.
func (r *Replica) describeAwaitedDisk() string {
	if r.role().leader != NoLeader {
		return ""
	}
	awaited := r.awaitedDisks()
	for i, p := range r.peers {
		lag := p.lag
		if i == r.id.Replica {
			lag = r.watch.lag()
		}
		if awaited.Has(i) && lag >= stuckLooks {
			return fmt.Sprintf("electing a leader, which waits for the disk of replica %d: a write to it has taken %v", i, lagTime(lag))
		}
	}
	return ""
}

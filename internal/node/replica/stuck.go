package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"referendum/internal/base/smallset"
	"referendum/internal/timing"
)

const (
	// A write is timed in looks at it, and not by the clock, so that a pause of
	// the whole process does not pass for a hung disk.
	slowLooks  = int(timing.SlowWrite/timing.DiskLook) + 1
	stuckLooks = int(timing.StuckWrite/timing.DiskLook) + 1
	// outrun is how many times faster the others' disks must be. When all are slow,
	// no other replica would do better.
	outrun = 4

	// maxWaiting bounds the answers that wait for a sync. Beyond it Raft sees only
	// heartbeats, which need none.
	maxWaiting = 1 << 14
)

// A watch finds out that the disk is slow or has stopped answering. Such a replica sends
// heartbeats and takes work as ever, but applies late or never, so it must step aside.
type watch struct {
	stop          func() // the timer that will look, or nil
	looks, before int    // that the write under way has had, and the one before it
	slow          int    // writes in a row before this one, in each of which others did better
	stuckRead     int    // the looks that a read has had, if it is stuck
	aside         bool
}

// aside reports whether the replica leaves the office's work to its peers.
func (r *Replica) aside() bool { return r.watch.aside }

// lag is how slow the disk is, in looks. It goes in every message to a peer.
func (w *watch) lag() int { return max(w.looks, w.before, w.stuckRead) }

func (r *Replica) watchWrite() {
	if r.watch.stop == nil {
		r.watch.stop = r.host.After(timing.DiskLook, func() { r.guard(r.look) })
	}
}

func (r *Replica) look() {
	w := &r.watch
	if w.stop = nil; !r.log.Writing() {
		return
	}
	r.watchWrite()
	if w.looks++; w.looks == stuckLooks {
		r.host.Log().Warn(r.stuckFor())
	}
	if r.node != nil && r.role().leader == NoLeader {
		r.sendAll(kindSyncing)
	}
	if r.node != nil && (w.lag() >= stuckLooks || w.looks >= slowLooks && w.slow+1 >= timing.SlowWrites) {
		r.setAside(r.othersDoBetter())
	}
}

// wrote ends the watch on a write. A disk that was slow must show a quick one, or
// have nothing left to write, before its replica comes back.
func (r *Replica) wrote() {
	w := &r.watch
	if w.stop != nil && !r.log.HasQueued() { // or the replica would wake once more for each entry
		w.stop()
		w.stop = nil
	}
	if w.slow++; w.looks < slowLooks || r.node == nil || !r.othersDoBetter() {
		w.slow = 0
	}
	if w.before, w.looks = w.looks, 0; w.stuckRead == 0 && (w.before < slowLooks || !r.log.HasQueued()) {
		r.setAside(false)
	}
}

// othersDoBetter reports whether the office is better off without this replica. A
// leader needs a whole majority to take over. A follower stays in Raft, so it is
// enough that the leader can take its voters and bundles.
func (r *Replica) othersDoBetter() bool {
	faster := func(p peer) bool { return !p.aside && outrun*p.lag <= r.watch.lag() }
	switch leader := r.role().leader; leader {
	case NoLeader:
		return r.watch.aside
	case r.id.Replica:
		var successors, missing smallset.Set
		for i := range r.peers {
			missing = missing.With(i, r.isPeer(i) && r.isMissing(i))
		}
		for i, p := range r.peers {
			if r.isPeer(i) && !missing.Has(i) && faster(p) {
				successors |= p.hears&missing | 1<<i // one that only this replica misses can still help another to lead
			}
		}
		return successors.Len() >= r.majority()
	default:
		return faster(r.peers[leader])
	}
}

func (r *Replica) setAside(aside bool) {
	if aside == r.watch.aside {
		return
	}
	if r.watch.aside = aside; !aside {
		r.host.Log().Info("the replica takes its part again")
		return
	}
	r.host.Log().Error("the replica steps aside until its disk answers")
	if r.role().state == raft.StateLeader {
		r.node.Tick() // the heartbeat says so, and its followers elect another
	}
}

func (r *Replica) stuckFor() string {
	if r.watch.stuckRead > r.watch.looks {
		return fmt.Sprintf("a read from its disk has taken %v", lagTime(r.watch.stuckRead))
	}
	return fmt.Sprintf("a write to its disk has taken %v", lagTime(r.watch.lag()))
}

// lagTime returns how long a write with so many looks has taken at least.
func lagTime(looks int) time.Duration { return time.Duration(looks-1) * timing.DiskLook }

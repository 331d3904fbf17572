package replica

import "referendum/internal/timing"

// Progress returns the index of the last entry that the replica has applied, and of the last in its log.
func (r *Replica) Progress() (applied, last uint64) { return r.applied, r.log.History().Last().Index }

// Unseat has a follower leave its leader's term, and refuse that replica its vote in the election that follows.
// Any replica may end a term, so this has no bearing on safety.
func (r *Replica) Unseat() {
	r.guard(func() {
		if r.node == nil || !r.isPeer(r.role().leader) {
			return
		}
		is := r.role()
		its := &r.peers[is.leader].repute
		its.caughtUntil = max(its.caughtUntil, r.host.Now()+timing.Forgotten)
		r.moveToTerm(is.term + 1)
	})
}

package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
)

// An office whose replicas all run needs no witness, so an entry can count that only
// one witness has heard of. If the office is then restored while that one is out of
// reach, it goes on. It stops as soon as that witness answers.

// describeRestore says so if a log has gone on without an entry that had counted. Every
// leader has all such entries of earlier terms, and a term has one leader.
func (r *Replica) describeRestore(log history) string {
	last, told := log.last(), r.panel.told
	for _, s := range r.panel.seats {
		counted := position{term: s.first.term, index: s.first.counted}
		passed := last.term > counted.term && !log.holds(counted)
		ledAgain := last.term == counted.term && told.term == counted.term && s.first.life != r.life
		if counted.index > 0 && (passed || ledAgain) {
			return fmt.Sprintf("stopped: the witness %s knows of entry %d of term %d, and this office has gone on without it. "+
				oldDisks+"Keep every disk, and have the office recorded as failed",
				r.signer.Manifest().ReplicaName(s.id), counted.index, counted.term)
		}
	}
	return ""
}

// noticeRestore reports whether the replica has stopped because of a restore. It then
// takes no part in Raft, and still serves other offices as a witness and a relay.
func (r *Replica) noticeRestore() bool {
	p := &r.panel
	if p.restored != "" {
		return true
	}
	if p.restored = r.describeRestore(r.log.history); p.restored == "" {
		return false
	}
	r.host.Log().Error(p.restored)
	if now := r.role(); now.state == raft.StateLeader {
		r.moveToTerm(now.term + 1)
	}
	return true
}

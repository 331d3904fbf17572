package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"referendum/internal/node/disklog"
	"referendum/internal/node/witness"
)

// An office that an official has vouched for goes on without its witnesses. If it was
// restored after all, it stops as soon as one answers that knows of a lost entry.

// termLeap is the most terms that an office skips, at random, when it goes on like that. If it
// took a term again, its new entries would pass for those that the witness knows of.
const termLeap = 1 << 16

// describeRestore says so if a log has gone on without an entry that had counted. Every
// leader has all such entries of earlier terms.
func (r *Replica) describeRestore(log disklog.History) string {
	for _, s := range r.panel.panelists {
		if counted := s.counted; witness.HasGoneOnWithout(log, counted) {
			return fmt.Sprintf("stopped: the witness %s knows of entry %d of term %d, and this office has gone on without it. "+
				oldDisks+"Keep every disk, and have the office recorded as failed",
				r.signer.Manifest().ReplicaName(s.id), counted.Index, counted.Term)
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
	if p.restored = r.describeRestore(r.log.History()); p.restored == "" {
		return false
	}
	r.host.Log().Error(p.restored)
	if now := r.role(); now.state == raft.StateLeader {
		r.moveToTerm(now.term + 1)
	}
	return true
}

package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// maxSubmitted is how many bytes of entries may wait to be admitted.
const maxSubmitted = 2 * MaxEntry

func (r *Replica) takeSubmitted(data []byte) error {
	if r.submittedBytes+len(data) > maxSubmitted {
		return ErrBusy
	}
	r.submitted, r.submittedBytes = append(r.submitted, data), r.submittedBytes+len(data)
	return nil
}

// proposeSubmitted appends the entries that wait, once they are admitted. At a
// replica that does not lead they are lost, as any submitted entry may be.
func (r *Replica) proposeSubmitted() {
	r.submitted = slices.DeleteFunc(r.submitted, func(data []byte) bool {
		if r.role().state == raft.StateLeader && r.admit != nil && !r.admit(data) {
			return false
		}
		if err := r.propose(data); err != nil {
			r.host.Log().Debug("dropped a submitted entry", "error", err)
		}
		r.submittedBytes -= len(data)
		return true
	})
}

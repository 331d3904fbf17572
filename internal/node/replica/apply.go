package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/node/keeping"
)

func entryOf(e *pb.Entry) Entry {
	if keeping.IsOwnEntry(e.GetData()) {
		return Entry{Index: e.GetIndex(), Term: e.GetTerm(), AcceptsLoss: keeping.AcceptsLoss(e.GetData())}
	}
	return Entry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.GetData()}
}

// hasToApply reports whether the next entry is examined, and Raft has handed it
// over. Raft does that only once it is committed and synced here.
func (r *Replica) hasToApply() bool { return len(r.toApply) > 0 && r.examinations.ended() }

// applyNext applies one entry, and returns its size.
func (r *Replica) applyNext() (size int) {
	order := r.toApply[0]
	entries := order.GetEntries()
	next := r.applied + 1 - entries[0].GetIndex()
	e := entryOf(entries[next])
	examined := r.examinations.take()
	e.Finding = examined.finding
	effect := r.machine.Judge(e)
	r.applied, r.appliedTerm, e.Finding, e.Stored = e.Index, e.Term, nil, r.stored(e.Index)
	r.machine.Apply(e, effect)
	r.settleLossMark(e)
	r.took(Commit, examined.began)
	r.saveEffect(r.log.head(e.Index), effect)
	r.announce()
	if next+1 == uint64(len(entries)) {
		r.toApply[0], r.toApply = nil, r.toApply[1:]
		r.deliver(order.GetResponses()...)
	}
	return len(e.Data)
}

// goOnLater asks for another turn, whose Flush goes on examining and applying.
func (r *Replica) goOnLater() {
	if !r.turnAsked {
		r.turnAsked = true
		r.host.After(0, func() { r.turnAsked = false })
	}
}

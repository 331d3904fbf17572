package replica

// applyNext starts on all the entries that wait. Raft hands them over only once
// they are committed and synced here, and about applyBytes at most. It returns
// the size of what it has applied in this turn.
//
// Entries that come during one examination share the next. So an idle replica
// makes none wait, and a busy one checks many together, for less.
func (r *Replica) applyNext() (size int) {
	orders := r.toApply
	r.toApply = nil
	var entries []Entry
	for _, m := range orders {
		for _, stored := range m.GetEntries() {
			index := stored.GetIndex()
			entries = append(entries, Entry{Index: index, Term: stored.GetTerm(), Data: stored.GetData()})
			size += len(stored.GetData())
		}
	}
	finish := func() {
		r.examining = false
		r.apply(entries)
		for _, m := range orders {
			r.deliver(m.GetResponses()...)
		}
	}
	if r.examine != nil {
		if work := r.examine(entries); work != nil {
			r.examining = true
			r.host.Work(work, func() { r.guard(finish) })
			return 0
		}
	}
	finish()
	return size
}

func (r *Replica) apply(entries []Entry) {
	for _, e := range entries {
		effect := r.machine.Judge(e)
		r.applied, r.appliedTerm = e.Index, e.Term
		r.machine.Apply(e, effect)
		r.saveEffect(position{term: e.Term, index: e.Index}, effect)
		r.announce()
	}
}

// applyLater asks for another turn, whose Flush goes on applying.
func (r *Replica) applyLater() {
	if !r.turnAsked {
		r.turnAsked = true
		r.host.After(0, func() { r.turnAsked = false })
	}
}

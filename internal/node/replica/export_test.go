package replica

// LeavesOut reports whether this replica's log leaves out another.
func (r *Replica) LeavesOut(replica int) bool { return r.isOut(replica) }

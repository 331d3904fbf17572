package replica

// Progress returns the index of the last entry that the replica has applied, and of the last in its log.
func (r *Replica) Progress() (applied, last uint64) { return r.applied, r.log.History().Last().Index }

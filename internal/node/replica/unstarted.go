package replica

// Unstarted returns the ids of the offices of whose logs this replica, as their keeper, has never had an entry.
func (r *Replica) Unstarted() []string { return r.keeper.Unstarted() }

package replica

import "referendum/internal/node/keeping"

// ExpectLargeEntries has a leader open the connections that those will take to its keepers, if it has not needed them yet.
func (r *Replica) ExpectLargeEntries() {
	r.guard(func() {
		if r.status.Leading {
			r.feeder.Connect(r.quickestQuorum(keeping.Shallow))
		}
	})
}

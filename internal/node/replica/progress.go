package replica

import (
	"cmp"
	"slices"
)

// Progress returns the index of the last entry that the replica has applied, and of the last in its log.
func (r *Replica) Progress() (applied, last uint64) { return r.applied, r.log.History().Last().Index }

// Liveliest returns the office's other replicas. Those come first that have been heard last, unless they stand aside.
func (r *Replica) Liveliest() (others []int) {
	for i := range r.peers {
		if r.isPeer(i) {
			others = append(others, i)
		}
	}
	slices.SortStableFunc(others, func(a, b int) int {
		p, q := &r.peers[a], &r.peers[b]
		if fit := p.heard && !p.aside; fit != (q.heard && !q.aside) {
			if fit {
				return -1
			}
			return 1
		}
		return cmp.Compare(q.heardAt, p.heardAt)
	})
	return others
}

package line

import (
	"cmp"
	"time"

	"github.com/tidwall/btree"

	"referendum/federation"
)

// A census counts voters by the lanes that they want.
type census [federation.MaxLanes]int

func (c *census) add(lanes federation.Lanes, n int) {
	for lane := range lanes.All() {
		c[lane] += n
	}
}

// atLeast returns those of some lanes that have n or more.
func (c *census) atLeast(n int, lanes federation.Lanes) federation.Lanes {
	for lane := range lanes.All() {
		if c[lane] < n {
			lanes &^= federation.Lane(lane)
		}
	}
	return lanes
}

// A queue holds the voters who wait for a batch, whatever their lanes. A voter's
// lanes, times and claim to a rerun must not change while it is in the queue.
type queue struct {
	voters  *btree.BTreeG[*voter]
	wanting census
	aside   *btree.BTreeG[*voter] // those who are to lodge, whatever company they have
	turns   uint64
}

func newQueue() queue {
	options := btree.Options{NoLocks: true}
	return queue{voters: btree.NewBTreeGOptions(ahead, options), aside: btree.NewBTreeGOptions(ahead, options)}
}

// ahead puts those who are owed a rerun first, and each kind oldest first.
func ahead(a, b *voter) bool {
	if a.rerun != b.rerun {
		return a.rerun
	}
	return cmp.Or(a.since.Compare(b.since), cmp.Compare(a.turn, b.turn)) < 0
}

func (q *queue) len() int { return q.voters.Len() + q.aside.Len() }

func (q *queue) all() []*voter { return append(q.voters.Items(), q.aside.Items()...) }

// oldest returns since when the longest wait has lasted, or the zero time.
func (q *queue) oldest() (since time.Time) {
	for _, voters := range []*btree.BTreeG[*voter]{q.voters, q.aside} {
		voters.Scan(func(v *voter) bool {
			since = earliest(since, v.since)
			return v.rerun
		})
	}
	return since
}

func (q *queue) add(v *voter, aside bool) {
	q.turns++
	v.turn = q.turns
	if aside {
		q.aside.Set(v)
	} else {
		q.voters.Set(v)
		q.wanting.add(v.lanes, 1)
	}
}

func (q *queue) remove(v *voter) {
	if _, found := q.voters.Delete(v); found {
		q.wanting.add(v.lanes, -1)
		return
	}
	_, found := q.aside.Delete(v)
	insist(found, "a waiting voter is in the queue")
}

// A party is the waiting voters who want one lane.
type party struct {
	waiting int
	reruns  int // those of them, at the front, who are owed a rerun
}

func (q *queue) party(lane int) (p party) {
	p.waiting = q.wanting[lane]
	q.voters.Scan(func(v *voter) bool {
		if !v.lanes.Has(lane) {
			return true
		}
		if v.rerun {
			p.reruns++
		}
		return v.rerun
	})
	return p
}

// first returns the first n who want any of some lanes.
func (q *queue) first(lanes federation.Lanes, n int) []*voter {
	voters := make([]*voter, 0, n)
	q.voters.Scan(func(v *voter) bool {
		if v.lanes&lanes != 0 {
			voters = append(voters, v)
		}
		return len(voters) < n
	})
	return voters
}

// earliest returns the earlier time. The zero time stands for never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

package line

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"referendum/federation"
)

// A queue holds the voters who wait for a batch, whatever their lanes. A voter's
// lanes, times and claim to a rerun must not change while it is in the queue.
type queue struct {
	voters  *btree.BTreeG[*voter]
	wanting census
	// aside are the slow, who sit out until the first of them is called and then all
	// go together. They hold up one batch in each spell of patience, and not every batch.
	// Where voters can lodge, they are those who are to do so.
	aside *btree.BTreeG[*voter]
	turns uint64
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

// scan visits all in the queue, until visit returns false.
func (q *queue) scan(visit func(*voter) bool) {
	q.voters.Scan(visit)
	q.aside.Scan(visit)
}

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
		q.insert(v)
	}
}

func (q *queue) insert(v *voter) {
	q.voters.Set(v)
	q.wanting.add(v.lanes, 1)
}

// callSlow brings those who sit aside into the queue proper.
func (q *queue) callSlow() {
	for _, v := range q.aside.Items() {
		q.insert(v)
	}
	q.aside.Clear()
}

func (q *queue) remove(v *voter) {
	if _, found := q.voters.Delete(v); found {
		q.wanting.add(v.lanes, -1)
		return
	}
	_, found := q.aside.Delete(v)
	insist(found, "a waiting voter is in the queue")
}

// party describes those who want a lane.
func (q *queue) party(lane int) (p party) {
	p.waiting, p.aside = q.wanting[lane], q.aside.Len() > 0
	q.voters.Scan(func(v *voter) bool {
		if !v.lanes.Has(lane) {
			return true
		}
		p.oldest = earliest(p.oldest, v.since)
		if v.rerun {
			p.reruns++
		}
		return v.rerun
	})
	return p
}

// nthJoin returns since when n of those who want a lane have all been here. There must be so many.
func (q *queue) nthJoin(lane, n int) time.Duration {
	var joins []time.Duration
	for _, v := range q.first(federation.Lane(lane), q.wanting[lane]) {
		joins = append(joins, v.joined)
	}
	slices.Sort(joins)
	return joins[n-1]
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

package replica

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"referendum/internal/timing"
)

// maxReads bounds the threads that a hung disk can hold.
const maxReads = 64

// reads are those of [Stored] that are under way. They hold up no turn, so only a look at them shows that the disk hangs.
type reads struct {
	underWay atomic.Int32
	slots    chan struct{}
	watched  bool // a timer will look. Only turns touch it

	mu    sync.Mutex
	looks int         // so far
	since map[int]int // how many of them began after each number of looks
}

func newReads() *reads { return &reads{slots: make(chan struct{}, maxReads), since: map[int]int{}} }

// begin may be called from any goroutine.
func (all *reads) begin() (end func()) {
	all.mu.Lock()
	began := all.looks
	all.since[began]++
	all.mu.Unlock()
	all.underWay.Add(1)
	all.slots <- struct{}{}
	return func() {
		<-all.slots
		all.underWay.Add(-1)
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.since[began]--; all.since[began] == 0 {
			delete(all.since, began)
		}
	}
}

// look returns how many looks the oldest read has had, or 0 if none is under way.
func (all *reads) look() int {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.looks++; len(all.since) == 0 {
		return 0
	}
	return all.looks - slices.Min(slices.Collect(maps.Keys(all.since)))
}

// watchReads is called in every turn, and heartbeats see to it that one comes.
func (r *Replica) watchReads() {
	if !r.reads.watched && (r.reads.underWay.Load() > 0 || r.watch.stuckRead > 0) {
		r.reads.watched = true
		r.host.After(timing.DiskLook, func() { r.guard(r.lookAtReads) })
	}
}

func (r *Replica) lookAtReads() {
	w, looks := &r.watch, r.reads.look()
	r.reads.watched = false
	switch {
	case looks >= stuckLooks:
		if w.stuckRead = looks; r.node != nil {
			r.setAside(r.othersDoBetter())
		}
	case w.stuckRead > 0:
		if w.stuckRead = 0; !r.log.Writing() { // or else that write decides
			r.setAside(false)
		}
	}
}

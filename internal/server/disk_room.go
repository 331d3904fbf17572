package server

import (
	"sync"
	"sync/atomic"

	"referendum/internal/node/disklog"
)

// diskRoom measures what is free on a replica's disk, when somebody asks. A disk can hang, and the
// status must then still answer, so an asker gets the last measure and starts the next.
type diskRoom struct {
	dir       string
	free      atomic.Pointer[int64]
	measuring sync.Mutex
}

// lastMeasure returns nil at first, and at a door, which has no data.
func (r *diskRoom) lastMeasure() *int64 {
	if r.measuring.TryLock() {
		go r.measure()
	}
	return r.free.Load()
}

func (r *diskRoom) measure() {
	defer r.measuring.Unlock()
	if free, err := disklog.Dir(r.dir).Free(); err == nil {
		// The figure is public, and so is too coarse to show when one entry was written.
		const step = 1 << 24
		r.free.Store(new(free / step * step))
	}
}

package server

import (
	"sync"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/internal/base/self"
	"referendum/internal/node/municipal/line"
)

const (
	// statusGap is the least time between two turns that read the status, however many ask for it.
	statusGap = 20 * time.Millisecond
	// statusWait is how long anyone waits for such a turn before taking the last reading.
	statusWait = 250 * time.Millisecond
	// statusStuck is the age from which a reading says that the replica is not ready.
	statusStuck = 5 * time.Second
)

// A snapshot is the node's status, kept for those who must not wait for the lock or crowd it.
type snapshot struct {
	last    atomic.Pointer[reading]
	watched atomic.Bool // the next reading is for monitoring, and not only for voters

	mu      sync.Mutex
	next    chan struct{} // closed once a reading has been made that has not begun yet; nil if nobody waits
	ordered time.Duration // when the first asked who has had no new reading since
}

type reading struct {
	status api.Status
	at     time.Duration
	// These two are read only at a large office.
	leads bool
	share line.Share
}

// A sharing node can lead a town.
type sharing interface{ Share() (line.Share, bool) }

// A quiet node can give its status without calling other servers.
type quiet interface{ QuietStatus() api.Status }

// status returns a status that was read no more than age before the call. If turns
// are slow it returns an older one. Nobody may change its slices.
//
// Monitoring asks with an age of zero. Only that has the node call other servers, which a voter's briefing must not.
func (t *turns) status(age time.Duration) api.Status {
	if age == 0 {
		t.snapshot.watched.Store(true)
	}
	r, asked := t.snapshot.last.Load(), t.Now()
	if r == nil || asked-r.at > age {
		read, ordered := t.orderReading(asked)
		select {
		case <-read:
			ordered = asked
		case <-time.After(statusWait):
		}
		if r = t.snapshot.last.Load(); r == nil || asked-ordered > statusStuck {
			return api.Status{Leader: -1, Waiting: "the replica is stuck, or stopping", Clock: t.Wall(), Release: self.Release}
		}
	}
	status := r.status
	status.Clock, status.Release, status.UptimeS = t.Wall(), self.Release, int64(t.Now().Seconds())
	return status
}

// follows reports whether another replica led when the status was last read. It does not wait.
func (t *turns) follows() bool {
	r := t.recentReading()
	return r != nil && r.status.Leader >= 0 && r.status.Leader != t.self.Replica
}

// recentReading returns the last reading, or nil. It orders the next if that is a second old.
func (t *turns) recentReading() *reading {
	r, now := t.snapshot.last.Load(), t.Now()
	if r == nil || now-r.at > time.Second {
		t.orderReading(now)
	}
	return r
}

func (t *turns) orderReading(now time.Duration) (read <-chan struct{}, ordered time.Duration) {
	s := &t.snapshot
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next, s.ordered = make(chan struct{}), now
		var pause time.Duration
		if last := s.last.Load(); last != nil {
			pause = last.at + statusGap - now
		}
		if pause > 0 {
			time.AfterFunc(pause, t.readStatus)
		} else {
			t.crew.Go(t.readStatus)
		}
	}
	return s.next, s.ordered
}

func (t *turns) readStatus() {
	s := &t.snapshot
	t.Lock()
	defer t.Unlock()
	s.mu.Lock()
	defer close(s.next)
	s.next = nil
	s.mu.Unlock()
	var r *reading // which stays nil if the node has stopped
	watched := s.watched.Swap(false)
	t.call(func(n node) {
		if q, ok := n.(quiet); ok && !watched {
			r = &reading{status: q.QuietStatus(), at: t.Now()}
		} else {
			r = &reading{status: n.Status(), at: t.Now()}
		}
		if town, ok := n.(sharing); ok && t.isLarge() {
			r.share, r.leads = town.Share()
		}
	})
	s.last.Store(r)
}

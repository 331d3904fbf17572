package server

import (
	"container/heap"
	"time"
)

// A timer is a turn that the node has asked for.
type timer struct {
	due   time.Duration
	fn    func()
	index int // in the heap, or -1 once it has left
}

// timers is a heap with the earliest on top. It is used only in turns.
type timers []*timer

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].due < h[j].due }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timers) Push(x any) {
	added := x.(*timer)
	added.index, *h = len(*h), append(*h, added)
}

func (h *timers) Pop() any {
	n := len(*h) - 1
	last := (*h)[n]
	(*h)[n], *h, last.index = nil, (*h)[:n], -1
	return last
}

func (h timers) dueBy(now time.Duration) bool { return len(h) > 0 && h[0].due < now }

func (t *turns) After(d time.Duration, fn func()) (stop func()) {
	added := &timer{due: t.Now() + min(max(d, 0), longestTimer), fn: fn}
	heap.Push(&t.timers, added)
	return func() {
		if added.index >= 0 {
			heap.Remove(&t.timers, added.index)
		}
	}
}

// longestTimer keeps a due time from overflowing.
const longestTimer = 100 * 365 * 24 * time.Hour

// setAlarm ends a turn. A calm replica uses its bell, and moves it with its timers, so that it never wakes for nothing.
// A busy one uses Go's timer, which need not wait until the network is polled. If that is set too early, it is left.
func (t *turns) setAlarm() {
	if len(t.timers) == 0 || t.node == nil {
		return
	}
	isCalm := t.processors.monitor.isDrowsy()
	if isCalm && t.bell == nil {
		t.bell = newBell(t.ring)
	}
	switch due, now := t.timers[0].due, t.Now(); {
	case due == t.alarmAt:
	case due > now && isCalm && t.bell != nil:
		t.noticeDelay() // before a late alarm is forgotten
		t.alarmAt = due
		t.bell.set(due - now)
	case t.alarmAt == 0 || due < t.alarmAt:
		t.alarmAt = due
		t.alarm.Reset(due - now)
	}
}

// ring gives a turn to the timers that are due. Any that they set wait for the next.
func (t *turns) ring() {
	t.Lock()
	defer t.Unlock()
	t.noticeDelay()
	t.alarmAt = 0
	for now := t.Now(); t.node != nil && t.timers.dueBy(now); {
		t.call(func(node) { heap.Pop(&t.timers).(*timer).fn() })
	}
}

package server

import (
	"container/heap"
	"runtime"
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

func (h timers) dueBy(now time.Duration) bool { return len(h) > 0 && h[0].due <= now }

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

// setAlarm ends a turn. A busy process is slow to hear from the kernel, so an
// overdue timer does not wait for that.
func (t *turns) setAlarm() {
	if len(t.timers) == 0 || t.node == nil || t.ringing {
		return
	}
	if next, now := t.timers[0], t.Now(); next.due <= now {
		t.ringing = true
		t.alarm.ring()
	} else if next.due != t.alarmAt {
		t.alarmAt = next.due
		t.alarm.set(next.due - now)
	}
}

// keepTime gives each timer its turn, until the alarm is closed.
func (t *turns) keepTime() {
	for t.alarm.wait() {
		// Timers that these set wait for the next round, so others get turns too.
		now := t.Now()
		for more := true; more; {
			more = false
			t.take(func(node) {
				if t.timers.dueBy(now) {
					heap.Pop(&t.timers).(*timer).fn()
				}
				more = t.timers.dueBy(now)
				t.ringing, t.alarmAt = more, 0
			})
		}
		runtime.Gosched()
	}
}

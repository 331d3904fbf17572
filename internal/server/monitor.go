package server

import (
	"syscall"
	"time"

	"referendum/internal/base/self"
)

const (
	// drowsySlack is how much longer each sleep of a drowsy monitor may last, and usualSlack is the kernel's own setting.
	drowsySlack = 5 * time.Millisecond
	usualSlack  = 50 * time.Microsecond
	// The monitor is drowsy only while waits for the disk can hold a processor for less than a mostHeld'th of the time.
	mostHeld = 4
)

// A monitor sets the pace of Go's monitor thread. After each ordinary system call, that thread wakes every 20 µs
// for as long as anything runs, which would be half of a calm replica's wake-ups. Go has no setting for it, but the kernel can stretch its sleeps.
//
// The price is that it takes two of those to hand on a processor whose thread waits for the disk.
// See journal/wake-ups.md. A nil monitor does nothing.
type monitor struct {
	drowsy bool
	held   time.Duration // the most that work can have held a processor in this window, had the monitor been drowsy
}

func (m *monitor) isDrowsy() bool { return m != nil && m.drowsy }

// wakeMonitor comes before work that may be long. Only the monitor thread can interrupt that, and
// it may be asleep until Go's next timer, since it knows nothing of a [bell]. Any ordinary system call wakes it.
func wakeMonitor() { _ = syscall.Close(-1) }

// noteWork takes the duration of work that may have waited for the disk.
func (m *monitor) noteWork(took time.Duration) {
	if m != nil {
		m.held += min(took, 2*drowsySlack)
	}
}

// fit ends a window.
func (m *monitor) fit(isCalm bool, window time.Duration) {
	if m == nil {
		return
	}
	drowsy := isCalm && m.held < window/mostHeld
	switch {
	case drowsy == m.drowsy:
	case drowsy:
		self.SetTimerSlack(drowsySlack)
	default:
		self.SetTimerSlack(usualSlack)
	}
	m.drowsy, m.held = drowsy, 0
}

// exemptThread keeps the timers of the calling thread punctual. The slack can be set
// only for all threads at once, and the monitor's is the one that never takes a turn.
func (m *monitor) exemptThread() {
	if m.isDrowsy() {
		self.SetOwnTimerSlack(usualSlack)
	}
}

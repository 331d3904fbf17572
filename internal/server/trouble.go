package server

import (
	"sync/atomic"
	"time"

	"referendum/internal/server/admission"
	"referendum/internal/timing"
	"referendum/internal/transport"
)

// heldUp is the delay from which a voter may take the process for dead, and go elsewhere.
const heldUp = 500 * time.Millisecond

// trouble is when the process last may have failed someone who dialled it.
type trouble struct {
	at     atomic.Int64 // for want of room
	stood  atomic.Int64 // because it was starting, or stood still
	stuck  atomic.Int64 // see [turns.StuckDial]
	failed atomic.Int64 // see [turns.FailedDial]
}

// note says that the process has turned somebody away, or kept them waiting. The close makes up for that.
func (t *trouble) note(now time.Duration) { t.at.Store(int64(now)) }

func (t *trouble) noteStandstill(now time.Duration) { t.stood.Store(int64(now)) }

// Troubled implements host.Host.
func (t *turns) Troubled() time.Duration {
	t.noticeDelay()
	return max(time.Duration(t.trouble.stood.Load()), t.TurnedAway())
}

// TurnedAway implements host.Host.
func (t *turns) TurnedAway() time.Duration { return time.Duration(t.trouble.at.Load()) }

// noteIfStuck looks at a connection that ends before its join.
func (t *turns) noteIfStuck(c *admission.Client, greeted bool) {
	switch {
	case c.Own:
	case t.Now()-c.Accepted >= timing.Unacked && transport.IsStuck(c.Wire):
		t.trouble.stuck.Store(int64(c.Accepted))
	case !greeted:
		t.trouble.failed.Store(int64(c.Accepted))
	}
}

// StuckDial implements host.Host.
func (t *turns) StuckDial() time.Duration { return time.Duration(t.trouble.stuck.Load()) }

// FailedDial implements host.Host.
func (t *turns) FailedDial() time.Duration { return time.Duration(t.trouble.failed.Load()) }

// noticeDelay learns of a pause from an alarm that is late. Whoever asks about trouble has a timer running.
func (t *turns) noticeDelay() {
	if now := t.Now(); t.alarmAt != 0 && now-t.alarmAt > heldUp {
		t.trouble.noteStandstill(now)
	}
}

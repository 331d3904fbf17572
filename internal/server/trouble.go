package server

import (
	"sync/atomic"
	"time"
)

// heldUp is the delay from which a voter may take the process for dead, and go elsewhere.
const heldUp = 500 * time.Millisecond

// trouble is the last time at which the process may have failed someone who dialled it.
type trouble struct{ at atomic.Int64 }

func (t *trouble) note(now time.Duration) { t.at.Store(int64(now)) }

// Troubled implements host.Host.
func (t *turns) Troubled() time.Duration {
	t.noticeDelay()
	return time.Duration(t.trouble.at.Load())
}

// noticeDelay learns of a pause from an alarm that is late. Whoever asks about trouble has a timer running.
func (t *turns) noticeDelay() {
	if now := t.Now(); t.alarmAt != 0 && now-t.alarmAt > heldUp {
		t.trouble.note(now)
	}
}

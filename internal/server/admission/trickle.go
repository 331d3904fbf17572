package admission

import (
	"sync"
	"time"
)

const (
	// trickleGap is the time between two newcomers of a trickle, who then take about a tenth of a processor.
	trickleGap = 6 * time.Millisecond
	// trickleMemory is how much of it is made up, since a busy server looks at its lobby only now and then.
	trickleMemory = 100 * time.Millisecond
	// trickleLoad is how many voters in hand end it. Two such doors fill all runs, and a line behind them.
	trickleLoad = 1000
)

// trickles reports whether a newcomer may pass although jobs are waiting, and counts it.
func (a *Control) trickles() bool {
	return a.Limits.load() < trickleLoad && a.MayTrickle() && a.trickle.take(a.Now())
}

// A trickle lets newcomers pass at a low, steady rate.
type trickle struct {
	mu  sync.Mutex
	due time.Duration
}

// take reports whether one may pass now, and counts it.
func (t *trickle) take(now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now < t.due {
		return false
	}
	t.due = max(t.due, now-trickleMemory) + trickleGap
	return true
}

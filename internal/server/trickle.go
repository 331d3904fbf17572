package server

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
	// trickleLanes is the fewest referenda at an office that has one. With fewer an entry is soon checked, and
	// joins are much of the work, so the lobby must hold them back.
	trickleLanes = 8
)

// trickles reports whether a newcomer may pass although jobs are waiting, and counts it. Entries of many referenda
// keep every replica checking for seconds on end. If nobody got in meanwhile, the line would run dry: batches
// would shrink, and then the leader would idle. Only followers do this, since the leader has the most work.
func (s *server) trickles() bool {
	t := s.turns
	if len(t.manifest.Offices[t.self.Office].Questions()) < trickleLanes {
		return false
	}
	return s.limits.load() < trickleLoad && !t.behindWith(0) && t.follows() && s.trickle.take(t.Now())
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

package crowd

import (
	"math"
	"runtime"
	"time"

	"referendum/internal/base/self"
)

const (
	leastProcessors = 2
	governEvery     = 10 * time.Millisecond
	// A process is behind when so many goroutines wait for each processor.
	backlog = 3
	// After calmLooks without being behind, it keeps only so many processors for
	// each core that it has used.
	calmLooks = 3
	headroom  = 1.5
)

// A governor picks the number of processors. With too few, the members of a batch
// wait for each other, as real ones do not. But an idle one is woken for nothing
// whenever a goroutine is, which takes a fifth of a quiet process's CPU.
type governor struct {
	processors, most int
	calm             int     // looks, since it was behind or gave processors back
	peak             float64 // cores in those looks
}

// look takes the cores used since the last look, and the number of goroutines
// that wait for a processor.
func (g *governor) look(cores float64, waiting int) {
	g.calm, g.peak = g.calm+1, max(g.peak, cores)
	switch {
	case waiting > backlog*g.processors:
		g.processors = min(2*g.processors, waiting/backlog, g.most)
	case g.calm >= calmLooks:
		g.processors = min(g.processors, max(int(math.Ceil(g.peak*headroom)), leastProcessors))
	default:
		return
	}
	g.calm, g.peak = 0, 0
}

func govern(done <-chan struct{}) {
	g := governor{processors: runtime.GOMAXPROCS(0), most: runtime.GOMAXPROCS(0)}
	ticker := time.NewTicker(governEvery)
	defer ticker.Stop()
	for then, before := time.Now(), self.CPU(); ; {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		now, used := time.Now(), self.CPU()
		if now.Sub(then) < governEvery/2 {
			continue // the last tick was late, and so short a time tells nothing
		}
		g.look(float64(used-before)/float64(now.Sub(then)), self.Runnable())
		runtime.GOMAXPROCS(g.processors)
		then, before = now, used
	}
}

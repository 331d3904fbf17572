package crowd

import (
	"math"
	"runtime"
	"runtime/metrics"
	"time"

	"referendum/internal/self"
)

const (
	leastProcessors = 2
	governEvery     = 10 * time.Millisecond
	// headroom is the processors to have for each core in use.
	headroom = 1.5
	// backlog goroutines for each processor must be waiting before there are more.
	backlog = 3
	// calmLooks is how long a need for processors is remembered.
	calmLooks = 3
)

// A governor picks the number of processors. With too few, the members of a batch
// wait for each other, as real ones do not. But an idle one is woken for nothing
// whenever a goroutine is, and on a full machine more of them only crowd out the
// replicas. So it follows the cores that the process really gets.
type governor struct {
	processors, most int
	looks, needed    int // since the number last rose or was reviewed
}

// look takes the cores used since the last look, and the number of goroutines
// that wait for a processor.
func (g *governor) look(cores float64, waiting int) {
	need := min(max(int(math.Ceil(cores*headroom)), leastProcessors), g.most)
	g.looks, g.needed = g.looks+1, max(g.needed, need)
	switch {
	case need > g.processors && waiting > backlog*g.processors:
		g.processors, g.looks = need, 0
	case g.looks >= calmLooks:
		g.processors, g.looks, g.needed = min(g.processors, g.needed), 0, 0
	}
}

func govern(done <-chan struct{}) {
	g := governor{processors: runtime.GOMAXPROCS(0), most: runtime.GOMAXPROCS(0)}
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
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
		metrics.Read(waiting)
		g.look(float64(used-before)/float64(now.Sub(then)), int(waiting[0].Value.Uint64()))
		runtime.GOMAXPROCS(g.processors)
		then, before = now, used
	}
}

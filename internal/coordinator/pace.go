package coordinator

import "time"

// A pacer spaces the starts of runs so that the replicas keep up with those
// under way. A waiting voter costs almost nothing. A run that is started on a
// saturated processor makes every step late, late steps make voters connect
// again, and the office then has more work and finishes less.
type pacer struct {
	gap  time.Duration
	next time.Duration // no paced run starts before it
}

const (
	// unpacedRuns may always be under way, so an office never stands still.
	unpacedRuns = 8
	minGap      = 4 * time.Millisecond
	maxGap      = 100 * time.Millisecond
)

// mayStart reports whether another run may start now, and otherwise sees to it
// that the queue is looked at again.
func (c *Coordinator) mayStart() bool {
	now, p := c.Host.Now(), &c.pacer
	switch {
	case len(c.runs) < unpacedRuns:
		return true
	case len(c.runs) >= MaxRuns, c.queue.Len() < c.manifest.Mixing.Floor:
		return false
	case now < p.next:
	case c.Host.Busy():
		p.slowDown()
		p.next = now + minGap
	default:
		return true
	}
	c.wakeIn(p.next - now)
	return false
}

func (p *pacer) slowDown() { p.gap = min(max(p.gap, minGap)*21/20, maxGap) }

func (p *pacer) started(now time.Duration) {
	p.gap = max(p.gap*19/20, minGap)
	p.next = now + p.gap
}

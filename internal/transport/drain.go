package transport

import (
	"maps"
	"slices"
	"time"
)

const drainPoll = 5 * time.Millisecond

// Drain returns once each peer's machine has all that was sent to it, or after limit. Close drops what is left.
func (p *Peers) Drain(limit time.Duration) {
	p.mu.Lock()
	links := slices.Collect(maps.Values(p.links))
	p.mu.Unlock()
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(drainPoll) {
		if links = slices.DeleteFunc(links, (*link).isDrained); len(links) == 0 {
			return
		}
	}
}

func (l *link) isDrained() bool {
	l.mu.Lock()
	c := l.current
	l.mu.Unlock()
	if c == nil {
		return true
	}
	c.mu.Lock()
	writing := c.writing || c.waiting > 0
	c.mu.Unlock()
	return !writing && !pathOf(c.tls.NetConn()).inUse
}

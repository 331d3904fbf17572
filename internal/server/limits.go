package server

import (
	"container/list"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// DefaultConnections is the most connections that a replica holds for
	// voters and the public together, unless it may open fewer files.
	DefaultConnections = 18_000
	minConnections     = 18
	// spareFiles are kept for the disk, for links to peers and for the lobby.
	spareFiles = 512

	// retryAfter is how long a refused client is told to stay away.
	retryAfter = 2 * time.Second
)

// limits divides the connections among their uses, so that a flood of one kind
// leaves room for the others. Links to peers are bounded by the manifest.
type limits struct {
	arriving arrivals
	legs     [2]quota // by protocol.Leg
	http     quota
}

func newLimits(connections, files int, municipal bool) (*limits, error) {
	if connections == 0 {
		connections = min(DefaultConnections, files-spareFiles)
	}
	if connections < minConnections || connections > files-spareFiles {
		return nil, fmt.Errorf("cannot hold %d connections: the least is %d, and the limit of %d open files leaves room for %d",
			connections, minConnections, files, max(files-spareFiles, 0))
	}
	share := func(eighteenths int) int64 { return int64(connections * eighteenths / 18) }
	named, http := share(9), share(1)
	if !municipal { // it has no voters, and everybody asks it for totals
		named, http = http, named
	}
	return &limits{
		arriving: arrivals{limit: int(share(2))},
		legs:     [2]quota{{limit: named}, {limit: share(6)}},
		http:     quota{limit: http},
	}, nil
}

// unused returns how many more connections the shares have room for.
func (l *limits) unused() int {
	n := l.arriving.room()
	for _, q := range []*quota{&l.legs[0], &l.legs[1], &l.http} {
		n += int(q.limit - q.open.Load())
	}
	return n
}

// A quota counts the connections of one use.
type quota struct {
	limit         int64
	open, refused atomic.Int64
}

func (q *quota) take() bool {
	if q.open.Add(1) > q.limit {
		q.open.Add(-1)
		q.refused.Add(1)
		return false
	}
	return true
}

func (q *quota) release() { q.open.Add(-1) }

// arrivals holds the connections that have not finished their handshakes. When
// it is full the oldest goes, not the newest. An honest client is here for two
// round trips, so idle connections cannot keep it, or a peer, from getting in.
type arrivals struct {
	limit   int
	evicted atomic.Int64

	mu    sync.Mutex
	conns list.List
}

type arrival struct {
	net.Conn
	accepted time.Duration
}

func (a *arrivals) add(conn arrival) *list.Element {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.conns.Len() >= a.limit {
		a.evicted.Add(1)
		a.evictOldest()
	}
	return a.conns.PushBack(conn)
}

func (a *arrivals) room() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.limit - a.conns.Len()
}

func (a *arrivals) evictOldest() {
	_ = a.conns.Remove(a.conns.Front()).(net.Conn).Close() // its goroutine gives up
}

// anyBy reports whether the oldest was accepted by the given time.
func (a *arrivals) anyBy(t time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.conns.Len() > 0 && a.conns.Front().Value.(arrival).accepted <= t
}

// remove may be called again, and after an eviction.
func (a *arrivals) remove(e *list.Element) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.conns.Remove(e)
}

func (a *arrivals) evictAll() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.conns.Len() > 0 {
		a.evictOldest()
	}
}

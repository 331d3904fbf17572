package server

import (
	"container/list"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/transport"
)

const (
	// connectionsPerCore is the default for how many connections a replica holds
	// for voters and the public, unless it may open fewer files.
	connectionsPerCore = 10_000
	minConnections     = 16
	// spareFiles are kept for the disk and for links to peers.
	spareFiles = 512
)

// limits bounds the connections that the port has accepted. A connection either
// holds a place in a quota, or is idle: in its handshake, or between requests.
// When there are too many, the one that has been idle longest is closed. The
// quotas leave an eighth of the connections over, so a newcomer always gets in.
type limits struct {
	total                   int
	voters, requests, lobby *quota
	links                   quota        // outside the total, since the manifest bounds them
	enquirers               *quota       // idle, between an enquiry and the join
	shaking                 atomic.Int64 // idle ones in their handshakes
	evicted                 atomic.Int64
	strangers               *strangers

	mu   sync.Mutex
	idle list.List // of *client, the longest idle first
	held int       // places in the quotas
}

// A quota counts the connections of one use.
type quota struct {
	limit         int64
	open, refused atomic.Int64
}

// linkFiles is the descriptors that an office's children may take: two links to each replica, which both ends may dial,
// and the copy of the child's log with its lock. All its other links and copies fit in spareFiles.
func linkFiles(m *federation.Manifest, office *federation.Office) (files int) {
	for _, child := range office.Children {
		files += 4*len(m.Offices[child].Replicas) + 2
	}
	return files
}

func newLimits(connections, cores, files int, municipal bool) (*limits, error) {
	if connections == 0 {
		connections = min(connectionsPerCore*cores, files-spareFiles)
	}
	if connections < minConnections || connections > files-spareFiles {
		return nil, fmt.Errorf("cannot hold %d connections: the least is %d, and the limit of %d open files leaves room for %d",
			connections, minConnections, files, max(files-spareFiles, 0))
	}
	share := func(sixteenths int) *quota { return &quota{limit: int64(connections * sixteenths / 16)} }
	l := &limits{total: connections, voters: share(11), requests: share(1), lobby: share(2), enquirers: share(12), links: quota{limit: math.MaxInt64}}
	l.strangers = newStrangers()
	if !municipal { // it has no voters of its own, and everybody asks it for totals
		l.requests = share(12)
		l.voters = l.requests
	}
	return l, nil
}

func (l *limits) takesVoters() bool { return l.voters != l.requests }

// load is the voters in hand, and those who are about to be. A parent has none: its
// requests mostly wait for a seal, and take nothing of the network meanwhile.
func (l *limits) load() int {
	if !l.takesVoters() {
		return int(l.shaking.Load())
	}
	return int(l.voters.open.Load() + l.shaking.Load())
}

// A client is a connection that the port has accepted.
type client struct {
	*transport.Wire
	limits   *limits
	accepted time.Duration // or let out of the lobby
	held     time.Duration // in the lobby
	own      bool          // it says that it is a replica's or an official's
	source   source
	passed   atomic.Bool  // it has left the lobby for its handshakes
	judged   atomic.Bool  // it has been counted for or against its source
	joinBy   atomic.Int64 // when its join is due, if it has been briefed and its voter has already chosen

	// Under the limits' lock. One of the first two is set until it is closed.
	idle   *list.Element
	quota  *quota
	served bool // it has got beyond its handshakes
}

// RemoteAddr hides the client's address, so that no handler or log can keep it.
func (*client) RemoteAddr() net.Addr { return &net.TCPAddr{} }

// admit counts a new connection as idle, and makes room for it.
func (l *limits) admit(conn net.Conn, now time.Duration) *client {
	c := &client{Wire: transport.NewWire(conn), limits: l, accepted: now, source: l.strangers.sourceOf(conn)}
	var oldest *client
	l.mu.Lock()
	if l.held+l.idle.Len() >= l.total {
		oldest = l.idle.Front().Value.(*client)
		oldest.vacate()
	}
	c.idle = l.idle.PushBack(c)
	l.mu.Unlock()
	if oldest != nil {
		l.evicted.Add(1)
		_ = oldest.Conn.Close() // its goroutine gives up
	}
	return c
}

// hold gives an idle connection a place in q, and reports false if there is none.
func (c *client) hold(q *quota) bool {
	l := c.limits
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.idle == nil { // it has been closed
		return false
	}
	if q.open.Load() >= q.limit {
		q.refused.Add(1)
		return false
	}
	c.vacate()
	c.quota, c.served = q, q != l.lobby
	c.count(+1)
	return true
}

// release makes the connection idle again.
func (c *client) release() {
	c.limits.mu.Lock()
	defer c.limits.mu.Unlock()
	if c.quota != nil {
		c.vacate()
		c.idle = c.limits.idle.PushBack(c)
	}
}

func (c *client) Close() error {
	c.limits.mu.Lock()
	c.vacate()
	c.limits.mu.Unlock()
	c.judge()
	return c.Conn.Close()
}

func (c *client) vacate() {
	if c.idle != nil {
		c.limits.idle.Remove(c.idle)
	} else if c.quota != nil {
		c.count(-1)
	}
	c.idle, c.quota = nil, nil
}

func (c *client) count(change int) {
	c.quota.open.Add(int64(change))
	if c.quota != &c.limits.links {
		c.limits.held += change
	}
}

// idleClients lists the idle connections that pass a test, which runs under the lock.
func (l *limits) idleClients(test func(*client) bool) (found []*client) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for e := l.idle.Front(); e != nil; e = e.Next() {
		if c := e.Value.(*client); test(c) {
			found = append(found, c)
		}
	}
	return found
}

// Arriving implements host.Host.
func (t *turns) Arriving(by time.Duration) bool {
	now := t.Now()
	return len(t.limits.idleClients(func(c *client) bool { return c.accepted <= by && (!c.served || now < time.Duration(c.joinBy.Load())) })) > 0
}

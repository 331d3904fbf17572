package admission

import (
	"container/list"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"referendum/internal/transport"
)

const (
	// ConnectionsPerCore is the default for how many connections a replica holds
	// for voters and the public, unless it may open fewer files.
	ConnectionsPerCore = 10_000
	minConnections     = 16
	// spareFiles are kept for the disk and for links to peers.
	spareFiles = 512
)

// Limits bounds the connections that the port has accepted. A connection either
// holds a place in a quota, or is idle: in its handshake, or between requests.
// When there are too many, the one that has been idle longest is closed. The
// quotas leave an eighth of the connections over, so a newcomer always gets in.
type Limits struct {
	total                   int
	Voters, Requests, Lobby *Quota
	Links                   Quota        // outside the total, since the manifest bounds them
	Enquirers               *Quota       // idle, between an enquiry and the join
	Shaking                 atomic.Int64 // idle ones in their handshakes
	cutShort                atomic.Int64 // those of the evicted that were still in their handshakes
	Evicted                 atomic.Int64
	strangers               *strangers

	mu   sync.Mutex
	idle list.List // of *Client, the longest idle first
	held int       // places in the quotas
}

// A Quota counts the connections of one use.
type Quota struct {
	Limit         int64
	Open, Refused atomic.Int64

	awaited [delays]list.List // of the *Client that hold a place, the longest awaited first; under the limits' lock
}

// NewLimits divides some connections among their uses. With zero, the cores and the files decide how many there are.
func NewLimits(connections, cores, files int, municipal bool) (*Limits, error) {
	if connections == 0 {
		connections = min(ConnectionsPerCore*cores, files-spareFiles)
	}
	if connections < minConnections || connections > files-spareFiles {
		return nil, fmt.Errorf("cannot hold %d connections: the least is %d, and the limit of %d open files leaves room for %d",
			connections, minConnections, files, max(files-spareFiles, 0))
	}
	share := func(sixteenths int) *Quota { return &Quota{Limit: int64(connections * sixteenths / 16)} }
	l := &Limits{total: connections, Voters: share(11), Requests: share(1), Lobby: share(2), Enquirers: share(12), Links: Quota{Limit: math.MaxInt64}}
	l.strangers = newStrangers()
	if !municipal { // it has no voters of its own, and everybody asks it for totals
		l.Requests = share(12)
		l.Voters = l.Requests
	}
	return l, nil
}

func (l *Limits) takesVoters() bool { return l.Voters != l.Requests }

// load is the voters in hand, and those who are about to be. A parent has none: its
// requests mostly wait for a seal, and take nothing of the network meanwhile.
func (l *Limits) load() int {
	if !l.takesVoters() {
		return int(l.Shaking.Load())
	}
	return int(l.Voters.Open.Load() + l.Shaking.Load())
}

// Admit counts a new connection as idle, and makes room for it.
func (l *Limits) Admit(conn net.Conn, now time.Duration) *Client {
	c := &Client{Wire: transport.NewWire(conn), limits: l, Accepted: now, source: l.strangers.sourceOf(conn)}
	var oldest *Client
	l.mu.Lock()
	if l.held+l.idle.Len() >= l.total {
		oldest = l.idle.Front().Value.(*Client)
		oldest.vacate()
		if !oldest.greeted {
			l.cutShort.Add(1)
		}
	}
	c.idle = l.idle.PushBack(c)
	l.mu.Unlock()
	if oldest != nil {
		l.Evicted.Add(1)
		_ = oldest.Conn.Close() // its goroutine gives up
	}
	return c
}

// IdleClients lists the idle connections that pass a test, which runs under the lock.
func (l *Limits) IdleClients(test func(*Client) bool) (found []*Client) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for e := l.idle.Front(); e != nil; e = e.Next() {
		if c := e.Value.(*Client); test(c) {
			found = append(found, c)
		}
	}
	return found
}

// Arriving reports whether a connection that was accepted by some time is still in its handshakes, or has a join on its way.
func (l *Limits) Arriving(by, now time.Duration) bool {
	return len(l.IdleClients(func(c *Client) bool { return c.Accepted <= by && (!c.greeted || now < time.Duration(c.JoinBy.Load())) })) > 0
}

// CloseUngreeted closes the connections that have not got beyond their handshakes.
func (l *Limits) CloseUngreeted() {
	closeAll(l.IdleClients(func(c *Client) bool { return !c.greeted }))
}

// CloseIdle closes the connections that hold no place.
func (l *Limits) CloseIdle() { closeAll(l.IdleClients(func(*Client) bool { return true })) }

func closeAll(clients []*Client) {
	for _, c := range clients {
		_ = c.Close() // there is nobody left to tell
	}
}

package admission

import (
	"container/list"
	"net"
	"sync/atomic"
	"time"

	"referendum/internal/transport"
)

// A Client is a connection that the port has accepted.
type Client struct {
	*transport.Wire
	limits   *Limits
	Accepted time.Duration // or let out of the lobby
	Held     time.Duration // in the lobby
	Own      bool          // it says that it is a replica's or an official's, and is believed
	doubted  bool          // it says so, but its source has said that too often
	source   source
	passed   atomic.Bool  // it has left the lobby for its handshakes
	judged   atomic.Bool  // it has been counted for or against its source
	JoinBy   atomic.Int64 // when its join is due, if it has been briefed and its voter has already chosen

	// Of a voter who has got a seat.
	seatedAt time.Duration
	loadMet  int

	// Under the limits' lock. One of the first two is set until it is closed.
	idle    *list.Element
	quota   *Quota
	greeted bool // it has got beyond its handshakes
	awaited *list.Element
}

// A Delay is what a client that holds a place can be slow at.
type Delay int

// Anybody may take the place of one that is slow at sending, and an official that of one that is slow at reading.
const (
	Sending Delay = iota
	Reading
	delays
)

// RemoteAddr hides the client's address, so that no handler or log can keep it.
func (*Client) RemoteAddr() net.Addr { return &net.TCPAddr{} }

// Hold gives an idle connection a place in q, and reports false if there is none.
func (c *Client) Hold(q *Quota) bool {
	l := c.limits
	var ousted *Client
	defer func() {
		if ousted != nil {
			_ = ousted.Conn.Close() // its goroutine gives up
		}
	}()
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.idle == nil { // it has been closed
		return false
	}
	if q.Open.Load() >= q.Limit {
		q.Refused.Add(1)
		if ousted = q.yieldsTo(c); ousted == nil {
			return false
		}
		ousted.vacate()
	}
	c.vacate()
	c.quota, c.greeted = q, q != l.Lobby
	c.count(+1)
	if q == &l.Links {
		l.strangers.bearOut(c.source)
	}
	return true
}

// yieldsTo returns the client whose place a newcomer may take, or nil.
func (q *Quota) yieldsTo(newcomer *Client) *Client {
	longest := q.awaited[Sending].Front()
	if longest == nil && newcomer.Own {
		longest = q.awaited[Reading].Front()
	}
	if longest == nil {
		return nil
	}
	return longest.Value.(*Client)
}

// Await says that the replica is waiting for this client, until done is called.
func (c *Client) Await(delay Delay) (done func()) {
	c.limits.mu.Lock()
	defer c.limits.mu.Unlock()
	if c.quota != nil {
		c.awaited = c.quota.awaited[delay].PushBack(c)
	}
	return func() {
		c.limits.mu.Lock()
		defer c.limits.mu.Unlock()
		c.endWait()
	}
}

func (c *Client) endWait() {
	if c.awaited == nil {
		return
	}
	for delay := range delays {
		c.quota.awaited[delay].Remove(c.awaited) // which the other list ignores
	}
	c.awaited = nil
}

// Release makes the connection idle again.
func (c *Client) Release() {
	c.limits.mu.Lock()
	defer c.limits.mu.Unlock()
	if c.quota != nil {
		c.vacate()
		c.idle = c.limits.idle.PushBack(c)
	}
}

// Close gives up the connection and its place.
func (c *Client) Close() error {
	c.limits.mu.Lock()
	c.vacate()
	c.limits.mu.Unlock()
	c.judge()
	return c.Conn.Close()
}

func (c *Client) vacate() {
	c.endWait()
	if c.idle != nil {
		c.limits.idle.Remove(c.idle)
	} else if c.quota != nil {
		c.count(-1)
	}
	c.idle, c.quota = nil, nil
}

func (c *Client) count(change int) {
	c.quota.Open.Add(int64(change))
	if c.quota != &c.limits.Links {
		c.limits.held += change
	}
}

// Touch makes an idle connection the last to be closed for room.
func (c *Client) Touch() {
	c.limits.mu.Lock()
	defer c.limits.mu.Unlock()
	if c.greeted = true; c.idle != nil {
		c.limits.idle.MoveToBack(c.idle)
	}
}

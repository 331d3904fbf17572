package crowd

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"referendum/federation"
	"referendum/internal/pause"
	"referendum/internal/rehearsal/proc"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

// A path is one voter's way to the servers. It adds the voter's round trip to
// every exchange, half in each direction, and counts the bytes.
type path struct {
	manifest  *federation.Manifest
	roundTrip time.Duration
	source    uint16 // picks a source address on loopback
	bytes     atomic.Int64
}

// dial takes three round trips, as TCP, TLS and the WebSocket upgrade would.
// The server accepts after one and a half of them, and has the upgrade after
// two and a half.
func (p *path) dial(ctx context.Context, to federation.ReplicaID, leg protocol.Leg) (voter.Conn, error) {
	socket, err := native.Transport{Manifest: p.manifest, DialTCP: p.dialTCP}.Dial(ctx, to, leg)
	if err != nil {
		return nil, err
	}
	conn := newDistantConn(socket, p.roundTrip/2)
	if err := pause.For(ctx, p.roundTrip/2); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

func (p *path) dialTCP(ctx context.Context, network, address string) (net.Conn, error) {
	if err := pause.For(ctx, p.roundTrip*3/2); err != nil {
		return nil, err
	}
	dialer := &net.Dialer{KeepAlive: -1}
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().IsLoopback() {
		dialer = proc.LoopbackDialer(p.source)
	}
	conn, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &countedConn{Conn: conn, bytes: &p.bytes, handshake: p.roundTrip}, nil
}

// A countedConn also adds the round trip of the TLS handshake.
type countedConn struct {
	net.Conn
	bytes     *atomic.Int64
	handshake time.Duration // until the first Read has waited it out
}

func (c *countedConn) Read(b []byte) (int, error) {
	if c.handshake > 0 {
		time.Sleep(c.handshake)
		c.handshake = 0
	}
	n, err := c.Conn.Read(b)
	c.bytes.Add(int64(n))
	return n, err
}

func (c *countedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.bytes.Add(int64(n))
	return n, err
}

// framesInFlight is the most that a distantConn holds on their way in. A burst
// of more is only read later.
const framesInFlight = 8

// A distantConn delivers everything, in order, a fixed time after it was sent.
type distantConn struct {
	near  voter.Conn
	delay time.Duration

	incoming chan arrival
	closed   chan struct{}
	closing  sync.Once

	mu       sync.Mutex
	outgoing [][]byte // nil stands for the close
}

type arrival struct {
	frame []byte
	err   error
	due   time.Time
}

func newDistantConn(near voter.Conn, delay time.Duration) *distantConn {
	c := &distantConn{near: near, delay: delay, incoming: make(chan arrival, framesInFlight), closed: make(chan struct{})}
	go c.read()
	return c
}

// read stamps frames as they come, so that those sent together arrive together.
func (c *distantConn) read() {
	for {
		frame, err := c.near.Receive()
		select {
		case c.incoming <- arrival{frame, err, time.Now().Add(c.delay)}:
		case <-c.closed:
			return
		}
		if err != nil {
			return
		}
	}
}

func (c *distantConn) Receive() ([]byte, error) {
	select {
	case a := <-c.incoming:
		time.Sleep(time.Until(a.due))
		return a.frame, a.err
	case <-c.closed:
		return nil, net.ErrClosed
	}
}

func (c *distantConn) Send(frame []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outgoing = append(c.outgoing, frame)
	time.AfterFunc(c.delay, c.deliver)
	return nil
}

// deliver passes on the oldest frame, whichever timer came first.
func (c *distantConn) deliver() {
	c.mu.Lock()
	defer c.mu.Unlock()
	frame := c.outgoing[0]
	c.outgoing[0], c.outgoing = nil, c.outgoing[1:]
	if frame == nil || c.near.Send(frame) != nil {
		_ = c.near.Close() // whoever still reads now learns of it
	}
}

func (c *distantConn) Close() (err error) {
	c.closing.Do(func() {
		close(c.closed)
		err = c.Send(nil)
	})
	return err
}

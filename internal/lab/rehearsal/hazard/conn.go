package hazard

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// A line holds up to 1 MiB in flight, as a socket's buffers might.
	packetSize      = 4 << 10
	packetsInFlight = 256
	// linger is how long a closed connection keeps trying to deliver its last bytes.
	linger = 30 * time.Second
)

// A conn is the replica's end of a pipe. Two lines, one for each direction,
// join the other end to the real socket. The pipe gives it deadlines.
type conn struct {
	net.Conn
	socket net.Conn
	// abandon ends both lines and closes the socket.
	abandon func()
}

type packet struct {
	data []byte // none at the end of the stream
	due  time.Time
}

func (w *World) wrap(socket net.Conn, address string) net.Conn {
	near, far := net.Pipe()
	abandoned := make(chan struct{})
	c := &conn{Conn: near, socket: socket, abandon: sync.OnceFunc(func() {
		close(abandoned)
		_ = errors.Join(socket.Close(), far.Close()) // nobody is left to tell
	})}
	go func() {
		w.carry(far, socket, address, abandoned)
		_ = far.Close() // the replica now reads the end, and closes its side
	}()
	go func() {
		w.carry(socket, far, address, abandoned)
		c.abandon()
	}()
	return c
}

// carry copies a stream, late or not at all, until it ends.
func (w *World) carry(to io.Writer, from io.Reader, address string, abandoned <-chan struct{}) {
	line := make(chan packet, packetsInFlight)
	go w.feed(line, from, abandoned)
	for p := range line {
		time.Sleep(time.Until(p.due))
		if !w.awaitRoute(address, abandoned) || p.data == nil {
			return
		}
		if _, err := to.Write(p.data); err != nil {
			return
		}
	}
}

func (w *World) feed(line chan<- packet, from io.Reader, abandoned <-chan struct{}) {
	defer close(line)
	buffer := make([]byte, packetSize)
	for {
		p := packet{}
		n, err := io.ReadAtLeast(from, buffer, 1)
		if err == nil {
			p.data = bytes.Clone(buffer[:n])
		}
		p.due = time.Now().Add(w.now.Load().Delay)
		select {
		case line <- p:
		case <-abandoned:
			return
		}
		if err != nil {
			return
		}
	}
}

func (c *conn) Close() error {
	time.AfterFunc(linger, c.abandon)
	return c.Conn.Close()
}

func (c *conn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

func (c *conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

package hazard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"referendum/internal/base/pause"
	"referendum/internal/transport"
)

// maxInFlight is the most bytes on their way in one direction of a link. It is
// past every limit of a replica's own, so only a peer that has stopped reaches it.
const maxInFlight = 128 << 20

type sourceKey struct{}

// From returns a context with which [DialFar] dials from an address, if that is valid.
func From(ctx context.Context, source netip.Addr) context.Context {
	return context.WithValue(ctx, sourceKey{}, source)
}

// DialFar opens a link to a peer that is a round trip away. The end that dials
// delays both directions by half of it, so the other end needs no wrapper.
//
// A deadline for reading ends the link when it passes.
func DialFar(ctx context.Context, network, address string, roundTrip time.Duration) (net.Conn, error) {
	if err := pause.For(ctx, roundTrip); err != nil { // TCP's handshake
		return nil, err
	}
	dialer := transport.OwnDialer()
	if source, _ := ctx.Value(sourceKey{}).(netip.Addr); source.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	}
	socket, err := dialer.DialContext(ctx, network, address)
	if err != nil || roundTrip == 0 {
		return socket, err
	}
	return newLink(transport.NewWire(socket), roundTrip/2, newSleeper), nil
}

// A link is a connection on which everything arrives late, and in order.
type link struct {
	net.Conn
	in, out *flight
	unread  []byte // for the reader only
}

func newLink(socket net.Conn, delay time.Duration, sleeper func() sleeper) *link {
	l := &link{Conn: socket, in: newFlight(delay, sleeper()), out: newFlight(delay, sleeper())}
	go l.listen()
	go l.deliver()
	return l
}

// listen times each packet as it comes, however busy the replica is.
func (l *link) listen() {
	for space := make([]byte, 32<<10); ; {
		n, err := l.Conn.Read(space)
		if err = cmp.Or(l.in.send(space[:n]), err); err != nil {
			l.in.end(err)
			return
		}
	}
}

func (l *link) deliver() {
	defer l.out.sleeper.close()
	defer l.Conn.Close()
	for {
		data, err := l.out.await()
		if err == nil {
			_, err = l.Conn.Write(data)
		}
		if err != nil {
			l.out.end(err)
			return
		}
	}
}

// SyscallConn lets a replica ask the kernel how the link fares.
func (l *link) SyscallConn() (syscall.RawConn, error) { return l.Conn.(syscall.Conn).SyscallConn() }

func (l *link) Read(p []byte) (n int, err error) {
	if len(l.unread) == 0 {
		l.unread, err = l.in.await()
	}
	n = copy(p, l.unread)
	l.unread = l.unread[n:]
	return n, err
}

// Write never waits for the other end.
func (l *link) Write(p []byte) (int, error) {
	if err := l.out.send(p); err != nil {
		return 0, errors.Join(err, l.Close())
	}
	return len(p), nil
}

// Close ends reading now, and the connection when the peer would learn of it.
func (l *link) Close() error {
	l.in.drop()
	l.out.end(net.ErrClosed)
	_ = l.SetWriteDeadline(time.Now().Add(linger)) // it fails only if the socket is closed already
	return nil
}

// A piped link is read through a pipe, and so outlives a deadline for reading.
type piped struct {
	net.Conn
	pipe net.Conn
}

func withReadDeadlines(link net.Conn) net.Conn {
	near, far := net.Pipe()
	go func() {
		_, _ = io.Copy(far, link) // whatever ends it, the reader sees the end
		_ = far.Close()
	}()
	return piped{link, near}
}

func (p piped) Read(b []byte) (int, error)        { return p.pipe.Read(b) }
func (p piped) SetReadDeadline(t time.Time) error { return p.pipe.SetReadDeadline(t) }
func (p piped) Close() error                      { return errors.Join(p.pipe.Close(), p.Conn.Close()) }

// A flight is the bytes on their way in one direction. One goroutine awaits them.
type flight struct {
	delay   time.Duration
	sleeper sleeper

	mu      sync.Mutex
	filled  sync.Cond
	packets []packet
	bytes   int
	err     error // what the last packet stands for
}

func newFlight(delay time.Duration, s sleeper) *flight {
	f := &flight{delay: delay, sleeper: s}
	f.filled.L = &f.mu
	return f
}

var errClogged = errors.New("too much is on its way")

func (f *flight) send(data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.err != nil || len(data) == 0:
		return f.err
	case f.bytes+len(data) > maxInFlight:
		return errClogged
	}
	f.add(bytes.Clone(data))
	return nil
}

func (f *flight) add(data []byte) {
	f.packets, f.bytes = append(f.packets, packet{data, time.Now().Add(f.delay)}), f.bytes+len(data)
	f.filled.Signal()
}

// end sends an error behind the bytes, unless one has been sent.
func (f *flight) end(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err == nil {
		f.err = err
		f.add(nil)
	}
}

// drop loses what is on its way, and makes await return at once.
func (f *flight) drop() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.packets, f.err = []packet{{}}, net.ErrClosed
	f.filled.Signal()
	f.sleeper.close()
}

// await returns the next bytes once they are due. An error stays, for every later call.
func (f *flight) await() ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.packets) == 0 {
		f.filled.Wait()
	}
	if wait := time.Until(f.packets[0].due); wait > 0 {
		f.mu.Unlock()
		f.sleeper.sleep(wait)
		f.mu.Lock()
	}
	data := f.packets[0].data
	if data == nil {
		return nil, f.err
	}
	f.packets[0].data = nil
	f.packets, f.bytes = f.packets[1:], f.bytes-len(data)
	return data, nil
}

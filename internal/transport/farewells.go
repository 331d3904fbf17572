package transport

import (
	"net"
	"slices"
	"sync"
	"time"

	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// Farewells keeps a server's end of some connections open after their voters have said goodbye and closed theirs.
// A device's kernel waits about a minute for the server's FIN, and acknowledges it even if the program has ended.
// So that FIN can later test whether packets get to the voter and back. The zero value is ready, and any goroutine may use it.
type Farewells struct {
	mu    sync.Mutex
	since time.Time // its clock counts from then
	kept  host.Farewells[halfClosed]
}

type farewell = host.Farewell[halfClosed]

// IsShared reports whether two of the last voters who have finished had an address, as they do behind a proxy.
func (f *Farewells) IsShared(address net.Addr) bool {
	source := sourceOf(address)
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.kept.IsShared(source)
}

func sourceOf(address net.Addr) string {
	source, _, _ := net.SplitHostPort(address.String())
	return source
}

// keep takes a connection on, if it wants one. The caller closes its own descriptor as usual, and must write nothing more.
func (f *Farewells) keep(conn net.Conn) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.since.IsZero() {
		f.since = time.Now()
	}
	if !f.kept.Wants(time.Since(f.since)) {
		return false
	}
	socket, ok := holdOpen(conn)
	if ok {
		f.kept.Keep(socket, sourceOf(conn.RemoteAddr()), time.Since(f.since))
		closeAll(f.kept.Shed(time.Since(f.since)))
		time.AfterFunc(timing.MostFarewell, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			closeAll(f.kept.Shed(time.Since(f.since)))
		})
	}
	return ok
}

func closeAll(farewells []farewell) {
	for _, f := range farewells {
		f.Conn.close()
	}
}

// RingBack implements [host.Host.RingBack].
func (f *Farewells) RingBack() (count func() host.Ring) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var waiting []farewell
	for _, device := range f.kept.Take() {
		if device.Conn.finish() {
			waiting = append(waiting, device)
		} else {
			device.Conn.close()
		}
	}
	time.AfterFunc(timing.Ringing, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		closeAll(waiting)
		waiting = nil
	})
	ring := host.Ring{Silent: len(waiting)}
	return func() host.Ring {
		f.mu.Lock()
		defer f.mu.Unlock()
		waiting = slices.DeleteFunc(waiting, func(device farewell) bool {
			ended, acknowledged := device.Conn.outcome()
			if acknowledged {
				device.CountAnswer(&ring)
			}
			if ended {
				device.Conn.close()
			}
			return ended
		})
		return ring
	}
}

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
// So that FIN can later test the way to the voter and back. The zero value is ready, and any goroutine may use it.
type Farewells struct {
	mu    sync.Mutex
	since time.Time // its clock counts from then
	kept  host.Farewells[parted]
	// sources has the addresses of the last that were kept, however long ago, oldest first. One that is there twice may be a proxy's, and
	// that would answer in place of its voters, whatever had become of them. So its answer counts for nothing. But it may
	// as well be a mobile carrier's, so its silence counts like any other.
	sources []string
}

// A parted is a connection that is kept, and the address that it came from.
type parted struct {
	halfClosed
	source string
	shared bool // when it was rung
}

func (f *Farewells) isShared(source string) bool {
	first := slices.Index(f.sources, source)
	return first >= 0 && slices.Contains(f.sources[first+1:], source)
}

// IsShared reports whether two of the last voters who have finished had an address, as they do behind a proxy.
func (f *Farewells) IsShared(address net.Addr) bool {
	source := sourceOf(address)
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.isShared(source)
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
		source := sourceOf(conn.RemoteAddr())
		f.sources = append(f.sources[max(len(f.sources)+1-host.MaxFarewells, 0):], source)
		f.kept.Keep(parted{halfClosed: socket, source: source}, time.Since(f.since))
		closeAll(f.kept.Shed(time.Since(f.since)))
		time.AfterFunc(timing.MostFarewell, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			closeAll(f.kept.Shed(time.Since(f.since)))
		})
	}
	return ok
}

func closeAll(sockets []parted) {
	for _, socket := range sockets {
		socket.close()
	}
}

// RingBack implements [host.Host.RingBack].
func (f *Farewells) RingBack() (count func() (rung, answered int)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var waiting []parted
	for _, socket := range f.kept.Take() {
		if socket.shared = f.isShared(socket.source); socket.finish() {
			waiting = append(waiting, socket)
		} else {
			socket.close()
		}
	}
	time.AfterFunc(timing.Ringing, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		closeAll(waiting)
		waiting = nil
	})
	rung, answered := len(waiting), 0
	return func() (int, int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		waiting = slices.DeleteFunc(waiting, func(socket parted) bool {
			ended, acknowledged := socket.outcome()
			if acknowledged && socket.shared {
				rung--
			} else if acknowledged {
				answered++
			}
			if ended {
				socket.close()
			}
			return ended
		})
		return rung, answered
	}
}

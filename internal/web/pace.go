package web

import (
	"net"
	"os"
	"runtime"
)

// newcomersPerCore is how many connections are accepted in each round of those that have work.
const newcomersPerCore = 2

// A pacedListener lets the connections that it has accepted go first. A server without CPU to spare would
// otherwise begin every visit and finish few. Newcomers wait in the kernel instead, where they cost nothing.
//
// After every few connections it sends itself a byte through a pipe. The runtime hears of ready files in their order,
// so that byte comes after all the work that was waiting. Slow visitors have no work waiting, and so hold up nobody.
type pacedListener struct {
	net.Listener
	accepted int
	pipe     *os.File
	heard    chan struct{}
}

func pace(listener net.Listener) (net.Listener, error) {
	from, to, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	l := &pacedListener{Listener: listener, pipe: to, heard: make(chan struct{})}
	go func() {
		defer from.Close()
		defer close(l.heard)
		for {
			if _, err := from.Read(make([]byte, 1)); err != nil {
				return
			}
			l.heard <- struct{}{}
		}
	}()
	return l, nil
}

// Accept is called by one goroutine.
func (l *pacedListener) Accept() (net.Conn, error) {
	l.accepted++
	if l.accepted%(newcomersPerCore*runtime.GOMAXPROCS(0)) == 0 {
		if _, err := l.pipe.Write([]byte{0}); err == nil {
			<-l.heard
		}
	}
	return l.Listener.Accept()
}

func (l *pacedListener) Close() error {
	_ = l.pipe.Close() // which ends its reader
	return l.Listener.Close()
}

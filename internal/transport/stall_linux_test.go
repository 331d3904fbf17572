package transport

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"referendum/internal/base/must"
)

func TestAWriteOutlastsItsDeadlineOnlyWhileTheOtherEndTakesBytes(t *testing.T) {
	port := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer port.Close()
	w := NewWire(must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", port.Addr().String())))
	defer w.Close()
	reader := must.Get(port.Accept())
	defer reader.Close()
	w.keepWhileMoving(time.Hour)

	var meanwhile func()
	w.raw = expiring{w.raw, func() { meanwhile() }}
	meanwhile = func() {}
	if _, err := w.awaitRoom([]byte("more")); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write that gets nowhere ends with %v", err)
	}
	meanwhile = func() {
		must.Get(w.Conn.Write(make([]byte, 2*leastProgress)))
		for pathOf(w).acknowledged < 2*leastProgress {
			time.Sleep(time.Millisecond)
		}
	}
	if _, err := w.awaitRoom([]byte("more")); err != nil {
		t.Errorf("a write that is getting somewhere ends with %v", err)
	}
}

// expiring is a socket on which every wait for room meets its deadline.
type expiring struct {
	syscall.RawConn
	meanwhile func()
}

func (e expiring) Write(func(uintptr) bool) error {
	e.meanwhile()
	return os.ErrDeadlineExceeded
}

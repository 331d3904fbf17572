package transport

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"referendum/internal/base/must"
	"referendum/internal/lab/wait"
	"referendum/internal/node/host"
	"referendum/protocol"
)

// leaveWith has a voter get a frame and say goodbye. It returns her end of the connection, which is still open.
func leaveWith(t *testing.T, f *Farewells, last protocol.Kind) *WebSocket {
	return leaveFrom(t, f, last, byte(devices.Add(1)))
}

var devices atomic.Int32

func leaveFrom(t *testing.T, f *Farewells, last protocol.Kind, address byte) *WebSocket {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, address)}}
	gone := make(chan bool, 1)
	server := serveSockets(t, func(socket *WebSocket) {
		socket.OfferTo(f)
		must.Get(socket.Receive())
		must.Do(socket.Send(protocol.Frame(last, nil)))
		_, _ = socket.Receive()
		_ = socket.Close()
		gone <- true
	})
	socket := must.Get(Dial(t.Context(), dialer.DialContext, server, []byte("join")))
	t.Cleanup(func() { _ = socket.wire.Close() })
	must.Get(socket.Receive())
	socket.QueueClose()
	must.Do(socket.Flush())
	await(t, gone)
	return socket
}

func TestOnlyAServedVotersDeviceThatCanBeReachedAnswersARing(t *testing.T) {
	t.Parallel()
	var f Farewells
	must.Do(leaveWith(t, &f, protocol.KindLodged).wire.Close()) // her program has ended
	leaveWith(t, &f, protocol.KindReceipts)                     // her browser waits for the server's goodbye
	leaveWith(t, &f, protocol.KindRefusal)
	dropIncoming(leaveWith(t, &f, protocol.KindLodged))
	reset := leaveWith(t, &f, protocol.KindLodged)
	dropIncoming(reset)

	count := f.RingBack()
	WithSocket(reset.wire, func(fd int) {
		must.Do(unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
	})
	must.Do(reset.wire.Close())
	wait.Until(t, "two have answered", func() bool { return count().Answered >= 2 })
	time.Sleep(300 * time.Millisecond)
	if ring := count(); ring != (host.Ring{Silent: 2, Answered: 2}) {
		t.Errorf("the ring has come to %+v", ring)
	}
	if again := f.RingBack()(); again != (host.Ring{}) {
		t.Errorf("a second ring has come to %+v", again)
	}
}

// expectCount waits until a ring has come to some numbers.
func expectCount(t *testing.T, f *Farewells, want host.Ring) {
	t.Helper()
	count := f.RingBack()
	wait.Until(t, fmt.Sprintf("the ring has come to %+v", want), func() bool { return count() == want })
}

func TestAProxyDoesNotAnswerInPlaceOfItsVoters(t *testing.T) {
	t.Parallel()
	var f Farewells
	for _, address := range []byte{200, 201, 200} {
		leaveFrom(t, &f, protocol.KindLodged, address)
	}
	expectCount(t, &f, host.Ring{Answered: 1})
	leaveFrom(t, &f, protocol.KindLodged, 200)
	expectCount(t, &f, host.Ring{})
}

func TestTheSilenceOfVotersWhoShareAnAddressCounts(t *testing.T) {
	t.Parallel()
	var f Farewells
	leaveFrom(t, &f, protocol.KindLodged, 203)
	for range 3 {
		dropIncoming(leaveFrom(t, &f, protocol.KindLodged, 202))
	}
	expectCount(t, &f, host.Ring{Silent: 3, Answered: 1})
}

package transport

import (
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

func TestAVoterWhosePacketsStopIsHungUpOnAndASilentOneIsNot(t *testing.T) {
	t.Parallel()
	ended := make(chan string, 2)
	server := serveSockets(t, func(socket *WebSocket) {
		name := must.Get(socket.Receive())
		go func() {
			for socket.Send([]byte("beat")) == nil {
				time.Sleep(timing.LeastBeat)
			}
		}()
		_, _ = socket.Receive()
		if socket.Ending() != host.Unreachable {
			name = append(name, " and reachable"...)
		}
		ended <- string(name)
		_ = socket.Close()
	})
	for _, name := range []string{"silent", "cut off"} {
		socket := must.Get(Dial(t.Context(), nil, server, []byte(name)))
		defer socket.wire.Close()
		if must.Get(socket.Receive()); name == "cut off" {
			dropIncoming(socket)
		}
	}
	select {
	case name := <-ended:
		if name != "cut off" {
			t.Errorf("the %s voter's connection ended", name)
		}
	case <-time.After(time.Minute):
		t.Fatal("the connection is still open")
	}
	select {
	case name := <-ended:
		t.Errorf("the %s voter's connection ended too", name)
	case <-time.After(2 * timing.LeastBeat):
	}
}

func TestAVoterWhosePacketsStopIsNoticedThoughNothingMoreIsSent(t *testing.T) {
	t.Parallel()
	last, ended := make(chan *WebSocket, 1), make(chan host.Ending, 1)
	server := serveSockets(t, func(socket *WebSocket) {
		_ = socket.Send(must.Get(socket.Receive()))
		last <- socket
		_, _ = socket.Receive()
		ended <- socket.Ending()
	})
	socket := must.Get(Dial(t.Context(), nil, server, []byte("join")))
	defer socket.wire.Close()
	must.Get(socket.Receive())
	dropIncoming(socket)
	must.Do(await(t, last).Send([]byte("the last beat")))
	if got := await(t, ended); got != host.Unreachable {
		t.Errorf("the ending is %v", got)
	}
}

func TestAGoodbyeThatAcknowledgesNoBeatIsOfAVoterWhoHearsNothing(t *testing.T) {
	t.Parallel()
	for deaf, want := range map[bool]host.Ending{false: host.Goodbye, true: host.Unreachable} {
		beat, ended := make(chan *WebSocket, 1), make(chan host.Ending, 1)
		server := serveSockets(t, func(socket *WebSocket) {
			_ = socket.Send(must.Get(socket.Receive()))
			must.Get(socket.Receive()) // which acknowledges that
			ackNow(socket.wire)
			beat <- socket
			_, _ = socket.Receive()
			ended <- socket.Ending()
		})
		socket := must.Get(Dial(t.Context(), nil, server, []byte("join")))
		must.Do(socket.Send(must.Get(socket.Receive())))
		door := await(t, beat)
		if deaf {
			dropIncoming(socket)
		}
		if must.Do(door.Send([]byte("beat"))); !deaf {
			must.Get(socket.Receive())
		}
		time.Sleep(timing.Silence(0) - timing.Beat(0) - timing.DoorLook)
		socket.QueueClose()
		must.Do(socket.Flush())
		if got := await(t, ended); got != want {
			t.Errorf("deaf %v: the ending is %v", deaf, got)
		}
		_ = socket.wire.Close()
	}
}

func TestBothEndsOfALinkSendPacketsThatEveryPathCarries(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	asIfFar := net.Dialer{Control: func(network, _ string, raw syscall.RawConn) error {
		return OwnDialer().ControlContext(t.Context(), network, "192.0.2.7:443", raw)
	}}
	for _, conn := range []net.Conn{must.Get(asIfFar.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())} {
		defer conn.Close()
		WithSocket(conn, func(fd int) {
			if size := must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)); size > safeSegment {
				t.Errorf("its segments have %d bytes", size)
			}
		})
	}
}

// dropIncoming first lets all that the socket has sent be acknowledged. Otherwise its kernel would
// soon time out, and then send nothing new, not even a goodbye.
func dropIncoming(socket *WebSocket) {
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	WithSocket(socket.wire, func(fd int) {
		for must.Get(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)).Unacked > 0 {
			time.Sleep(time.Millisecond)
		}
		must.Do(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	})
}

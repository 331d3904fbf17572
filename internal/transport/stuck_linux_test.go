package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"referendum/internal/base/must"
	"referendum/internal/lab/wait"
)

func TestOnlyALostPacketMakesADialStuck(t *testing.T) {
	t.Parallel()
	port := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	dial := func() (client, server net.Conn) {
		client, server = must.Get(net.Dial("tcp", port.Addr().String())), must.Get(port.Accept())
		t.Cleanup(func() { _, _ = client.Close(), server.Close() })
		return client, server
	}
	// dropLong has a socket take no packet of over 1,000 bytes.
	dropLong := func(conn net.Conn) {
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1000, Jf: 1},
			{Code: unix.BPF_RET | unix.BPF_K}, {Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
		}
		WithSocket(conn, func(fd int) {
			must.Do(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
		})
	}
	_, idle := dial()

	deaf, toDeaf := dial()
	dropLong(deaf)
	must.Get(toDeaf.Write(make([]byte, 1200)))
	wait.Until(t, "a packet to the voter stays lost", func() bool { return IsStuck(toDeaf) })

	mute, fromMute := dial()
	dropLong(fromMute)
	must.Get(mute.Write(make([]byte, 1200)))
	must.Do(mute.Close())
	wait.Until(t, "a packet from the voter stays lost", func() bool { return IsStuck(fromMute) })

	if IsStuck(idle) {
		t.Error("a connection that says nothing is stuck")
	}
}

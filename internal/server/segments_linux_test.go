package server

import (
	"net"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"referendum/internal/base/must"
	"referendum/internal/transport"
)

func TestAVoterAndItsDoorSendPacketsThatEveryPathCarries(t *testing.T) {
	port := must.Get(openSockets(t.Context(), []string{"0.0.0.0:0"}, nil))[0] // a port on loopback alone has no limit
	defer port.Close()
	tune(port)
	voter := must.Get(net.Dial("tcp", "127.0.0.1:"+strconv.Itoa(port.Addr().(*net.TCPAddr).Port)))
	defer voter.Close()
	must.Get(voter.Write([]byte(knock)))
	door := must.Get(port.Accept())
	defer door.Close()
	for name, conn := range map[string]net.Conn{"voter": voter, "door": door} {
		transport.WithSocket(conn, func(fd int) {
			const longestHeaders = 60
			if size := must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)); size+longestHeaders > 1280 {
				t.Errorf("the %s's segments have %d bytes", name, size)
			}
		})
	}
}

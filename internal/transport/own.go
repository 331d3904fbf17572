package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"referendum/federation"
)

// The federation's own connections mark their packets. A false mark gains only a place in the lobby.
const (
	// ownHops is the time to live that they start with. Phones and computers start with 64 or
	// 128. Unlike an address or a class of service, that shows through any router and NAT.
	ownHops = 255
	// LeastOwnHops is the least that is left of it on arrival.
	LeastOwnHops = 160
	// ownClass is AF42, which Linux's queues, and routers that heed DSCP, serve before the rest.
	ownClass = 0x90
)

// safeSegment makes packets of at most 1,280 bytes, which every path must carry. A dial sets it for both directions.
// A tunnel that drops longer ones without a word would let pings and heartbeats through, and no batch.
const safeSegment = 1220

// OwnDialer returns the dialer of replicas and officials, which no gate keeps out.
// TCP's keep-alive holds an unused link open through a firewall.
func OwnDialer() *net.Dialer {
	return &net.Dialer{KeepAlive: time.Minute, ControlContext: func(ctx context.Context, _, address string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			markOwn(int(fd))
			if ctx.Value(narrowly{}) != nil {
				limitSegments(int(fd), narrowSegment)
			} else if to, err := netip.ParseAddrPort(address); err == nil && !to.Addr().IsLoopback() {
				limitSegments(int(fd), safeSegment)
			}
		})
	}}
}

// LimitSegments sets safeSegment for all who call a port, in both directions. That includes browsers, which cannot ask for it.
func LimitSegments(port *net.TCPListener) {
	if at, ok := port.Addr().(*net.TCPAddr); ok && !at.IP.IsLoopback() {
		WithSocket(port, func(fd int) { limitSegments(fd, safeSegment) })
	}
}

func limitSegments(fd, size int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, size) // a failure leaves the usual size
}

// MarkOwn marks the answers on a link that another replica has dialled.
func MarkOwn(conn net.Conn) { WithSocket(conn, markOwn) }

// markOwn sets the options of both versions of IP, and those of the wrong one fail.
func markOwn(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, ownHops)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, ownClass)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, ownHops)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, ownClass)
}

// Inside lists the sockets of the links within this replica's office, but for those of bulk.
func (p *Peers) Inside() (sockets []net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		for _, c := range []*peerConn{l.accepted.Load(), l.dialled.Load()} {
			if c != nil && c.timed {
				sockets = append(sockets, c.tls.NetConn())
			}
		}
	}
	return sockets
}

var officialProtocols = []string{officialProtocol}

// OfficialHTTP is [HTTP] for orders, checks and monitoring. Its connections pass a busy replica's gate and lobby.
func OfficialHTTP(m *federation.Manifest, dial DialFunc) *http.Transport {
	return newHTTP(m, dial.orOwn(), officialProtocols)
}

// orOwn returns dial, or [OwnDialer] in place of nil.
func (dial DialFunc) orOwn() DialFunc {
	if dial == nil {
		return usual(OwnDialer())
	}
	return dial
}

// DialAsOfficial opens one connection of the kind that [OfficialHTTP] does.
func DialAsOfficial(ctx context.Context, to federation.Replica) (*tls.Conn, error) {
	config := ClientTLS(to.Key)
	config.NextProtos = append(config.NextProtos, officialProtocol)
	return usual(OwnDialer()).open(ctx, to.Address, config)
}

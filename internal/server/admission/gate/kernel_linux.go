package gate

import (
	"math"
	"net"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"referendum/internal/base/must"
	"referendum/internal/transport"
)

// ipHeader is where a socket filter finds the IP header. Offset zero is TCP's.
const ipHeader = 1<<32 - 0x100000

// program passes every packet but a SYN, a SYN that has the mark of an own dial, and a share of the rest.
func program(share float64) []bpf.Instruction {
	const syn, ack = 0x02, 0x10
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: 13, Size: 1}, // TCP's flags
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: syn | ack},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: syn, SkipTrue: 9},
		bpf.LoadAbsolute{Off: ipHeader, Size: 1}, // the version is in the high half
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 6 << 4, SkipTrue: 2},
		bpf.LoadAbsolute{Off: ipHeader + 8, Size: 1}, // IPv4's time to live
		bpf.Jump{Skip: 1},
		bpf.LoadAbsolute{Off: ipHeader + 7, Size: 1}, // IPv6's hop limit
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: transport.LeastOwnHops, SkipTrue: 3},
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(share * math.MaxUint32), SkipTrue: 1},
		bpf.RetConstant{Val: 0},
		bpf.RetConstant{Val: math.MaxUint32},
	}
}

// filter has the kernel drop all but a share of the dials. Some kernels allow that only with CAP_NET_ADMIN.
func filter(port *net.TCPListener, share float64) (err error) {
	var code []unix.SockFilter
	for _, i := range must.Get(bpf.Assemble(program(share))) {
		code = append(code, unix.SockFilter{Code: i.Op, Jt: i.Jt, Jf: i.Jf, K: i.K})
	}
	transport.WithSocket(port, func(fd int) {
		if share == 1 {
			err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		} else {
			err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]})
		}
	})
	return err
}

// drops returns the kernel's count of the packets that it dropped at a port, by the filter or for a full queue.
func drops(port *net.TCPListener) uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	transport.WithSocket(port, func(fd int) {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0) // a failure leaves zeros
	})
	return info[unix.SK_MEMINFO_DROPS]
}

// trafficOf returns zeros for a connection that has been closed. A packet that was sent again for nothing is no loss.
func trafficOf(conn net.Conn) (t traffic) {
	transport.WithSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			t = traffic{
				sent: info.Data_segs_out, received: info.Data_segs_in, gaps: info.Rcv_ooopack > 0,
				lost:  info.Total_retrans - min(info.Dsack_dups, info.Total_retrans),
				queue: time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond,
			}
		}
	})
	return t
}

// ignoreStrangers has a port or a connection drop all packets that lack the mark of an own dial, or none.
func ignoreStrangers(socket any, on bool) error {
	least, err := 0, net.ErrClosed
	if on {
		least = transport.LeastOwnHops
	}
	transport.WithSocket(socket, func(fd int) {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, least)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, least) // a socket of IPv4 has none
	})
	return err
}

// keepFirstPackets lets lostItsMark see those of a port's connections.
func keepFirstPackets(port *net.TCPListener) {
	transport.WithSocket(port, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_SAVE_SYN, 1) }) // or it sees none
}

// lostItsMark reports whether a connection's first packet is known to have lacked the mark of an own dial.
func lostItsMark(conn net.Conn) (lost bool) {
	transport.WithSocket(conn, func(fd int) {
		var header [512]byte // IP's, and then TCP's
		size := uint32(len(header))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_SAVED_SYN,
			uintptr(unsafe.Pointer(&header)), uintptr(unsafe.Pointer(&size)), 0)
		hops := header[8]
		if header[0]>>4 == 6 {
			hops = header[7]
		}
		lost = errno == 0 && size > 0 && hops < transport.LeastOwnHops
	})
	return lost
}

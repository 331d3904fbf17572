package transport

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"referendum/internal/timing"
)

// AwaitHellos has the kernel keep each connection to a port until its first bytes
// have come, so that IsOwn and TurnAway can see them.
func AwaitHellos(port *net.TCPListener) {
	// After a failure they see only the bytes that have come by chance.
	WithSocket(port, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1) })
}

// HasLeft reports whether the other end is known to have closed conn, even with
// bytes still to be read.
func HasLeft(conn net.Conn) (left bool) {
	WithSocket(conn, func(fd int) {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		left = n > 0
	})
	return left
}

// IsStuck reports whether the kernel has seen a packet of conn stay lost. Either it is sending one for the third
// time, or it has got one from beyond a gap, and no orderly close has shown that the gap was filled.
// Somebody who merely connects and says nothing, as a scanner of ports does, causes neither.
func IsStuck(conn net.Conn) (stuck bool) {
	WithSocket(conn, func(fd int) {
		info, err := tcpInfo(fd)
		stuck = err == nil && (info.Retransmits > 1 || info.Rcv_ooopack > 0 && info.State != unix.BPF_TCP_CLOSE_WAIT)
	})
	return stuck
}

// unreachable reports whether the kernel is sending to conn again, and has had no packet from it for d.
func unreachable(conn net.Conn, d time.Duration) (lost bool) {
	WithSocket(conn, func(fd int) {
		info, err := tcpInfo(fd)
		lost = err == nil && info.Retransmits > 0 && time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond >= d
	})
	return lost
}

// Carried counts the bytes that have come on conn, and those that the other end has acknowledged. It is zero if that is not known.
func Carried(conn net.Conn) (bytes uint64) {
	WithSocket(conn, func(fd int) {
		if info, err := tcpInfo(fd); err == nil {
			bytes = info.Bytes_acked + info.Bytes_received
		}
	})
	return bytes
}

// pathOf asks the kernel how the packets of conn fare.
func pathOf(conn net.Conn) (p pathState) {
	p.inUse = true // unless it says otherwise
	WithSocket(conn, func(fd int) {
		if info, err := tcpInfo(fd); err == nil {
			p = pathState{
				inUse:        info.Unacked > 0 || info.Notsent_bytes > 0,
				jammed:       info.Retransmits >= jamTimeouts && info.Snd_mss > narrowSegment,
				sentLately:   time.Duration(info.Last_data_sent)*time.Millisecond < 2*timing.LinkPulse,
				roundTrip:    time.Duration(info.Rtt) * time.Microsecond,
				shortestTrip: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
				written:      info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes),
				acknowledged: info.Bytes_acked,
			}
		}
	})
	return p
}

// overdue reports whether something that was sent to conn should have been acknowledged by now, given when its
// last two packets were written. The kernel's own time of sending moves on with a probe for a lost packet.
func overdue(conn net.Conn, wrote [2]time.Time) (late bool) {
	WithSocket(conn, func(fd int) {
		info, err := tcpInfo(fd)
		late = err == nil && info.Unacked > 0 && (info.Retrans > 0 || info.Retransmits > 0 ||
			time.Since(wrote[min(info.Unacked, 2)-1]) >= time.Duration(info.Rtt)*time.Microsecond+timing.Leeway)
	})
	return late
}

// DelayAcks has the acknowledgements of a port's connections wait for the answer that
// will carry them. Linux otherwise sends its first sixteen by themselves.
func DelayAcks(port *net.TCPListener) { delayAcks(port) }

// delayAcks does the same for one connection. Linux forgets it once an acknowledgement has waited in vain.
func delayAcks(socket any) { setTCPOption(socket, unix.TCP_QUICKACK, 0) }

// ackNow acknowledges what has been read. The 40 ms that Linux would wait look like a queue to the sender.
func ackNow(conn net.Conn) { setTCPOption(conn, unix.TCP_QUICKACK, 1) }

// holdForClose keeps what is written from now on until conn is closed, or for 200 ms, so that one packet carries both.
func holdForClose(conn net.Conn) { setTCPOption(conn, unix.TCP_CORK, 1) }

// keepLittleUnsent leaves what cannot be sent yet with the stream, where urgent messages overtake it.
// The kernel would take megabytes, and on a full link a heartbeat would then wait for many seconds.
func keepLittleUnsent(conn net.Conn) { setTCPOption(conn, unix.TCP_NOTSENT_LOWAT, mostUnsent) }

// wakeAfter has a socket count as readable only once it holds so many bytes.
func wakeAfter(fd uintptr, bytes int) { setOption(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, int32(bytes)) }

func setTCPOption(socket any, option uintptr, value int32) {
	WithSocket(socket, func(fd int) { setOption(uintptr(fd), unix.IPPROTO_TCP, option, value) })
}

// setOption does not tell Go's scheduler. A failure costs only packets or wake-ups.
func setOption(fd, level, option uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, level, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

// tcpInfo is unix.GetsockoptTCPInfo without telling Go's scheduler. Even an idle link
// makes this call and that of setOption, and each would wake the monitor thread; see [Wire].
func tcpInfo(fd int) (info unix.TCPInfo, err error) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return info, errno
	}
	return info, nil
}

// transfer reads or writes a socket that does not block.
func transfer(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	return int(n), errno
}

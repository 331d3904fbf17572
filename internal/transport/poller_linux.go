package transport

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller tells a listener's connections when they can be read or written.
//
// Go's own tells only a goroutine that waits, and each voter would need one.
// This one is a single file in Go's, so the process still sleeps in one place.
type poller struct {
	file *os.File
	fd   int

	mu       sync.Mutex
	conns    map[int32]*accepted // by descriptor
	released bool
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(fd, true); err != nil { // or os.NewFile would not poll it
		return nil, errors.Join(err, unix.Close(fd))
	}
	p := &poller{file: os.NewFile(uintptr(fd), "poller"), fd: fd, conns: map[int32]*accepted{}}
	go p.run()
	return p, nil
}

func (p *poller) run() {
	raw, _ := p.file.SyscallConn() // it fails only for a nil file
	events := make([]unix.EpollEvent, 128)
	_ = raw.Read(func(fd uintptr) bool { // it ends when the file is closed
		for {
			n, errno := rawCall(unix.SYS_EPOLL_PWAIT, fd, unsafe.Pointer(&events[0]), len(events), 0)
			for _, event := range events[:n] {
				// A late event may meet a newer connection, which then looks once in vain.
				if c := p.conn(event.Fd); c != nil {
					c.hear(event.Events)
				}
			}
			if errno != 0 || n < len(events) {
				return false
			}
		}
	})
}

func (p *poller) conn(fd int32) *accepted {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conns[fd]
}

func (p *poller) adopt(fd int32) *accepted {
	c := &accepted{poller: p, fd: fd}
	c.changed.L = &c.mu
	p.change(func() { p.conns[fd] = c })
	return c
}

// forget comes before the descriptor is closed, and so before its number is used again.
func (p *poller) forget(fd int32) { p.change(func() { delete(p.conns, fd) }) }

// release closes the poller once it has no connections.
func (p *poller) release() { p.change(func() { p.released = true }) }

func (p *poller) change(fn func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if fn(); p.released && len(p.conns) == 0 {
		go p.file.Close() // it waits for run, which may need the caller's locks
	}
}

// watch changes the events that c hears of. One that holds already is told too.
func (p *poller) watch(c *accepted, op int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: c.fd}
	_, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.fd), uintptr(op), uintptr(c.fd), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

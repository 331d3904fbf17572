package transport

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"referendum/internal/base/self"
)

// While voters' packets come less than closeGap apart, they wait for each other.
// Waking for each one costs more than the work that it brings. A doze is as long
// as company of them take to come, since more would share little more.
const (
	closeGap                  = 4 * time.Millisecond
	company                   = 8
	shortestDoze, longestDoze = 5 * time.Millisecond, 12 * time.Millisecond
)

// dozeAfter returns how long to doze after so many events in a span of time, or zero.
func dozeAfter(events int, span time.Duration) time.Duration {
	if span >= closeGap*time.Duration(events) {
		return 0
	}
	return min(max(company*span/time.Duration(events), shortestDoze), longestDoze)
}

// A poller tells a listener and its connections when they can be read or written.
//
// Go's own tells only a goroutine that waits, and each voter would need one.
// This one is a single file in Go's, so the process still sleeps in one place.
type poller struct {
	file *os.File
	// The file watches links, HTTP and the other two. The crowd watches voters and newcomers.
	prompt, crowd, timer int

	// These are run's.
	events [128]unix.EpollEvent
	heard  time.Time // from the crowd
	dozing bool

	mu       sync.Mutex
	conns    []*accepted // by descriptor
	open     int         // how many of those are not nil
	released bool
}

func newPoller() (*poller, error) {
	p := new(poller)
	var errs [3]error
	p.prompt, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.crowd, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(
		errors.Join(errs[:]...),
		unix.SetNonblock(p.prompt, true), // or os.NewFile would not poll it
		watch(p.prompt, unix.EPOLL_CTL_ADD, p.crowd, unix.EPOLLIN),
		watch(p.prompt, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN),
	)
	if err != nil {
		_, _, _ = unix.Close(p.prompt), unix.Close(p.crowd), unix.Close(p.timer)
		return nil, err
	}
	p.file = os.NewFile(uintptr(p.prompt), "poller")
	go p.run()
	return p, nil
}

func (p *poller) run() {
	raw, _ := p.file.SyscallConn()    // it fails only for a nil file
	_ = raw.Read(func(uintptr) bool { // it ends when the file is closed
		if _, crowd := p.tell(p.prompt); crowd {
			p.tellCrowd()
		}
		return false
	})
	_, _ = unix.Close(p.crowd), unix.Close(p.timer)
}

// tell passes on all of an epoll's events. It returns how many were connections',
// and whether there were others.
func (p *poller) tell(epoll int) (told int, others bool) {
	for n := len(p.events); n == len(p.events); {
		n, _ = rawCall(unix.SYS_EPOLL_PWAIT, uintptr(epoll), unsafe.Pointer(&p.events[0]), len(p.events), 0)
		for _, event := range p.events[:n] {
			// A late event may meet a newer connection, which then looks once in vain.
			if c := p.conn(event.Fd); c != nil {
				c.hear(event.Events)
				told++
			} else {
				others = true
			}
		}
	}
	return told, others
}

// tellCrowd passes on the voters' events, and dozes if more are likely to follow.
func (p *poller) tellCrowd() {
	told, _ := p.tell(p.crowd)
	now := time.Now()
	doze := dozeAfter(told, now.Sub(p.heard))
	busy := doze > 0
	if p.heard = now; busy {
		self.SetTimer(uintptr(p.timer), doze)
	}
	if busy != p.dozing {
		events := uint32(unix.EPOLLIN)
		if p.dozing = busy; busy {
			events = 0
		}
		_ = watch(p.prompt, unix.EPOLL_CTL_MOD, p.crowd, events) // a change needs no memory
	}
}

func (p *poller) conn(fd int32) *accepted {
	p.mu.Lock()
	defer p.mu.Unlock()
	if int(fd) >= len(p.conns) {
		return nil
	}
	return p.conns[fd]
}

func (p *poller) adopt(fd int32) *accepted {
	c := &accepted{poller: p, epoll: p.crowd, fd: fd}
	c.changed.L = &c.mu
	p.change(func() {
		p.conns = append(p.conns, make([]*accepted, max(int(fd)+1-len(p.conns), 0))...)
		p.conns[fd] = c
		p.open++
	})
	return c
}

// forget comes before the descriptor is closed, and so before its number is used again.
func (p *poller) forget(fd int32) {
	p.change(func() {
		p.conns[fd] = nil
		p.open--
	})
}

// release closes the poller once it has no connections.
func (p *poller) release() { p.change(func() { p.released = true }) }

func (p *poller) change(fn func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if fn(); p.released && p.open == 0 {
		go p.file.Close() // it waits for run, which may need the caller's locks
	}
}

// watch changes the events of fd that an epoll hears of. One that holds already is told too.
func watch(epoll, op, fd int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)}
	_, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epoll), uintptr(op), uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

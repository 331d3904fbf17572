package replica

import (
	"os"
	"syscall"
	_ "unsafe" // for go:linkname
)

// A thread in os.File.Sync keeps its Go processor until the runtime's monitor
// notices, which in a busy process takes up to 20 ms. Most replicas have no other
// processor. So the runtime is told beforehand that the call will block, through
// two functions that it keeps for this use (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// fsync may neither grow its stack nor call the race detector without a processor.
//
//go:nosplit
//go:norace
func fsync(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FSYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// Sync is os.File.Sync, but other goroutines run meanwhile.
func (f *osFile) Sync() error {
	conn, err := f.SyscallConn()
	errno := syscall.EINTR
	for err == nil && errno == syscall.EINTR {
		err = conn.Control(func(fd uintptr) { errno = fsync(fd) })
	}
	if err == nil && errno != 0 {
		err = errno
	}
	if err != nil {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

package server

import (
	"os"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A replica that wakes for one message finds that the processor has forgotten
// where its pages are, and looking each up again is slow in a virtual machine.
// With pages of 2 MiB there are few to look up.
//
// The kernel is asked to gather pages that exist, and not for huge ones at each
// fault, where a search for one would hold up a turn. It may refuse, as it does
// before Linux 6.1, and nothing but speed depends on it.

// heapReach is more than any heap, and far less than lies between it and the rest.
const heapReach = 16 << 30

// gatherPages puts the program's code on huge pages, which its processes share.
// inHeap is nil, or any object of the heap if that is to follow.
func gatherPages(inHeap unsafe.Pointer) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	program, _ := os.Executable() // without it only the heap is gathered
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		distance := uint64(max(m.StartAddr, uintptr(inHeap)) - min(m.StartAddr, uintptr(inHeap)))
		if m.Inode != 0 && m.Pathname == program && m.Perms.Execute ||
			inHeap != nil && m.Inode == 0 && m.Perms.Write && distance < heapReach {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}

package server

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A replica that wakes for one message finds that the processor has forgotten
// where its pages are, and looking each up again is slow in a virtual machine.
// With pages of 2 MiB there are few to look up.
//
// The kernel may refuse, as it does before Linux 6.1. Nothing but speed depends on it.

// gatherPages puts the program's code on huge pages, which its processes share.
func gatherPages() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	program, _ := os.Executable() // without it nothing is gathered
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.Inode != 0 && m.Pathname == program && m.Perms.Execute {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}

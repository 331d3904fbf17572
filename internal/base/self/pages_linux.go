package self

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// GatherProgram asks the kernel to map the program's code and constants in huge pages, which all its processes
// share. A process that wakes for moments otherwise spends some of each on finding its pages again.
// Where the kernel or the file system cannot, nothing changes.
func GatherProgram() {
	const hugePage = 2 << 20
	program, err := os.Executable()
	if err != nil {
		return
	}
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		var rights string
		_, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &rights)
		if err != nil || strings.Contains(rights, "w") || !strings.HasSuffix(line, program+"\n") {
			continue
		}
		if from, to = (from+hugePage-1)/hugePage*hugePage, to/hugePage*hugePage; from < to {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE) // a failure costs only processor time
		}
	}
}

package setup

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// birthOf says when a file was made, or nothing if its file system does not know. No program can set that time, so
// no copy has it, and it outlasts a change of the file's name, owner or mode.
func birthOf(file *os.File) string {
	var info unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &info) != nil || info.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("\n%d.%09d", info.Btime.Sec, info.Btime.Nsec)
}

package cores

import (
	"os"
	"strconv"
	"syscall"
)

// lowest is the priority of a process that runs only on cores that nothing else wants.
const lowest = 19

// GiveWay is for a test binary that runs in simulated time, and so loses nothing by waiting.
// From now on it takes no core from a test that runs in real time.
func GiveWay() {
	// Linux has a priority for each thread, which a new thread inherits.
	threads, _ := os.ReadDir("/proc/self/task") // other systems have none, and their tests compete
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, lowest) // the thread may have ended
		}
	}
}

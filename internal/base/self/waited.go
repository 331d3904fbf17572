package self

import (
	"fmt"
	"os"
	"time"
)

// tasks has a directory for each of this process's threads.
const tasks = "/proc/self/task/"

// Waited returns how long this process's threads have been ready to run, while the kernel
// ran others. Only Linux says, and elsewhere it is zero.
func Waited() (all time.Duration) {
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		var ran, waited time.Duration
		text, _ := os.ReadFile(tasks + thread.Name() + "/schedstat") // the thread may have ended
		if _, err := fmt.Sscan(string(text), &ran, &waited); err == nil {
			all += waited
		}
	}
	return all
}

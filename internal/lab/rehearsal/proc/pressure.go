package proc

import (
	"fmt"
	"os"
	"time"
)

// Pressure returns for how long some thread of the machine has waited for a core, as Linux
// averages that over the busy cores. Elsewhere it stays zero.
func Pressure() time.Duration { return pressure("cpu") }

// DiskPressure is the same for threads that have waited for a disk.
func DiskPressure() time.Duration { return pressure("io") }

func pressure(resource string) time.Duration {
	var average float64
	var microseconds int64
	text, _ := os.ReadFile("/proc/pressure/" + resource)
	if _, err := fmt.Sscanf(string(text), "some avg10=%f avg60=%f avg300=%f total=%d", &average, &average, &average, &microseconds); err != nil {
		return 0
	}
	return time.Duration(microseconds) * time.Microsecond
}
